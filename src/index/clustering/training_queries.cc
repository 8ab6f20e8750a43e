#include "index/clustering/training_queries.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "index/clustering/query_exchange.h"
#include "index/clustering/query_synthesis.h"
#include "index/clustering/row_demand.h"
#include "index/clustering/score_space.h"
#include "index/routing/cell_geometry.h"
#include "util/hash.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr uint64_t kStandInSeed = 21;
constexpr float kLoggedQueryWeight = 2;
constexpr float kSyntheticQueryWeight = 1.5F;
// Of each kind of query that a partition owns, in vector components.
constexpr size_t kMaxOwnedValueCount = 524288;
// The results of queries spread over about this many times the partitions that own them.
constexpr double kNeededRowsPerOwnerRow = 2;
// An index gets at least the queries for this many rows, which no partition is too small for.
constexpr double kMaxFullyQueriedRowCount = 20'000'000;
// The limits of the long rows: for the components of their sample, and for their share of all rows.
constexpr double kMaxLongValueCount = 8'000'000;
constexpr double kMaxLongRowShare = 0.1;
// An owner adds batches of stand-ins until it has this many for each of its sampled rows that its
// queries need. In a large index under inner product, few are needed.
constexpr size_t kStandInsPerNeededRow = 4;
constexpr size_t kBatchSize = 96;

// Below this squared distance for each component, in quantization steps, scores are mostly noise.
constexpr float kMinSquaredSteps = 2;

uint64_t HashVector(std::span<const float> vector) {
  return HashBytes({reinterpret_cast<const char*>(vector.data()), vector.size_bytes()});
}

float GetQueryWeight(const OwnedQueries& queries, size_t index) {
  if (index < queries.logged_count) return kLoggedQueryWeight;
  return index < queries.logged_count + queries.synthetic_count ? kSyntheticQueryWeight : 1;
}

// The concatenated samples of several partitions.
struct SampledRows {
  void Append(const ScoreSpace& space, uint32_t partition, const pb::QuantizedRows& sample) {
    space.AppendTargets(DecodeRows(sample), vectors);
    steps.insert(steps.end(), sample.scales().begin(), sample.scales().end());
    partitions.resize(vectors.size(), partition);
  }

  ByteVectors vectors;
  std::vector<float> steps;  // Of their quantization in the samples.
  std::vector<uint32_t> partitions;
};

Matrix GatherSample(const ClusteringOptions& options, MatrixView vectors) {
  Matrix sample(0, vectors.dimension());
  for (size_t row = 0; row < vectors.row_count(); row += options.sample_stride) {
    sample.AppendRow(vectors.row(row));
  }
  return sample;
}

}  // namespace

bool IsStandInQuery(const ClusteringOptions& options, uint64_t id) {
  return options.copies > 1 && CombineHashes(kStandInSeed, id) % options.sample_stride == 0;
}

std::vector<uint32_t> AssignQueryOwners(Metric metric, const PartitionTree& tree,
                                        MatrixView queries) {
  return tree.AssignQueryOwners(MakeRoutingQueries(metric, queries));
}

pb::QuantizedRows SampleRows(const ClusteringOptions& options, MatrixView vectors) {
  return QuantizeRows(GatherSample(options, vectors));
}

SampleScanner MakeSampleScanner(const ClusteringOptions& options, MatrixView vectors) {
  return {ScoreSpace(options.metric, ComputeCenter(vectors)), GatherSample(options, vectors)};
}

float FindLongRowNorm(const ClusteringOptions& options, MatrixView sample, uint64_t row_count) {
  if (options.metric != kInnerProduct) return HUGE_VALF;
  std::vector<double> norms(sample.row_count());
  for (size_t row = 0; row < norms.size(); ++row) {
    norms[row] = std::sqrt(ComputeSquaredNorm(sample.row(row)));
  }
  const double max_count = kMaxLongValueCount / sample.dimension() * options.sample_stride;
  // Quantization changes a norm by less than this factor, so rows of equal norms are not long.
  constexpr double kMargin = 1.01;
  return kMargin * GetQuantile(norms, 1 - std::min(kMaxLongRowShare, max_count / row_count));
}

pb::RowSubset SelectLongRows(uint32_t partition, const pb::QuantizedRows& sample,
                             float long_row_norm) {
  const Matrix vectors = DecodeRows(sample);
  std::vector<uint32_t> rows = MakeIndexRange(vectors.row_count());
  std::erase_if(rows, [&](uint32_t row) {
    return std::sqrt(ComputeSquaredNorm(vectors.row(row))) <= long_row_norm;
  });
  pb::RowSubset subset;
  subset.set_partition(partition);
  *subset.mutable_vectors() = QuantizeRows(GatherRows(vectors, rows));
  return subset;
}

double ChooseQueryShare(uint64_t row_count, std::span<const uint64_t> owned_counts) {
  double sum = 0;
  double squared_sum = 0;
  for (const double count : owned_counts) {
    sum += count;
    squared_sum += count * count;
  }
  if (sum == 0) return 1;
  const double owner_share = sum * sum / squared_sum / owned_counts.size();
  return std::min(1.0, std::max(kNeededRowsPerOwnerRow * owner_share,
                                kMaxFullyQueriedRowCount / static_cast<double>(row_count)));
}

QueryMix ChooseQueryMix(const ClusteringOptions& options, uint64_t row_count,
                        double logged_query_count, double query_share) {
  if (logged_query_count < 1) return {.stand_in_share = query_share};
  const double stand_in_count = static_cast<double>(row_count) / options.sample_stride;
  const double ratio = query_share * std::max(1.0, stand_in_count / logged_query_count);
  return {query_share, std::min(1.0, ratio), std::max(0.0, ratio - 1)};
}

