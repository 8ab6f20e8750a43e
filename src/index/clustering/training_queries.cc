#include "index/clustering/training_queries.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include <absl/container/flat_hash_set.h>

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
constexpr size_t kMaxSearchedPartitionCount = 256;
// The limits of the long rows: for the components of their sample, and for their share of all rows.
constexpr double kMaxLongValueCount = 8'000'000;
constexpr double kMaxLongRowShare = 0.1;
// An owner adds batches of stand-ins until it has this many for each of its sampled rows that its
// queries need. In a large index under inner product, few are needed.
constexpr size_t kStandInsPerNeededRow = 4;
constexpr size_t kBatchSize = 96;

// A partition with no sampled row up to this rank is unlikely to hold a result.
constexpr size_t kSearchDepth = 224;
// The results by which a query measures how many lists it needs.
constexpr size_t kMeasuredResultCount = 96;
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
    sources.resize(vectors.size(), partitions.size());
    partitions.push_back(partition);
  }

  std::vector<uint32_t> partitions;
  ByteVectors vectors;
  std::vector<float> steps;       // Of their quantization in the samples.
  std::vector<uint32_t> sources;  // Indices into `partitions`.
};

// Collects the QuerySubset of each partition with results.
class SubsetBuilder {
 public:
  // `rows` must outlive the builder.
  SubsetBuilder(const SampledRows& rows, uint32_t owner)
      : rows_(rows), owner_(owner), subsets_(rows.partitions.size()) {}

  // Queries come in ascending order.
  void AddQuery(uint32_t query, std::span<const Match> results) {
    for (const Match& result : results) {
      const uint32_t source = rows_.sources[result.index];
      pb::QuerySubset& subset = subsets_[source];
      if (subset.indices().empty() || *subset.indices().rbegin() != query) {
        subset.add_indices(query);
      }
      subset.set_result_count(subset.result_count() + 1);
      if (rows_.partitions[source] == owner_) own_results_.insert(result.index);
    }
  }

  // The number of the owner's sampled rows that are results.
  size_t CountOwnResults() const { return own_results_.size(); }

  void Finish(pb::SampledResults& results) && {
    for (size_t source = 0; source < subsets_.size(); ++source) {
      if (subsets_[source].indices().empty()) continue;
      subsets_[source].set_owner(owner_);
      results.add_result_partitions(rows_.partitions[source]);
      *results.add_subsets() = std::move(subsets_[source]);
    }
  }

 private:
  const SampledRows& rows_;
  uint32_t owner_;
  std::vector<pb::QuerySubset> subsets_;
  absl::flat_hash_set<uint32_t> own_results_;
};

// Appends the first `count` of `matches` among the first `near_row_count` rows to `results`, and
// repeats them if there are too few.
void AddMeasuredResults(std::span<const Match> matches, size_t near_row_count, size_t count,
                        pb::SampledResults& results) {
  std::vector<uint32_t> rows;
  for (const Match& match : matches) {
    if (match.index < near_row_count && rows.size() < count) rows.push_back(match.index);
  }
  if (rows.empty()) rows.push_back(0);
  for (size_t i = 0; i < count; ++i) results.add_rows(rows[i % rows.size()]);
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
  Matrix sample(0, vectors.dimension());
  for (size_t row = 0; row < vectors.row_count(); row += options.sample_stride) {
    sample.AppendRow(vectors.row(row));
  }
  return QuantizeRows(sample);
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

double GetSynthesisRatio(const ClusteringOptions& options, uint64_t row_count,
                         double logged_query_count) {
  if (logged_query_count < 1) return 0;
  const double stand_in_count = static_cast<double>(row_count) / options.sample_stride;
  return std::max(0.0, stand_in_count / logged_query_count - 1);
}

void QueryCollector::Add(std::span<const float> query, bool is_logged) {
  QueriesByHash& queries = is_logged ? logged_queries_ : stand_in_queries_;
  queries.try_emplace(HashVector(query), query.begin(), query.end());
  if (queries.size() * dimension_ > kMaxOwnedValueCount) queries.erase(std::prev(queries.end()));
}

OwnedQueries QueryCollector::Finish(const PartitionTree& tree, double synthesis_ratio) const {
  const auto make_routing_queries = [&](const QueriesByHash& queries) {
    Matrix vectors(0, dimension_);
    for (const auto& [hash, query] : queries) vectors.AppendRow(query);
    return MakeRoutingQueries(metric_, vectors);
  };
  const Matrix stand_ins = make_routing_queries(stand_in_queries_);
  OwnedQueries result{make_routing_queries(logged_queries_), logged_queries_.size()};
  result.synthetic_count =
      std::min<size_t>(synthesis_ratio * result.logged_count, kMaxOwnedValueCount / dimension_);
  result.vectors.AppendRows(
      SynthesizeQueries(metric_, result.vectors, stand_ins, result.synthetic_count));
  result.vectors.AppendRows(stand_ins);
  result.searched_partitions = ListPartitions(
      RankPartitions(tree.VoteForPartitions(result.vectors, kMaxSearchedPartitionCount),
                     kMaxSearchedPartitionCount));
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
  const size_t near_row_count = rows.sources.size();
  if (near_row_count < 2) return {};
  for (const pb::RowSubset& far : long_rows) {
    if (std::ranges::count(partitions, far.partition()) == 0) {
      rows.Append(space, far.partition(), far.vectors());
    }
  }
  ByteVectors probes;
  space.AppendQueries(queries.vectors, probes);

  // In a small index, a query that needed everything would not tell the lists apart.
  const size_t end_rank = std::min(kResultRampEnd, rows.sources.size() / 8 + 1);
  const auto scale_rank = [&](size_t rank) { return rank * end_rank / kResultRampEnd; };
  const size_t start_rank = scale_rank(kResultRampStart);

  SampleSearch search;
  *search.results.mutable_center() = samples.at(*nearest).center();
  search.results.mutable_partitions()->Assign(partitions.begin(), partitions.end());
  SubsetBuilder subsets(rows, partition);
  size_t query_count = 0;
  const auto add_query = [&](size_t, std::span<const Match> matches) {
    const size_t query = query_count++;
    const float weight = GetQueryWeight(queries, query);
    search.query_weight += weight;
    search.queries.mutable_result_ramps()->add_starts(matches[start_rank].score);
    search.queries.mutable_result_ramps()->add_ends(matches[end_rank].score);
    // The weight is divided among the query's expected results.
    search.queries.add_weights(weight * 2 / (start_rank + end_rank + 1));
    AddMeasuredResults(matches, near_row_count, scale_rank(kMeasuredResultCount - 1) + 1,
                       search.results);
    // The results of such a query stay cold. They are identical, or in a cluster that is smaller
    // than a partition and far from all other rows.
    const float step = std::max(probes.scales[query], 2 * rows.steps[matches[0].index]);
    if (metric != kInnerProduct && matches[end_rank / 4].score < kMinSquaredSteps * step * step *
                                                                     queries.vectors.dimension()) {
      return;
    }
    subsets.AddQuery(query, matches);
  };
  const ByteScanner scanner(rows.vectors);
  const std::vector<uint32_t> indices = MakeIndexRange(probes.size());
  while (query_count < indices.size() &&
         query_count <= queries.logged_count + queries.synthetic_count +
                            kStandInsPerNeededRow * subsets.CountOwnResults()) {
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
