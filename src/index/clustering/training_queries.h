// Finds how far the results of each training query reach, and in which partitions they lie, by
// searching a sample of the rows. Steps 1 to 3 of list_clustering.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/partition_tree.h"
#include "index/clustering/query_measurement.h"
#include "util/matrix.h"

namespace flashvec {

// Whether the row with `id` stands in for the queries that the log lacks.
bool IsStandInQuery(const ClusteringOptions& options, uint64_t id);

// Returns the partition that owns each of the canonical `queries`: one with some of its results.
std::vector<uint32_t> AssignQueryOwners(Metric metric, const PartitionTree& tree,
                                        MatrixView queries);

// Every row of a partition whose index is a multiple of the sample stride.
pb::QuantizedRows SampleRows(const ClusteringOptions& options, MatrixView vectors);
SampleScanner MakeSampleScanner(const ClusteringOptions& options, MatrixView vectors);

// Under inner product the longest rows are results of queries far from them, so every query
// searches their sample. Returns the norm that they exceed, from a uniform `sample` of `row_count`
// rows.
float FindLongRowNorm(const ClusteringOptions& options, MatrixView sample, uint64_t row_count);

// Those of the SampleRows that exceed `long_row_norm`, without their indices.
pb::RowSubset SelectLongRows(uint32_t partition, const pb::QuantizedRows& sample,
                             float long_row_norm);

// Returns the share of the usual training queries that an index of `row_count` rows gets.
// `owned_counts` is proportional to the queries that each partition owns. If few partitions own
// most, few rows are needed, and more queries for those would only overload their partitions.
double ChooseQueryShare(uint64_t row_count, std::span<const uint64_t> owned_counts);

struct QueryMix {
  double stand_in_share = 1;
  double logged_share = 1;
  // For each logged query that is kept.
  double synthesis_ratio = 0;
};

// Makes the logged and the synthetic queries together as many as the stand-ins, unless the log
// alone is longer. The rows that a log needs are then hot, however short it is.
QueryMix ChooseQueryMix(const ClusteringOptions& options, uint64_t row_count,
                        double logged_query_count, double query_share = 1);

struct OwnedQueries {
  // Routing queries: the logged ones, the synthetic ones, and then the stand-ins in random order.
  Matrix vectors;
  size_t logged_count = 0;
  size_t synthetic_count = 0;
  float weight_factor = 1;
  // The partitions whose samples they search.
  std::vector<uint32_t> searched_partitions;
  // For each query, if those are not all: the other partitions that may hold its results. Similar
  // queries differ in them, as users with a common interest differ in their second one.
  std::vector<std::vector<uint32_t>> asked_partitions;
};

// Keeps a bounded, uniform sample of the distinct queries that a partition owns, whatever their
// order. Where queries crowd, more of them would tell nothing new.
class QueryCollector {
 public:
  QueryCollector(const ClusteringOptions& options, const QueryMix& mix, size_t dimension)
      : options_(options), mix_(mix), dimension_(dimension) {}

  // `query` is canonical.
  void Add(std::span<const float> query, bool is_logged);

  OwnedQueries Finish(const PartitionTree& tree) const;

 private:
  using QueriesByHash = std::map<uint64_t, std::vector<float>>;

  ClusteringOptions options_;
  QueryMix mix_;
  size_t dimension_;
  QueriesByHash logged_queries_;
  QueriesByHash stand_in_queries_;
};

struct SampleSearch {
  pb::TrainingQueries queries;
  pb::SampledResults results;
  double query_weight = 0;
};

// `samples` has the SampleRows of `queries.searched_partitions`, and `long_rows` the SelectLongRows
// of all partitions in ascending order. Drops the stand-ins that `partition` does not need. The
// result is preliminary; see RouteQueries.
SampleSearch SearchSamples(Metric metric, uint32_t partition, const OwnedQueries& queries,
                           const ByPartition<pb::QuantizedRows>& samples,
                           std::span<const pb::RowSubset> long_rows);

}  // namespace flashvec
