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
#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Asks the node that the channel of `node` is connected to. Returns nullopt on any error.
Task<std::optional<pb::GetNodeKeyResponse>> FetchNodeIdentity(Dispatcher& dispatcher,
                                                              NodeIndex node, TimePoint deadline);

// A node that refuses every query keeps its connections open, so a load balancer cannot move them.
// When a search has no other node left, this opens a second connection to the address of a refusing
// node. If that leads to another node, it replaces the first, whose pending calls continue.
//
// Must outlive its searches. Confined to the thread of `loop`.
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

  // Like Dispatcher::Call, but repeats an UNAVAILABLE search on a connection that was replaced.
  Task<CallResult> CallSearch(CallOptions options, v1::SearchRequest& request,
                              v1::SearchResponse& response);

 private:
  Task<> ReplaceRefusingConnection();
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
