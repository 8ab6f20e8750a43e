#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include "index/query/local_searcher.h"
#include "index/query/recall_scorer.h"

namespace flashvec {

struct SearchOutcome {
  uint32_t list_count = 0;
  float recall = 0;
  float weight = 1;  // The relative request rate of the query.
  // Other outcomes have the same query, so they are not independent.
  bool is_repeated = false;
};

// Answers one query in several ways with the serving code, and scores each answer. Errors are
// those of the searcher. Not thread-safe.
class QueryEvaluator {
 public:
  // `searcher`, `exact_neighbors` and what `query` points to must outlive the evaluator. `query`
  // has the largest k that is scored, and no `exclude_ids`. `exact_neighbors` omit its denied ids.
  QueryEvaluator(LocalSearcher& searcher, QuerySpec query,
                 std::span<const ExactNeighbor> exact_neighbors);

  // The best `limit` lists. `group_count` is that of a query of typical difficulty under `model`.
  absl::StatusOr<std::vector<ScoredList>> FindCandidates(const ProbeModel& model,
                                                         size_t group_count, size_t limit) {
    return searcher_.FindCandidates(model.CopyWithFixedCounts(group_count, limit), query_.vector);
  }

  // Valid after FindCandidates, until the searcher is used for another query.
  std::span<const ScoredGroup> nearest_groups() const { return searcher_.nearest_groups(); }

  // Reads exactly `lists`, a non-empty prefix of the candidates.
  absl::StatusOr<SearchOutcome> EvaluateLists(size_t k, std::span<const ScoredList> lists);

  // Reads the lists that a node serving with `model` reads.
  absl::StatusOr<LocalAnswer> SearchWithModel(size_t k, const ProbeModel& model);

  // The same for a request with `excluded_ids`.
  absl::StatusOr<SearchOutcome> EvaluateExclusions(size_t k, std::span<const uint64_t> excluded_ids,
                                                   const ProbeModel& model);

  // Likewise, and returns the answer.
  absl::StatusOr<LocalAnswer> SearchWithExclusions(size_t k, std::span<const uint64_t> excluded_ids,
                                                   const ProbeModel& model);

  // Reads the lists that `model` chooses for `probe_k`.
  absl::StatusOr<LocalAnswer> SearchWithProbeK(size_t k, size_t probe_k, const ProbeModel& model);

  // Reads the precise lists, of which a query of typical difficulty would read `list_count`.
  absl::StatusOr<LocalAnswer> SearchPreciseLists(size_t k, size_t list_count,
                                                 const ProbeModel& model);

  const Codec& codec() const { return searcher_.codec(); }
  const RecallScorer& scorer() const { return scorer_; }

  SearchOutcome ScoreAnswer(size_t k, const LocalAnswer& answer) const;

  // The pb::RecallCurve::near_region_mask of `answer`, that of `model` at `k`.
  uint64_t FindNearRegions(size_t k, const ProbeModel& model, const LocalAnswer& answer) const;

  // The ids of the first `count` exact neighbors.
  std::vector<uint64_t> ListNearestIds(size_t count) const;

  // The same without those that are tied with a later one, which an answer may have instead.
  std::vector<uint64_t> ListRequiredIds(size_t count) const;

  RecallScorer CreateScorer(size_t max_k, const absl::flat_hash_set<uint64_t>& excluded_ids) const;

 private:
  QuerySpec MakeQuery(size_t k) const;

  LocalSearcher& searcher_;
  const QuerySpec query_;
  const std::span<const ExactNeighbor> exact_neighbors_;
  const RecallScorer scorer_;
};

}  // namespace flashvec
