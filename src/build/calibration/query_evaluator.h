#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "index/query/local_searcher.h"
#include "index/query/recall_scorer.h"

namespace flashvec {

struct SearchOutcome {
  uint32_t list_count = 0;
  float recall = 0;
};

// Answers one query in several ways with the serving code, and scores each answer. Errors are
// those of the searcher. Not thread-safe.
class QueryEvaluator {
 public:
  // `searcher` and `query` must outlive the evaluator. `own_id` is the id of a query that is an
  // indexed vector, and is left out of the answers and of `exact_neighbors`.
  QueryEvaluator(LocalSearcher& searcher, std::span<const float> query,
                 std::span<const ExactNeighbor> exact_neighbors, std::optional<uint64_t> own_id);

  // The best `limit` lists. `group_count` is that of a query of typical difficulty under `model`.
  absl::StatusOr<std::vector<ScoredList>> FindCandidates(const ProbeModel& model,
                                                         size_t group_count, size_t limit) {
    return searcher_.FindCandidates(model.CopyWithFixedCounts(group_count, limit), query_);
  }

  // Valid after FindCandidates, until the searcher is used for another query.
  std::span<const ScoredGroup> nearest_groups() const { return searcher_.nearest_groups(); }

  // Reads exactly `lists`, a non-empty prefix of the candidates.
  absl::StatusOr<SearchOutcome> EvaluateLists(size_t k, std::span<const ScoredList> lists);

  // Reads the lists that a node serving with `model` reads.
  absl::StatusOr<LocalAnswer> SearchWithModel(size_t k, const ProbeModel& model);

  SearchOutcome ScoreAnswer(size_t k, const LocalAnswer& answer) const;

 private:
  LocalSearcher& searcher_;
  const std::span<const float> query_;
  const std::vector<uint64_t> own_ids_;
  const RecallScorer scorer_;
};

}  // namespace flashvec
