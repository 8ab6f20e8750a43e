// Brings training queries from their owners to the partitions that hold their results.
//
// A partition needs most queries of a few owners, and a few queries of many: those with a second
// interest, or with few good rows of their own kind. It reads all queries of the former, and the
// latter send it theirs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/query_measurement.h"

namespace flashvec {

// ClusterPartition measures the demand with one query in this many.
inline constexpr uint32_t kDemandQueryStride = 4;

// Collects the QuerySubset of each partition that needs queries of `owner`.
class SubsetBuilder {
 public:
  explicit SubsetBuilder(uint32_t owner) : owner_(owner) {}

  // Queries come in ascending order, and may repeat.
  void AddQuery(uint32_t query, uint32_t partition, uint32_t result_count);

  // Replaces the subsets of `results`.
  void Finish(pb::SampledResults& results) &&;

 private:
  uint32_t owner_;
  absl::flat_hash_map<uint32_t, pb::QuerySubset> subsets_;
};

// Returns what the owner of `queries` sends to each partition with `results`.
ByPartition<pb::QuerySubset> DivideQueries(const pb::TrainingQueries& queries,
                                           const pb::SampledResults& results);

pb::TrainingQueries SelectQueries(const pb::TrainingQueries& queries,
                                  std::span<const uint32_t> indices);

// A bounded, uniform sample of the queries that were sent to one partition, whatever their order.
class ReceivedQueries {
 public:
  ReceivedQueries() = default;
  // Keeps a sample if a trial with all queries would take more than `max_bytes` of memory.
  explicit ReceivedQueries(size_t max_bytes) : max_bytes_(max_bytes) {}
  // Keeps one in kDemandQueryStride of the queries with results in `sample`, which must outlive the
  // calls of Add.
  explicit ReceivedQueries(const SampleScanner& sample)
      : sample_(&sample), stride_(kDemandQueryStride) {}

  // `subset` has queries.
  void Add(pb::QuerySubset subset);

  // By owner. None has indices.
  const ByPartition<pb::QuerySubset>& subsets() const { return subsets_; }
  // The number of queries that each stands for.
  uint32_t stride() const { return stride_; }

 private:
  const SampleScanner* sample_ = nullptr;
  ByPartition<pb::QuerySubset> subsets_;
  uint32_t stride_ = 1;
  size_t byte_count_ = 0;
  size_t max_bytes_ = 256'000'000;
};

}  // namespace flashvec
