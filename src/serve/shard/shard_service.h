#pragma once

#include "flashvec/internal/peer.pb.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Answers the shard requests of other nodes. Not thread-safe.
class ShardService {
 public:
  ShardService(EventLoop& loop, AdmissionQueue& admission, const PeerClient& peers,
               ShardSearcher& searcher, ThreadCounters& counters)
      : loop_(loop),
        admission_(admission),
        peers_(peers),
        searcher_(searcher),
        counters_(counters) {}

  // `method` is one that takes a ShardRequest; peer.proto describes each.
  Task<absl::Status> HandleRequest(pb::NodeMethod method, const pb::ShardRequest& request,
                                   pb::ShardResponse& response);

 private:
  using Request = pb::ShardRequest;
  using Response = pb::ShardResponse;

  absl::StatusOr<PinnedVersion> PinVersion(pb::NodeMethod method, const Request& request) const;

  Task<absl::Status> HandleScoreGroups(ShardScope scope, const Request& request,
                                       Response& response);
  Task<absl::Status> HandleScanLists(ShardScope scope, const Request& request, Response& response);
  absl::Status HandleFetchGroups(const ShardScope& scope, const Request& request,
                                 Response& response);
  Task<absl::Status> HandleFetchLists(ShardScope scope, const Request& request, Response& response);

  EventLoop& loop_;
  AdmissionQueue& admission_;
  const PeerClient& peers_;
  ShardSearcher& searcher_;
  ThreadCounters& counters_;
};

}  // namespace flashvec
