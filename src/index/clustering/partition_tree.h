// Divides a snapshot into partitions, the units of build work and of sharding. Partitions are
// Euclidean clusters under every metric; for inner product, that also separates norms.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/routing.pb.h"
#include "util/matrix.h"

namespace flashvec {

class CentroidTree;

// The sample size that TrainPartitionCentroids should get for each partition.
inline constexpr size_t kSampleRowsPerPartition = 256;

// About one partition for 40,000 vectors, and more if `shard_count` balanced shards need them.
// At least 1.
uint32_t ChoosePartitionCount(uint64_t vector_count, uint32_t shard_count);

// Returns min(partition_count, sample rows) centroids that divide the canonical, non-empty `sample`
// into parts of similar size.
//
// If the sample for all partitions is too large for one process, train a coarse tree of coarse
// clusters, distribute the sample with its AssignPartitions, train each coarse cluster's share of
// the partitions separately, and concatenate the centroids. Consecutive partitions are then close
// to each other.
Matrix TrainPartitionCentroids(MatrixView sample, uint32_t partition_count, uint64_t seed);

// Finds the partitions nearest to a base vector in time logarithmic in their number. Takes about
// dimension / 2 + 20 bytes for each partition. Immutable, cheap to copy and thread-safe.
class PartitionTree {
 public:
  // Partition i is row i of `centroids`, which come from TrainPartitionCentroids.
  static PartitionTree Build(MatrixView centroids);

  // Returns DATA_LOSS if `bytes` are not a result of Serialize.
  static absl::StatusOr<PartitionTree> Parse(std::string_view bytes);
  std::string Serialize() const;

  uint32_t partition_count() const;

  // Returns the partition of each canonical vector, a function of that vector and its id alone.
  // The ids spread a large set of identical vectors over several partitions. A partition may
  // receive no vector.
  std::vector<uint32_t> AssignPartitions(MatrixView vectors, std::span<const uint64_t> ids) const;

  // Returns at most `limit` other partitions near `vectors`, the members of `partition`, by
  // descending weight.
  std::vector<pb::PartitionEdge> FindNeighbors(uint32_t partition, MatrixView vectors,
                                               size_t limit) const;

 private:
  PartitionTree(size_t dimension, std::shared_ptr<const CentroidTree> tree);

  size_t dimension_;  // Of the centroids.
  std::shared_ptr<const CentroidTree> tree_;
};

}  // namespace flashvec
