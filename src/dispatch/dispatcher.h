// Gets one answer from whichever of several equivalent nodes gives it first. Clients send their
// queries through it, and nodes everything that they ask of each other. Requests are deterministic,
// so the dispatcher changes only who answers. See journal/dispatcher.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/node_hash_map.h>
#include <absl/status/status.h>

#include "dispatch/async/event_loop.h"
#include "dispatch/call_class.h"
#include "dispatch/endpoint.h"
#include "util/random.h"

namespace flashvec {

// Chosen by the owner of a dispatcher; the values should be small.
using NodeIndex = uint32_t;

// Of one call. It includes the attempts on paused and refusing nodes, of which a failed zone has
// many.
inline constexpr size_t kMaxTotalAttemptCount = 8;

enum class DispatchEvent {
  // A further attempt started beside a slow one.
  kHedge,
  // A further attempt replaced one that had failed or been refused.
  kFailover,
};

// The spans must stay valid until the call ends. Nodes without a channel are ignored.
struct CallOptions {
  MethodNumber method = 0;
  // The nodes that can answer by themselves.
  std::span<const NodeIndex> replicas;
  // Asked only if `replicas` is empty or all of them have failed.
  std::span<const NodeIndex> fallback_nodes;
  TimePoint deadline;
  // False for large messages, where a hedge would add to the likely cause of the delay.
  bool allows_hedging = true;
  // For calls that are expensive to duplicate: a node that is only suspected keeps the call for as
  // long as a healthy one.
  bool hedges_only_if_overdue = false;
  // Fails at once if every node has been silent for longer than the timeout. The fault may be in
  // the caller's own links, and this leaves its client the time to ask another node.
  bool fails_fast = false;
  // For a caller that has no alternative to this call. If no attempt can start, the call waits for
  // a connection that has just failed, or until a failover needs no retry budget.
  bool waits_for_failover = false;
};

struct CallResult {
  // RESOURCE_EXHAUSTED if the nodes or the network are overloaded, DEADLINE_EXCEEDED at the
  // deadline, UNAVAILABLE if no node could answer, or the error that any node would return.
  absl::Status status;
  // The node that answered.
  NodeIndex node = 0;
  uint32_t attempt_count = 0;
  // Some attempt was not refused. That includes one whose answer came too late for `status`.
  bool may_take_effect = false;
};

// Must outlive its calls. Confined to the thread of its loop.
class Dispatcher {
 public:
  using Message = google::protobuf::MessageLite;
  using RequestSource = std::function<const Message&(uint32_t timeout_us)>;

  Dispatcher(
      EventLoop& loop, uint64_t seed,
      std::function<void(DispatchEvent)> on_event = [](DispatchEvent) {})
      : loop_(loop), random_(seed), on_event_(std::move(on_event)) {}

  // Null removes the node. Pending attempts keep the previous channel.
  void SetChannel(NodeIndex node, std::unique_ptr<Channel> channel);
  // Both nodes must have a channel.
  void SwapChannels(NodeIndex first, NodeIndex second) {
    endpoints_[first].swap(endpoints_[second]);
  }
  // Returns null for a node without a channel.
  const Channel* FindChannel(NodeIndex node) const;
  Health GetHealth(NodeIndex node) const;
  // Whether `node` is connected, and its last reply to `method` was UNAVAILABLE.
  bool IsRefusing(NodeIndex node, MethodNumber method) const;

  // Returns the least loaded of the healthy `nodes` within `max_load` and `max_round_trip`, if any.
  std::optional<NodeIndex> FindLeastLoadedNode(std::span<const NodeIndex> nodes, Duration max_load,
                                               Duration max_round_trip = Duration::max());

  // Each attempt sets the `timeout_us` of `request`, if it has one, to the remaining time.
  // `response` is valid if the status is OK.
  template <typename Request>
  Task<CallResult> Call(const CallOptions& options, Request& request, Message& response) {
    return RunCall(options, BindRequest(request), response);
  }

  // The two steps of Call, for a wrapper that is independent of the request's type.
  template <typename Request>
  static RequestSource BindRequest(Request& request) {
    return [&request](uint32_t timeout_us) -> const Message& {
      if constexpr (requires { request.set_timeout_us(timeout_us); }) {
        request.set_timeout_us(timeout_us);
      }
      return request;
    };
  }
  Task<CallResult> RunCall(CallOptions options, RequestSource prepare_request, Message& response);

 private:
  class PendingCall;

  Endpoint* FindEndpoint(NodeIndex node) const {
    return node < endpoints_.size() ? endpoints_[node].get() : nullptr;
  }

  EventLoop& loop_;
  Random random_;
  const std::function<void(DispatchEvent)> on_event_;
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
  // By method and the logarithm of the timeout.
  absl::node_hash_map<std::pair<MethodNumber, int>, CallClass> call_classes_;
};

}  // namespace flashvec
