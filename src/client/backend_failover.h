// Failover among the nodes behind one address, such as that of a TCP load balancer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include <absl/status/statusor.h>

#include "dispatch/cache_replica_table.h"
#include "dispatch/dispatcher.h"
#include "flashvec/internal/client_routing.pb.h"

namespace flashvec {

// Asks the node that the channel of `node` is connected to. Returns nullopt on any error.
Task<std::optional<pb::GetNodeKeyResponse>> FetchNodeIdentity(Dispatcher& dispatcher,
                                                              NodeIndex node, TimePoint deadline);

// A node that refuses every call keeps its connections open, so a load balancer cannot move them.
// When a call has no other node left, this opens a second connection to the address of a refusing
// node. If that leads to another node, it replaces the first, whose pending calls continue.
//
// Must outlive its calls. Confined to the thread of `loop`.
class BackendFailover {
 public:
  using ChannelFactory =
      std::function<absl::StatusOr<std::unique_ptr<Channel>>(const std::string& address)>;

  // `dispatcher` has the nodes below `node_count`, and this object uses the index `node_count`.
  BackendFailover(EventLoop& loop, Dispatcher& dispatcher, NodeIndex node_count,
                  ChannelFactory create_channel)
      : loop_(loop),
        dispatcher_(dispatcher),
        node_count_(node_count),
        create_channel_(std::move(create_channel)) {}

  // Like Dispatcher::Call, but repeats an UNAVAILABLE call on a connection that was replaced. Only
  // for requests without effects.
  template <typename Request>
  Task<CallResult> Call(const CallOptions& options, Request& request,
                        Dispatcher::Message& response) {
    return RunCall(options, Dispatcher::BindRequest(request), response);
  }

  // For a caller that repeats its calls itself: starts to replace a connection that refuses
  // `method`, unless a replacement is running.
  void StartReplacement(MethodNumber method);

 private:
  Task<CallResult> RunCall(CallOptions options, Dispatcher::RequestSource prepare_request,
                           Dispatcher::Message& response);
  Task<> ReplaceRefusingConnection(MethodNumber method);
  // Returns false if the rate limit allows no further connection.
  bool TryReserveConnection();

  EventLoop& loop_;
  Dispatcher& dispatcher_;
  const NodeIndex node_count_;
  const ChannelFactory create_channel_;

  TimePoint rate_window_end_time_;
  size_t window_connection_count_ = 0;
  NodeIndex probed_node_ = 0;
  uint64_t replacement_count_ = 0;
  NodeIndex last_replaced_node_ = 0;
  Task<> replacement_task_;
};

}  // namespace flashvec
