// The logic of one query, without I/O. A serving node and the build's calibration drive the same
// state machine, so the recall that a build measures is the recall that is served.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "index/query/convergence_check.h"
#include "index/query/filtered_ranking.h"
#include "index/query/list_ranking.h"
#include "index/query/repetition_check.h"
#include "index/query/scan_set.h"

namespace flashvec {

// This many results fit in one message with their ScanStatistics, and exceed the largest k plus
// the most excluded and denied ids.
inline constexpr size_t kMaxScanResultCount = 1'115'000;

struct QuerySpec {
  std::span<const float> vector;  // Canonical.
  size_t k = 0;
  std::span<const uint64_t> exclude_ids;
  // The denylist. `is_denied` is needed only if `denied_count` is positive.
  size_t denied_count = 0;
  std::function<bool(uint64_t)> is_denied;
  // Optional. Selects one of several homes, which does not change the answer.
  std::function<bool(uint32_t)> is_shard_local;

  // For calibration. The id of a query that is an indexed vector, treated as absent from the index.
  std::optional<uint64_t> own_id;
  // For calibration. Reads exactly the lists of this k, so the answer may hold fewer than k ids.
  std::optional<size_t> fixed_probe_k;
  // False only for calibration, which knows that its `exclude_ids` are not successive pages.
  bool may_exclude_pages = true;

  // Optional. Has at least one condition.
  const CodeFilter* filter = nullptr;
  // For calibration. If positive, replaces the predicted budget of the filter.
  uint32_t fixed_filter_budget = 0;
};

// Usage:
//
//   plan.Start(routing, query);
//   while (plan.step() != QueryPlan::Step::kDone) {
//     for (ShardTask* task : plan.tasks()) ...fill the task's output...
//     plan.Advance();
//   }
//
// Nearly every query takes one kScoreGroups step and one kScanLists step. If a shard's limit may
// have cut off a result, its scan is repeated with a higher one. If the scans held too few eligible
// ids, the plan raises its budget and takes both steps again. A query with a filter may take
// several kScoreGroups steps before its scan, and scans further lists while its ConvergenceCheck
// fails. A query that calibration does not cover is repeated until its RepetitionCheck passes,
// and with the precise lists if the codes cannot rank its results.
// Every decision depends on the arguments of Start alone.
//
// Not thread-safe. A plan keeps its buffers, so reuse it for later queries.
class QueryPlan {
 public:
  enum class Step { kScoreGroups, kScanLists, kDone };

  // Everything that `routing` and `query` point to must stay alive until the plan is done.
  void Start(const RoutingData& routing, QuerySpec query);

  // Starts at kScanLists and answers from exactly `lists`, a prefix of candidates() for the same
  // vector as in the last Start. The answer may hold fewer than k ids.
  void StartWithLists(const RoutingData& routing, QuerySpec query,
                      std::span<const ScoredList> lists);

  uint32_t home() const { return homes().front(); }
  // The shards that could each do the tasks of home(), which is the first.
  const ShardList& homes() const { return ranking_.homes(); }
  // QueryLocation::region.
  uint64_t region() const { return region_; }
  // The candidate groups of the latest scoring step, best first.
  std::span<const ScoredGroup> groups() const { return ranking_.groups(); }

  Step step() const { return step_; }

  // The tasks of the current step; at least one. The pointers are valid until Advance.
  std::span<ShardTask* const> tasks() const { return pending_tasks_; }

  void Advance();

  // The result of FindNearestGroups for the query of the last Start.
  std::span<const ScoredGroup> nearest_groups() const { return nearest_groups_; }

  // See ListRanking::candidates. Valid once the first kScoreGroups step is over.
  std::span<const ScoredList> candidates() const { return ranking_.candidates(); }

  // Of the last Start with a filter.
  const FilteredRanking& filtered_ranking() const { return filtered_ranking_; }
  // Whether the current step must be refused; see kMaxRankedListCount.
  bool ExceedsRankingLimit() const {
    return step_ == Step::kScoreGroups && (query_.filter != nullptr && !uses_precise_lists_
                                               ? filtered_ranking_.width()
                                               : budget_.min_list_count) > kMaxRankedListCount;
  }
  // Whether the plan, once done, has found the codes too coarse for the recall target.
  bool IsBelowTarget() const { return code_miss_rate_ > 1 - routing_.promise->target(); }
  // Valid if IsBelowTarget().
  double EstimateRecall() const { return 1 - code_miss_rate_; }
  // The excluded and denied ids among the nearest rows that the current lists are chosen for.
  size_t planned_removed_count() const { return budget_.excluded_count; }

  // min(k, eligible rows) ids, once the plan is done.
  const MergedResult& answer() const { return answer_; }

  // Totals over the finished steps.
  size_t scanned_list_count() const { return scanned_list_count_; }
  size_t scan_step_count() const { return scan_step_count_; }

