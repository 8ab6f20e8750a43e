#include "index/clustering/training_queries.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "index/clustering/score_space.h"
#include "index/routing/cell_geometry.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr uint64_t kStandInSeed = 21;
constexpr float kLoggedQueryWeight = 2;
// Of each kind of query that a partition owns, in vector components.
constexpr size_t kMaxOwnedValueCount = 524288;
constexpr uint32_t kVotesPerQuery = 128;
constexpr size_t kMaxSearchedPartitionCount = 160;

// The ranks among the sampled rows between which the probability of being a result falls to 0. A
// wide ramp covers a range of k, and smooths the demand for the sake of unseen queries.
constexpr size_t kResultRampStart = 5;
constexpr size_t kResultRampEnd = 192;
// A partition with no sampled row up to this rank is unlikely to hold a result.
constexpr size_t kSearchDepth = 320;
// The results by which a query measures how many lists it needs.
constexpr size_t kMeasuredResultCount = 96;
// Below this squared distance for each component, in quantization steps, scores are mostly noise.
constexpr float kMinSquaredSteps = 2;
constexpr size_t kMaxSubsetNeighborCount = 48;

uint64_t HashVector(std::span<const float> vector) {
  return HashBytes({reinterpret_cast<const char*>(vector.data()), vector.size_bytes()});
}

// The concatenated samples of several partitions.
struct SampledRows {
  ByteVectors vectors;
  std::vector<float> steps;       // Of their quantization in the samples.
  std::vector<uint32_t> sources;  // Indices into the partitions.
};

SampledRows GatherSamples(const ScoreSpace& space, std::span<const uint32_t> partitions,
                          const ByPartition<pb::QuantizedRows>& samples) {
  SampledRows result;
  for (uint32_t source = 0; source < partitions.size(); ++source) {
    const pb::QuantizedRows& sample = samples.at(partitions[source]);
    space.AppendTargets(DecodeRows(sample), result.vectors);
    result.steps.insert(result.steps.end(), sample.scales().begin(), sample.scales().end());
    result.sources.resize(result.vectors.size(), source);
  }
  return result;
}

// Collects the QuerySubset of each searched partition.
class SubsetBuilder {
 public:
  explicit SubsetBuilder(std::span<const uint32_t> partitions)
      : partitions_(partitions),
        subsets_(partitions.size()),
        shared_counts_(partitions.size() * partitions.size()) {}

  // `result_counts` has the number of the query's results in each partition.
  void AddQuery(uint32_t query, std::span<const uint32_t> result_counts) {
    for (size_t source = 0; source < partitions_.size(); ++source) {
      const uint32_t count = result_counts[source];
      if (count == 0) continue;
      subsets_[source].add_queries(query);
      subsets_[source].set_result_count(subsets_[source].result_count() + count);
      uint32_t* shared_count = &shared_counts_[source * partitions_.size()];
      for (const uint32_t other_count : result_counts) *shared_count++ += count * other_count;
    }
  }

  ByPartition<pb::QuerySubset> Finish(uint32_t owner) && {
    ByPartition<pb::QuerySubset> result;
    for (size_t source = 0; source < partitions_.size(); ++source) {
      if (subsets_[source].queries().empty()) continue;
      pb::QuerySubset& subset = result[partitions_[source]] = std::move(subsets_[source]);
      subset.set_owner(owner);
      PartitionVotes votes;
      for (size_t other = 0; other < partitions_.size(); ++other) {
        const uint32_t weight =
            hwy::DivCeil(shared_counts_[source * partitions_.size() + other], kSearchDepth);
        if (other != source && weight > 0) votes[partitions_[other]] = weight;
      }
      const auto edges = RankPartitions(votes, kMaxSubsetNeighborCount);
      subset.mutable_neighbors()->Assign(edges.begin(), edges.end());
    }
    return result;
  }

 private:
  std::span<const uint32_t> partitions_;
  std::vector<pb::QuerySubset> subsets_;
  // For two partitions, the number of pairs of their rows that are results of one query.
  std::vector<uint32_t> shared_counts_;
};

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

