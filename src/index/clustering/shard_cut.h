// Assigns partitions to shards so that shards have equal sizes and a query touches few of them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/routing.pb.h"

namespace flashvec {

// CutShards needs only this many of a partition's heaviest edges.
inline constexpr int kShardCutEdgeCount = 24;

struct PartitionVertex {
  uint64_t weight = 0;                   // The quantity to balance, such as the list count.
  std::vector<pb::PartitionEdge> edges;  // From PartitionModel.neighbors; need not be symmetric.
};

// Returns each partition's shard, below `shard_count`. No shard is empty unless there are fewer
// partitions than shards. Deterministic and thread-safe. Returns INVALID_ARGUMENT for an edge to a
// partition that does not exist.
absl::StatusOr<std::vector<uint32_t>> CutShards(std::span<const PartitionVertex> partitions,
                                                uint32_t shard_count);

}  // namespace flashvec
