#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include <asio/io_context.hpp>

#include "dispatch/dispatcher.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"
#include "serve/metrics/counters.h"
#include "serve/peers/shard_scope.h"

namespace flashvec {

// Of groups or of lists.
using PackedIds = google::protobuf::RepeatedField<uint64_t>;

// One serving thread's view of the cluster, and its calls to the other nodes. Not thread-safe.
class PeerClient {
 public:
  PeerClient(asio::io_context& context, EventLoop& loop, std::shared_ptr<const Security> security,
             const RpcChannelOptions& channel_options, ThreadCounters& counters);

  const std::shared_ptr<const ServingView>& view() const { return view_; }
  // Connects to the members of `view`. Ignores a view that is older than the present one.
  void InstallView(std::shared_ptr<const ServingView> view);

  // Its node indices are member indices, and kLocalMember has no channel.
  Dispatcher& dispatcher() { return dispatcher_; }
  // Whether another node among `members` shows no sign of a failure beyond a short pause.
  bool IsAnyResponsive(std::span<const MemberIndex> members) const;

  // Sends `request`, with the fields of `scope`, to another node with the shard. Errors:
  // RESOURCE_EXHAUSTED, DEADLINE_EXCEEDED or UNAVAILABLE.
  Task<CallResult> CallShard(ShardScope scope, pb::NodeMethod method, pb::ShardRequest request,
                             pb::ShardResponse& response);
  // CallShard for one node. The status is that of Dispatcher::Call.
  Task<CallResult> CallMember(MemberIndex member, ShardScope scope, pb::NodeMethod method,
                              pb::ShardRequest request, pb::ShardResponse& response);
  // CallShard for a fetch. The response has one block for each of `ids`.
  Task<absl::StatusOr<pb::ShardResponse>> FetchBlocks(ShardScope scope, pb::NodeMethod method,
                                                      PackedIds ids);

 private:
  asio::io_context& context_;
  const std::shared_ptr<const Security> security_;
  const RpcChannelOptions channel_options_;
  Dispatcher dispatcher_;
  std::shared_ptr<const ServingView> view_ = std::make_shared<ServingView>();
};

PackedIds PackBlockIds(const auto& ids) {
  PackedIds packed_ids;
  for (const auto id : ids) packed_ids.Add(id.Pack());
  return packed_ids;
}

template <typename Id>
std::vector<Id> UnpackBlockIds(std::span<const uint64_t> packed_ids) {
  std::vector<Id> ids(packed_ids.size());
  std::ranges::transform(packed_ids, ids.begin(), &Id::Unpack);
  return ids;
}

}  // namespace flashvec
