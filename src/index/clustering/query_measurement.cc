#include "index/clustering/query_measurement.h"

#include <algorithm>
#include <utility>

#include "index/clustering/row_demand.h"

namespace flashvec {
namespace {

// A query's need is measured with the results up to this rank among the sampled rows.
constexpr double kMeasuredResultRank = 96;
// A query ranks this many lists of a partition, and more for each of its sampled results there.
constexpr size_t kMinRankedListCount = 16;
constexpr size_t kRankedListsPerResult = 8;

ByteScanner MakeRowScanner(const ScoreSpace& space, MatrixView rows) {
  ByteVectors targets;
  space.AppendTargets(rows, targets);
  return ByteScanner(targets);
}

}  // namespace

SampleScanner::SampleScanner(ScoreSpace space, MatrixView sampled_rows)
    : space_(std::move(space)), scanner_(MakeRowScanner(space_, sampled_rows)) {}

ByteVectors SampleScanner::MakeProbes(const pb::TrainingQueries& queries) const {
  ByteVectors probes;
  space_.AppendQueries(DecodeRows(queries.vectors()), probes);
  return probes;
}

void SampleScanner::FindResults(const pb::TrainingQueries& queries, const ByteVectors& probes,
                                ByteScanner::Visitor visit) const {
  const pb::ScoreRamps& ramps = queries.result_ramps();
  const auto get_margin = [&, depth = GetResultDepth(kSearchDepth)](size_t query) {
    return depth * (ramps.starts(query) - ramps.ends(query));
  };
  ByteVectors shifted_probes = probes;
  for (size_t query = 0; query < probes.size(); ++query) {
    shifted_probes.constants[query] -= ramps.ends(query) + get_margin(query);
  }
  std::vector<Match> results;
  const auto visit_results = [&](size_t query, std::span<const Match> matches) {
    results.assign(matches.begin(), matches.end());
    if (results.size() > kSearchDepth) {
      std::ranges::stable_sort(results, {}, &Match::score);
      results.resize(kSearchDepth);
    }
    for (Match& result : results) result.score += get_margin(query);
    visit(query, results);
  };
  scanner_.FindNegative(shifted_probes, MakeIndexRange(probes.size()), visit_results);
}

std::vector<uint32_t> SampleScanner::ListQueriesWithResults(
    const pb::TrainingQueries& queries) const {
  std::vector<uint32_t> indices;
  FindResults(queries, MakeProbes(queries), [&](size_t query, std::span<const Match> results) {
    if (!results.empty()) indices.push_back(query);
  });
  return indices;
}

QueryMeasurer::QueryMeasurer(uint32_t partition, SampleScanner sample, ByteVectors lists,
                             size_t own_list_count, std::vector<std::vector<uint32_t>> lists_by_row)
    : partition_(partition),
      sample_(std::move(sample)),
      lists_(std::move(lists)),
      own_list_count_(own_list_count),
      own_lists_(lists_, MakeIndexRange(own_list_count)),
      lists_by_row_(std::move(lists_by_row)) {}

void QueryMeasurer::AppendBestListScores(const ByteVectors& probes, uint32_t query,
                                         float ramp_slope, std::span<const Match> results,
                                         std::vector<float>& scores) const {
  static const float min_depth = GetResultDepth(kMeasuredResultRank);
  std::vector<uint32_t> lists;
  std::vector<size_t> ends;
  for (const Match& result : results) {
    if (result.score * ramp_slope < min_depth) continue;
    const std::vector<uint32_t>& chosen_lists = lists_by_row_[result.index];
    lists.insert(lists.end(), chosen_lists.begin(), chosen_lists.end());
    ends.push_back(lists.size());
  }
  if (lists.empty()) return;
  thread_local BytePanels panels;
  thread_local hwy::AlignedVector<float> list_scores;
  panels.Assign(lists_, lists);
  ComputeByteScores(probes, {&query, 1}, panels, list_scores);
  for (size_t first = 0; const size_t end : ends) {
    scores.push_back(std::ranges::min(std::span(list_scores).subspan(first, end - first)));
    first = end;
  }
}

pb::QueryMeasurements QueryMeasurer::Measure(const pb::QuerySubset& subset) const {
  pb::QueryMeasurements measurements;
  measurements.set_source(partition_);
  measurements.set_list_count(own_list_count_);
  const pb::ScoreRamps& ramps = subset.queries().result_ramps();
  const ByteVectors probes = sample_.MakeProbes(subset.queries());
  std::vector<uint32_t> measured_queries;
  std::vector<size_t> ranked_counts;
  std::vector<float> scores;
  sample_.FindResults(subset.queries(), probes, [&](size_t query, std::span<const Match> results) {
    scores.clear();
    if (!lists_by_row_.empty()) {
      AppendBestListScores(probes, query, GetRampSlope(ramps, query), results, scores);
    } else if (results.empty()) {
      return;
    } else {
      for (const Match& result : results) scores.push_back(result.score + ramps.ends(query));
    }
    measured_queries.push_back(query);
    ranked_counts.push_back(kMinRankedListCount + kRankedListsPerResult * results.size());
    measurements.add_indices(subset.indices(query));
    measurements.add_result_counts(scores.size());
    measurements.mutable_result_scores()->Add(scores.begin(), scores.end());
  });
  const auto add_list_scores = [&](size_t, std::span<const Match> lists) {
    const int first = measurements.list_scores_size();
    for (size_t rank = 1; rank <= lists.size(); rank = GetNextMeasuredRank(rank)) {
      measurements.add_list_scores(lists[rank - 1].score);
    }
    measurements.add_list_score_counts(measurements.list_scores_size() - first);
  };
  own_lists_.FindBest(probes, measured_queries, ranked_counts, add_list_scores);
  return measurements;
}

}  // namespace flashvec