void QueryCollector::Add(std::span<const float> query, bool is_logged) {
  QueriesByHash& queries = is_logged ? logged_queries_ : stand_in_queries_;
  queries.try_emplace(HashVector(query), query.begin(), query.end());
  if (queries.size() * dimension_ > kMaxOwnedValueCount) queries.erase(std::prev(queries.end()));
}

OwnedQueries QueryCollector::Finish(const PartitionTree& tree) const {
  Matrix vectors(0, dimension_);
  for (const auto& [hash, query] : logged_queries_) vectors.AppendRow(query);
  for (const auto& [hash, query] : stand_in_queries_) vectors.AppendRow(query);
  OwnedQueries result{.vectors = MakeRoutingQueries(metric_, vectors)};
  result.weights.resize(logged_queries_.size(), kLoggedQueryWeight);
  result.weights.resize(vectors.row_count(), 1);
  const PartitionVotes votes = tree.VoteForPartitions(result.vectors, kVotesPerQuery);
  for (const pb::PartitionEdge& edge : RankPartitions(votes, kMaxSearchedPartitionCount)) {
    result.searched_partitions.push_back(edge.partition());
  }
  return result;
}

SampleSearch SearchSamples(Metric metric, uint32_t partition, const OwnedQueries& queries,
                           const ByPartition<pb::QuantizedRows>& samples) {
  const std::vector<uint32_t>& partitions = queries.searched_partitions;
  const auto nearest = std::ranges::find_if(
      partitions, [&](uint32_t other) { return !samples.at(other).scales().empty(); });
  if (nearest == partitions.end()) return {};
  const ScoreSpace space(metric, samples.at(*nearest).center());
  const SampledRows rows = GatherSamples(space, partitions, samples);
  if (rows.sources.size() < 2) return {};
  ByteVectors probes;
  space.AppendQueries(queries.vectors, probes);

  // In a small index, a query that needed everything would not tell the lists apart.
  const size_t end_rank = std::min(kResultRampEnd, rows.sources.size() / 8 + 1);
  const auto scale_rank = [&](size_t rank) { return rank * end_rank / kResultRampEnd; };
  const size_t start_rank = scale_rank(kResultRampStart);

  SampleSearch search;
  *search.queries.mutable_vectors() = QuantizeRows(queries.vectors);
  *search.results.mutable_center() = samples.at(*nearest).center();
  search.results.mutable_partitions()->Assign(partitions.begin(), partitions.end());
  SubsetBuilder subsets(partitions);
  std::vector<uint32_t> result_counts;
  const auto add_query = [&](size_t query, std::span<const Match> matches) {
    search.queries.mutable_result_ramps()->add_starts(matches[start_rank].score);
    search.queries.mutable_result_ramps()->add_ends(matches[end_rank].score);
    // The weight is divided among the query's expected results.
    search.queries.add_weights(queries.weights[query] * 2 / (start_rank + end_rank + 1));
    for (const Match& match : matches.first(scale_rank(kMeasuredResultCount - 1) + 1)) {
      search.results.add_rows(match.index);
    }
    // The results of such a query stay cold. They are identical, or in a cluster that is smaller
    // than a partition and far from all other rows.
    const float step = std::max(probes.scales[query], 2 * rows.steps[matches[0].index]);
    if (metric != kInnerProduct && matches[end_rank / 4].score < kMinSquaredSteps * step * step *
                                                                     queries.vectors.dimension()) {
      return;
    }
    result_counts.assign(partitions.size(), 0);
    for (const Match& match : matches) ++result_counts[rows.sources[match.index]];
    subsets.AddQuery(query, result_counts);
  };
  ByteScanner(rows.vectors)
      .FindBest(probes, MakeIndexRange(probes.size()), kSearchDepth, add_query);
  search.subsets = std::move(subsets).Finish(partition);
  return search;
}

}  // namespace flashvec
