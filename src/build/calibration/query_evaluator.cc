#include "build/calibration/query_evaluator.h"

#include "util/status_macros.h"

namespace flashvec {

QueryEvaluator::QueryEvaluator(LocalSearcher& searcher, std::span<const float> query,
                               std::span<const ExactNeighbor> exact_neighbors,
                               std::optional<uint64_t> own_id)
    : searcher_(searcher),
      query_(query),
      own_ids_(own_id ? 1 : 0, own_id.value_or(0)),
      scorer_(exact_neighbors, [own_id](uint64_t id) { return id != own_id; }) {}

absl::StatusOr<SearchOutcome> QueryEvaluator::EvaluateLists(size_t k,
                                                            std::span<const ScoredList> lists) {
  ASSIGN_OR_RETURN(const LocalAnswer answer, searcher_.SearchLists({query_, k, own_ids_}, lists));
  SearchOutcome outcome = ScoreAnswer(k, answer);
  outcome.list_count = lists.size();  // Without the repeated scan of a shard.
  return outcome;
}

absl::StatusOr<LocalAnswer> QueryEvaluator::SearchWithModel(size_t k, const ProbeModel& model) {
  if (own_ids_.empty()) return searcher_.Search(model, {query_, k});
  // Search reads more lists for a request with an excluded id, which would overstate the recall.
  ASSIGN_OR_RETURN(const std::vector<ScoredList> candidates,
                   FindCandidates(model, model.GetGroupCount(k), model.GetCandidateLimit(k)));
  return searcher_.SearchLists({query_, k, own_ids_},
                               std::span(candidates).first(model.CountLists(k, candidates)));
}

SearchOutcome QueryEvaluator::ScoreAnswer(size_t k, const LocalAnswer& answer) const {
  const double recall = scorer_.ComputeRecall(answer.ids, k);
  return {static_cast<uint32_t>(answer.scanned_list_count), static_cast<float>(recall)};
}

}  // namespace flashvec