 private:
  // What the scans must provide. Only `min_primary_count` can fall during a query.
  struct Budget {
    // The excluded and denied ids among the results that `probe_k` allows for.
    size_t excluded_count = 0;
    // The k given to the probe model.
    size_t probe_k = 0;
    // The results that the scans must yield so that k remain after exclusions.
    size_t result_count = 0;
    // If positive, the scanned lists must hold this many primaries, and so this many distinct ids.
    size_t min_primary_count = 0;
    // If positive, replaces the predicted budget of the filter.
    uint32_t filter_budget = 0;
    // The fewest lists that a query with a filter reads.
    size_t min_filtered_list_count = 0;
    // The fewest lists that a query with SampleCoverage::kSparse reads.
    size_t sparse_list_count = 0;
    // Those of the last discarded scans without a filter. Deferred shards can read far more lists
    // than the model counts, and calibration relies on that.
    size_t discarded_list_count = 0;
    // Positive in the repetition of a query.
    size_t min_list_count = 0;
    size_t min_group_count = 0;
  };

  void Reset(const RoutingData& routing, QuerySpec query);
  void RaiseFilterBudget();
  void PlanScoring(const ShardList& homes);
  void StartRanking(const ShardList& homes, const RankingOptions& options);
  void ChooseStepAfterScoring();
  // Both return whether the groups must be scored again.
  bool ApplySampleCoverage();
  bool RaiseProbeKOfOutlier();
  // See SampleBounds.min_center_distance_ratio.
  bool IsAtClusterCenter() const;
  // Whether the limit of the model may have cut its predicted list count.
  bool ReachesCandidateLimit() const;
  size_t CountListsToScan() const;
  bool HasManyDeniedResults() const;
  bool HasScannedAllRows() const;
  void PlanFilteredStep(bool are_lists_chosen);
  void PlanPreciseScans();
  void PlanScans(std::span<const ScoredList> lists);
  void MergeResults();
  void MergeScans(size_t k, MergedResult& merged);
  void ChooseStepAfterScan();
  // Finishes the answer, or plans further lists.
  void CheckConvergence();
  // Whether the filter may leave only distant rows, or the query is outside the sample.
  bool NeedsFilterErrors() const;
  // Whether only the finished scans show the former.
  bool LacksFilterErrors() const;
  void EnableFilterErrors();
  // Whether the filter removes the query's nearest rows; see ScanStatistics.
  bool IsDisplacedByFilter() const;
  // See ConvergenceCheck::ChooseListCount.
  size_t ChooseFilteredListCount();
  // Finishes the answer, or repeats the query.
  void CheckUncalibratedAnswer();
  bool ExceedsCalibratedPages() const;
  void RepeatWithTwiceTheLists(size_t min_result_count);
  void DoubleListBudget();
  void SwitchToPreciseLists();
  void RaiseUnprovenLimits();
  void ClearScans();
  void DiscardScans();
  void EnterStep(Step step, std::span<ShardTask> tasks);
  void FinishAnswer();

  RoutingData routing_;
  QuerySpec query_;
  absl::flat_hash_set<uint64_t> exclude_ids_;
  bool has_fixed_lists_ = false;
  bool may_be_outlier_ = false;
  // The query has a filter, and is one of QueryAnchors.frequent_queries.
  bool is_frequent_ = false;
  // Once set, the answer is final only when `repetition_check_` passes.
  bool needs_convergence_check_ = false;
  // Set by EnableFilterErrors.
  bool has_distant_filter_ = false;
  bool estimates_errors_ = false;
  // The query has no filter and is outside the sample. Its list counts are powers of 2, and each
  // scan adds to the earlier ones, so that the lists of its last check do not depend on k.
  bool is_unsampled_ = false;
  bool uses_precise_lists_ = false;
  bool has_all_precise_lists_ = false;
  double code_miss_rate_ = 0;
  uint64_t region_ = 0;

  // The inputs of the probe model.
  std::vector<ScoredGroup> nearest_groups_;
  double difficulty_ = 1;
  std::vector<float> affinities_;
  float anchor_distance_ = 0;
  // Set by the first scoring step, which never ranks value lists.
  std::optional<SampleCoverage> sample_coverage_;

  Budget budget_;
  ListRanking ranking_;
  FilteredRanking filtered_ranking_;
  ScanSet scans_;
  ConvergenceCheck convergence_check_;
  RepetitionCheck repetition_check_;
  DuplicateRule duplicate_rule_ = DuplicateRule::kMean;
  MergedResult answer_;

  Step step_ = Step::kDone;
  std::vector<ShardTask*> pending_tasks_;
  size_t scanned_list_count_ = 0;
  size_t scan_step_count_ = 0;
};

}  // namespace flashvec
