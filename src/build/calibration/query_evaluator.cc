#include "build/calibration/query_evaluator.h"

#include <algorithm>
#include <utility>

#include "index/kernels/distance_ties.h"
#include "index/query/changed_regions.h"
#include "util/status_macros.h"

namespace flashvec {

QueryEvaluator::QueryEvaluator(LocalSearcher& searcher, QuerySpec query,
                               std::span<const ExactNeighbor> exact_neighbors)
    : searcher_(searcher),
      query_(std::move(query)),
      exact_neighbors_(exact_neighbors),
      scorer_(CreateScorer(query_.k, {})) {}

QuerySpec QueryEvaluator::MakeQuery(size_t k) const {
  QuerySpec query = query_;
  query.k = k;
  return query;
}

absl::StatusOr<SearchOutcome> QueryEvaluator::EvaluateLists(size_t k,
                                                            std::span<const ScoredList> lists) {
  ASSIGN_OR_RETURN(const LocalAnswer answer, searcher_.SearchLists(MakeQuery(k), lists));
  SearchOutcome outcome = ScoreAnswer(k, answer);
  outcome.list_count = lists.size();  // Without the repeated scan of a shard.
  return outcome;
}

absl::StatusOr<LocalAnswer> QueryEvaluator::SearchWithExclusions(
    size_t k, std::span<const uint64_t> excluded_ids, const ProbeModel& model) {
  QuerySpec query = MakeQuery(k);
  query.exclude_ids = excluded_ids;
  query.may_exclude_pages = false;
  return searcher_.Search(model, query);
}

absl::StatusOr<SearchOutcome> QueryEvaluator::EvaluateExclusions(
    size_t k, std::span<const uint64_t> excluded_ids, const ProbeModel& model) {
  ASSIGN_OR_RETURN(const LocalAnswer answer, SearchWithExclusions(k, excluded_ids, model));
  const RecallScorer scorer = CreateScorer(k, {excluded_ids.begin(), excluded_ids.end()});
  return SearchOutcome{.list_count = static_cast<uint32_t>(answer.scanned_list_count),
                       .recall = static_cast<float>(scorer.ComputeRecall(answer.ids, k))};
}

absl::StatusOr<LocalAnswer> QueryEvaluator::SearchWithModel(size_t k, const ProbeModel& model) {
  return searcher_.Search(model, MakeQuery(k));
}

absl::StatusOr<LocalAnswer> QueryEvaluator::SearchWithProbeK(size_t k, size_t probe_k,
                                                             const ProbeModel& model) {
  QuerySpec query = MakeQuery(k);
  query.fixed_probe_k = probe_k;
  return searcher_.Search(model, query);
}

absl::StatusOr<LocalAnswer> QueryEvaluator::SearchPreciseLists(size_t k, size_t list_count,
                                                               const ProbeModel& model) {
  QuerySpec query = MakeQuery(k);
  query.fixed_probe_k = 1;
  query.fixed_precise_count = list_count;
  return searcher_.Search(model, query);
}

SearchOutcome QueryEvaluator::ScoreAnswer(size_t k, const LocalAnswer& answer) const {
  return {.list_count = static_cast<uint32_t>(answer.scanned_list_count),
          .recall = static_cast<float>(scorer_.ComputeRecall(answer.ids, k))};
}

uint64_t QueryEvaluator::FindNearRegions(size_t k, const ProbeModel& model,
                                         const LocalAnswer& answer) const {
  if (answer.distances.empty()) return 0;
  return flashvec::FindNearRegions(model.proto(), codec().ToProto().metric(), MakeQuery(k),
                                   answer.distances.back());
}

std::vector<uint64_t> QueryEvaluator::ListNearestIds(size_t count) const {
  std::vector<uint64_t> ids;
  for (const ExactNeighbor& neighbor : exact_neighbors_) {
    if (ids.size() == count) break;
    if (neighbor.id != query_.own_id) ids.push_back(neighbor.id);
  }
  return ids;
}

std::vector<uint64_t> QueryEvaluator::ListRequiredIds(size_t count) const {
  std::vector<ExactNeighbor> neighbors;
  for (const ExactNeighbor& neighbor : exact_neighbors_) {
    if (neighbors.size() > count) break;
    if (neighbor.id != query_.own_id) neighbors.push_back(neighbor);
  }
  std::vector<uint64_t> ids;
  for (const ExactNeighbor& neighbor : neighbors) {
    // Without a later neighbor, the last one stands in for it.
    if (GetTieLimit(neighbor.distance) >= neighbors.back().distance) break;
    ids.push_back(neighbor.id);
  }
  return ids;
}

RecallScorer QueryEvaluator::CreateScorer(size_t max_k,
                                          const absl::flat_hash_set<uint64_t>& excluded_ids) const {
  const size_t count = std::min(exact_neighbors_.size(), max_k + excluded_ids.size() + 1);
  size_t depth = count;
  while (depth < exact_neighbors_.size() &&
         exact_neighbors_[depth].distance <= GetTieLimit(exact_neighbors_[count - 1].distance)) {
    ++depth;
  }
  return {exact_neighbors_.first(depth),
          [&](uint64_t id) { return id != query_.own_id && !excluded_ids.contains(id); }};
}

}  // namespace flashvec
