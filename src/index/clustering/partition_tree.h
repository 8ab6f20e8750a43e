// Divides a snapshot into partitions, the units of build work and of sharding. Partitions are
// Euclidean clusters under every metric; for inner product, that also separates norms. In a very
// large index a row's norm is one more component, so that the few long rows stay in few partitions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/metric.h"
#include "index/routing/centroid_block.h"
#include "util/matrix.h"

namespace flashvec {

// The sample size that TrainPartitionCentroids should get for each partition.
inline constexpr size_t kSampleRowsPerPartition = 256;

// About one partition for 40,000 vectors, and more if `shard_count` balanced shards need them.
// At least 1.
uint32_t ChoosePartitionCount(uint64_t vector_count, uint32_t shard_count);

// The factor of that component in an index with `partition_count` partitions, or 0 for none.
float ChooseNormWeight(Metric metric, uint32_t partition_count);

// Returns min(partition_count, sample rows) cells that divide the canonical, non-empty `sample`
// into parts of similar size. Their biases are the means of the component of `norm_weight`.
//
// If the sample for all partitions is too large for one process, train a coarse tree of coarse
// clusters, distribute the sample with its AssignPartitions, train each coarse cluster's share of
// the partitions separately, and concatenate the cells. Consecutive partitions are then close
// to each other.
Cells TrainPartitionCells(MatrixView sample, uint32_t partition_count, uint64_t seed,
                          float norm_weight = 0);

// A positive weight for each of some partitions.
using PartitionVotes = std::map<uint32_t, uint32_t>;

// Returns the `limit` partitions with the most votes, by descending weight.
std::vector<pb::PartitionEdge> RankPartitions(const PartitionVotes& votes, size_t limit);

std::vector<uint32_t> ListPartitions(std::span<const pb::PartitionEdge> edges);

// Finds the partitions of a row or of a query's results, in time logarithmic in their number. Takes
// about dimension / 2 + 20 bytes for each partition, and twice that under inner product. Immutable,
// cheap to copy and thread-safe.
class PartitionTree {
 public:
  // Partition i is cell i of `cells`, which come from TrainPartitionCells with `norm_weight`.
  static PartitionTree Build(Metric metric, Cells cells, float norm_weight = 0);

  // Returns DATA_LOSS if `bytes` are not a result of Serialize.
  static absl::StatusOr<PartitionTree> Parse(std::string_view bytes);
  std::string Serialize() const;

  uint32_t partition_count() const;

  // Returns the partition of each canonical vector, a function of that vector and its id alone.
  // The ids spread a large set of identical vectors over several partitions. A partition may
  // receive no vector.
  std::vector<uint32_t> AssignPartitions(MatrixView vectors, std::span<const uint64_t> ids) const;

  // Returns for each of the routing queries `queries` a partition that has some of its results, and
  // that similar queries get too.
  std::vector<uint32_t> AssignQueryOwners(MatrixView queries) const;

  // Returns the `count` partitions that most likely hold the results of the routing query `query`,
  // best first.
  std::vector<uint32_t> FindResultPartitions(std::span<const float> query, size_t count) const;

  // A sample of the routing queries `queries` votes for the `vote_count` partitions with their best
  // results each.
  PartitionVotes VoteForPartitions(MatrixView queries, uint32_t vote_count) const;

  // Of the centroids.
  float max_norm() const;

 private:
  struct Trees;

  explicit PartitionTree(Trees trees);

  std::shared_ptr<const Trees> trees_;
};

}  // namespace flashvec