void QueryCollector::Add(std::span<const float> query, bool is_logged) {
  const uint64_t hash = HashVector(query);
  if (hash * 0x1p-64 > (is_logged ? mix_.logged_share : mix_.stand_in_share)) return;
  QueriesByHash& queries = is_logged ? logged_queries_ : stand_in_queries_;
  queries.try_emplace(hash, query.begin(), query.end());
  if (queries.size() * dimension_ > kMaxOwnedValueCount) queries.erase(std::prev(queries.end()));
}

OwnedQueries QueryCollector::Finish(const PartitionTree& tree) const {
  const auto make_routing_queries = [&](const QueriesByHash& queries) {
    Matrix vectors(0, dimension_);
    for (const auto& [hash, query] : queries) vectors.AppendRow(query);
    return MakeRoutingQueries(options_.metric, vectors);
  };
  const Matrix stand_ins = make_routing_queries(stand_in_queries_);
  OwnedQueries result{make_routing_queries(logged_queries_), logged_queries_.size()};
  result.weight_factor = 1 / mix_.stand_in_share;
  result.synthetic_count = std::min<size_t>(mix_.synthesis_ratio * result.logged_count,
                                            kMaxOwnedValueCount / dimension_);
  result.vectors.AppendRows(
      SynthesizeQueries(options_.metric, result.vectors, stand_ins, result.synthetic_count));
  result.vectors.AppendRows(stand_ins);
  const uint32_t count = options_.searched_partition_count;
  result.searched_partitions =
      ListPartitions(RankPartitions(tree.VoteForPartitions(result.vectors, count), count));
  if (result.searched_partitions.size() == tree.partition_count()) return result;
  const absl::flat_hash_set<uint32_t> searched(result.searched_partitions.begin(),
                                               result.searched_partitions.end());
  for (size_t query = 0; query < result.vectors.row_count(); ++query) {
    std::erase_if(result.asked_partitions.emplace_back(tree.FindResultPartitions(
                      result.vectors.row(query), options_.asked_partition_count)),
                  [&](uint32_t partition) { return searched.contains(partition); });
  }
  return result;
}

SampleSearch SearchSamples(Metric metric, uint32_t partition, const OwnedQueries& queries,
                           const ByPartition<pb::QuantizedRows>& samples,
                           std::span<const pb::RowSubset> long_rows) {
  const std::vector<uint32_t>& partitions = queries.searched_partitions;
  const auto nearest = std::ranges::find_if(
      partitions, [&](uint32_t other) { return !samples.at(other).scales().empty(); });
  if (nearest == partitions.end()) return {};
  const ScoreSpace space(metric, samples.at(*nearest).center());
  SampledRows rows;
  for (const uint32_t other : partitions) rows.Append(space, other, samples.at(other));
  if (rows.vectors.size() < 2) return {};
  for (const pb::RowSubset& far : long_rows) {
    if (std::ranges::count(partitions, far.partition()) == 0) {
      rows.Append(space, far.partition(), far.vectors());
    }
  }
  ByteVectors probes;
  space.AppendQueries(queries.vectors, probes);

  // In a small index, a query that needed everything would not tell the lists apart.
  const size_t end_rank = std::min(kResultRampEnd, rows.vectors.size() / 8 + 1);
  const size_t start_rank = GetResultRampStart(end_rank);

  SampleSearch search;
  search.results.set_end_rank(end_rank);
  SubsetBuilder subsets(partition);
  absl::flat_hash_set<uint32_t> own_results;
  size_t query_count = 0;
  const auto add_query = [&](size_t, std::span<const Match> matches) {
    const size_t query = query_count++;
    const float weight = queries.weight_factor * GetQueryWeight(queries, query);
    search.query_weight += weight;
    search.queries.mutable_result_ramps()->add_starts(matches[start_rank].score);
    search.queries.mutable_result_ramps()->add_ends(matches[end_rank].score);
    // The weight is divided among the query's expected results.
    search.queries.add_weights(weight * 2 / (start_rank + end_rank + 1));
    // The results of such a query stay cold. They are identical, or in a cluster that is smaller
    // than a partition and far from all other rows.
    const float step = std::max(probes.scales[query], 2 * rows.steps[matches[0].index]);
    if (metric != kInnerProduct && matches[end_rank / 4].score < kMinSquaredSteps * step * step *
                                                                     queries.vectors.dimension()) {
      return;
    }
    for (const Match& match : matches) {
      subsets.AddQuery(query, rows.partitions[match.index], /*result_count=*/1);
      if (rows.partitions[match.index] == partition) own_results.insert(match.index);
    }
    if (queries.asked_partitions.empty()) return;
    for (const uint32_t other : queries.asked_partitions[query]) {
      subsets.AddQuery(query, other, /*result_count=*/0);
    }
  };
  const ByteScanner scanner(rows.vectors);
  const std::vector<uint32_t> indices = MakeIndexRange(probes.size());
  while (query_count < indices.size() &&
         query_count <= queries.logged_count + queries.synthetic_count +
                            kStandInsPerNeededRow * own_results.size()) {
    const auto rest = std::span(indices).subspan(query_count);
    scanner.FindBest(probes, rest.first(std::min(kBatchSize, rest.size())), kSearchDepth,
                     add_query);
  }
  *search.queries.mutable_vectors() =
      QuantizeRows(queries.vectors.view().SliceRows(0, query_count));
  std::move(subsets).Finish(search.results);
  return search;
}

}  // namespace flashvec
