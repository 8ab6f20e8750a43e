#pragma once

#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Answers another node. `method` is one that takes a ShardRequest; peer.proto describes each.
Task<absl::StatusOr<pb::ShardResponse>> AnswerShardRequest(ShardSearcher& searcher,
                                                           pb::NodeMethod method,
                                                           pb::ShardRequest request);

}  // namespace flashvec
