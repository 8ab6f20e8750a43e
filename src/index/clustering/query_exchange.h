// Brings training queries from their owners to the partitions that hold their results.
//
// A partition needs most queries of a few owners, and a few queries of many: those with a second
// interest, or with few good rows of their own kind. It reads all queries of the former, and the
// latter send it theirs.
#pragma once

#include <cstddef>
#include <cstdint>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"

namespace flashvec {

// ClusterPartition measures the demand with one query in this many.
inline constexpr uint32_t kDemandQueryStride = 4;

// Returns what the owner of `queries` sends to each partition with `results`. Keeps one query in
// `stride`, a power of two.
ByPartition<pb::QuerySubset> DivideQueries(const pb::TrainingQueries& queries,
                                           const pb::SampledResults& results, uint32_t stride = 1);

// A bounded, uniform sample of the queries that were sent to one partition, whatever their order.
class ReceivedQueries {
 public:
  // `stride` is that of DivideQueries.
  explicit ReceivedQueries(uint32_t stride = 1) : stride_(stride) {}

  // `owned_queries` needs to have the owner only if `subset` has indices.
  void Add(pb::QuerySubset subset, const ByPartition<pb::TrainingQueries>& owned_queries);

  // By owner. All have queries instead of indices.
  const ByPartition<pb::QuerySubset>& subsets() const { return subsets_; }
  // The number of queries that each stands for.
  uint32_t stride() const { return stride_; }

 private:
  ByPartition<pb::QuerySubset> subsets_;
  uint32_t stride_;
  size_t byte_count_ = 0;
};

}  // namespace flashvec
