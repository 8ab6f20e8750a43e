#include "build/calibration/query_evaluator.h"

#include <algorithm>
#include <limits>

#include "util/status_macros.h"

namespace flashvec {
namespace {

std::vector<Neighbor> RemoveOwnId(std::span<const Neighbor> neighbors,
                                  std::optional<uint64_t> own_id) {
  std::vector<Neighbor> result(neighbors.begin(), neighbors.end());
  std::erase_if(result, [own_id](const Neighbor& neighbor) { return neighbor.id == own_id; });
  return result;
}

}  // namespace

QueryEvaluator::QueryEvaluator(LocalSearcher& searcher, uint64_t vector_count,
                               std::span<const float> query,
                               std::span<const Neighbor> exact_neighbors,
                               std::optional<uint64_t> own_id)
    : searcher_(searcher),
      query_(query),
      own_ids_(own_id ? 1 : 0, own_id.value_or(0)),
      exact_neighbors_(RemoveOwnId(exact_neighbors, own_id)),
      scorer_(exact_neighbors_),
      open_tie_rank_(std::numeric_limits<size_t>::max()) {
  if (exact_neighbors.size() < vector_count && !exact_neighbors_.empty()) {
    open_tie_rank_ = std::ranges::lower_bound(exact_neighbors_, exact_neighbors_.back().distance,
                                              {}, &Neighbor::distance) -
                     exact_neighbors_.begin();
  }
}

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
  double recall = scorer_.ComputeRecall(answer.ids, std::min(k, open_tie_rank_));
  if (k > open_tie_rank_) {
    // Hundreds of vectors tie with the k-th, and the ground truth lists only some. Such vectors are
    // copies of each other and share lists, so the results at their ranks count as hits.
    const size_t tie_count = answer.ids.size() - std::min(answer.ids.size(), open_tie_rank_);
    recall = (recall * static_cast<double>(open_tie_rank_) + static_cast<double>(tie_count)) /
             static_cast<double>(k);
  }
  return {static_cast<uint32_t>(answer.scanned_list_count), static_cast<float>(recall)};
}

}  // namespace flashvec
