// The logic of one query, without I/O. A serving node and the build's calibration drive the same
// state machine, so the recall that a build measures is the recall that is served.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "index/query/filtered_search.h"
#include "index/query/probe_model.h"
#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "index/routing/shard_map.h"
#include "index/scan/merge.h"

namespace flashvec {

class CodeFilter;

// The parts of a version that every node holds.
struct RoutingData {
  const Router* router = nullptr;
  const ProbeModel* probe_model = nullptr;
  const ShardMap* shard_map = nullptr;
  uint64_t vector_count = 0;
  SkipLimits skip_limits;
  std::span<const float> distance_origin;  // Codec::GetDistanceOrigin.
  double recall_target = 0;                // Needed only for a query with a filter.
};

// Finds the best `group_count` groups and returns the shards to ask for them. Replaces `groups`
// with those that these shards hold, best first. A search that reaches every group skips none.
ShardCover FindCandidateGroups(const RoutingData& routing, std::span<const float> query,
                               const ShardList& homes, size_t group_count, size_t min_primary_count,
                               std::vector<ScoredGroup>& groups);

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

  // Optional. A LocalSearcher does not support it.
  const CodeFilter* filter = nullptr;
};

// Selects the best lists of a shard, up to both limits.
struct ScoreThreshold {
  float max_score = 0;
  // Also the number of lists that the query expects to read in all shards.
  uint32_t max_list_count = 0;
};

// What a step needs from one shard. Each output is a function of the inputs and the version, so
// any node that has the shard's data may compute it, and may do so more than once.
struct ShardTask {
  // The `limit` of ScoreGroups.
  size_t GetCandidateLimit() const { return threshold ? threshold->max_list_count : limit; }
  // Both clear `threshold`, and lower `limit` to the lists' share of the results.
  void SelectLists();
  void SetSelectedLists(std::vector<ListId> selected_lists);

  uint32_t shard = 0;

  // Step::kScoreGroups: `candidates` = ScoreGroups(`groups`, GetCandidateLimit()).
  std::vector<GroupId> groups;
  std::vector<ScoredList> candidates;

  // Step::kScanLists: `result` = the nearest `limit` ids of `lists`, from a ShardScanner.
  std::vector<ListId> lists;
  ShardResult result;

  size_t limit = 0;

  // Step::kScanLists: if set, the shard first has to choose its `lists`, by scoring `groups` and
  // calling SelectLists. A node that only receives that choice calls SetSelectedLists.
  std::optional<ScoreThreshold> threshold;

  // If set, Step::kScoreGroups also needs `eligible_shares` = EstimateEligibleShares(`candidates`),
  // and Step::kScanLists needs `result` and `sources` from a FilteredScanner.
  const CodeFilter* filter = nullptr;
  std::vector<float> eligible_shares;
  ResultSources sources;
};

// Usage:
//
//   plan.Start(routing, query);
//   while (plan.step() != QueryPlan::Step::kDone) {
//     for (ShardTask* task : plan.tasks()) ...fill the task's output...
//     plan.Advance();
//   }
//
// Nearly every query takes one kScoreGroups step and one kScanLists step. Steps repeat only if the
// answer would otherwise be wrong or short: a shard's limit may have cut off a result, the lists
// held fewer than k eligible ids, or denied ids displaced so many results that recall needs more
// lists. Every decision depends on the arguments of Start alone.
//
// If the model `uses_score_threshold`, only the home takes part in the first kScoreGroups step. Its
// lists stand for those of all shards, and the others read every list that is as good as the home's
// last. They are therefore asked once, not twice; see journal/query-protocol.md.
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

  uint32_t home() const { return homes_.front(); }
  // The shards that could each do the tasks of home(), which is the first.
  const ShardList& homes() const { return homes_; }
  // The candidate groups of the latest scoring step, best first.
  std::span<const ScoredGroup> groups() const { return groups_; }

  Step step() const { return step_; }

  // The tasks of the current step; at least one. The pointers are valid until Advance.
  std::span<ShardTask* const> tasks() const { return pending_tasks_; }

  void Advance();

  // The result of FindNearestGroups for the query of the last Start.
  std::span<const ScoredGroup> nearest_groups() const { return nearest_groups_; }

  // The best lists of all shards in ascending order, once the first kScoreGroups step is over.
  // Those of the shards that it did not ask are placeholders, with a `shard` that does not exist.
  std::span<const ScoredList> candidates() const { return candidates_; }

  // min(k, eligible rows) ids, once the plan is done.
  const MergedResult& answer() const { return answer_; }

  // Totals over the finished steps.
  size_t scanned_list_count() const { return scanned_list_count_; }
  size_t scan_step_count() const { return scan_step_count_; }

  // With a filter: a lower bound of the lists of the steps after the current one.
  size_t CountLaterLists() const {
    return filtered_search_ ? filtered_search_->CountPendingLists() : 0;
  }
  // With a filter: the plan cannot continue, since it needs more than kMaxRankedListCount lists.
  bool exceeds_ranking_limit() const { return exceeds_ranking_limit_; }

 private:
  void Reset(const RoutingData& routing, QuerySpec query);
  void SelectGroups(size_t group_count);
  void AssignGroups(const ShardCover& cover);
  void PlanScoring();
  void DeferOtherShards();
  void MergeCandidates();
  void InsertPlaceholders(size_t limit);
  size_t CountListsToScan() const;
  void PlanScans(std::span<const ScoredList> lists);
  void PlanDeferredScans(std::span<const ScoredList> lists);
  void PlanAdditionalScans(std::span<const ScoredList> lists);
  void MergeResults();
  void MergeResultViews();
  void ChooseStepAfterScan();
  void EnterStep(Step step);
  ShardTask& GetTask(uint32_t shard);
  std::span<ShardTask> active_tasks() { return {tasks_.data(), active_task_count_}; }

  // In query_plan_filtered.cc.
  void StartFiltered();
  void PlanFilteredScoring(size_t unscaled_list_count);
  void SelectValueGroups();
  void AdvanceFiltered();
  void MergeFilteredCandidates();
  void MergeFilteredResults();

  RoutingData routing_;
  QuerySpec query_;
  std::vector<ScoredGroup> nearest_groups_;
  ShardList homes_ = {0};
  double difficulty_ = 1;
  std::vector<float> affinities_;
  absl::flat_hash_set<uint64_t> exclude_ids_;
  // The results that the scan must yield so that k remain after exclusions.
  size_t result_count_ = 0;
  // The k given to the probe model.
  size_t probe_k_ = 0;
  // The excluded and denied ids among the results that `probe_k_` allows for.
  size_t planned_excluded_count_ = 0;
  // If positive, the scanned lists must hold this many primaries, and so this many distinct ids.
  size_t min_primary_count_ = 0;
  bool has_fixed_lists_ = false;
  uint64_t scanned_primary_count_ = 0;

  Step step_ = Step::kDone;
  // Elements past active_task_count_ exist only to keep their buffers.
  std::vector<ShardTask> tasks_;
  size_t active_task_count_ = 0;
  std::vector<ShardTask*> pending_tasks_;

  std::vector<ScoredGroup> groups_;
  // The shards and groups that the scoring step left out, and the home's share of all groups.
  std::vector<std::pair<uint32_t, std::vector<GroupId>>> deferred_groups_;
  double home_share_ = 1;
  std::vector<ScoredList> candidates_;
  std::vector<ScoredList> merge_buffer_;
  std::vector<ShardResultView> result_views_;
  MergedResult answer_;
  // While additional lists are read: the sorted lists of the previous scan, and its answer.
  std::vector<ListId> previous_lists_;
  ShardResult previous_answer_;
  size_t scanned_list_count_ = 0;
  size_t scan_step_count_ = 0;

  // With a filter, from the end of the first step.
  std::unique_ptr<FilteredSearch> filtered_search_;
  // The groups and lists that are ranked, as a multiple of those without the filter.
  size_t ranking_scale_ = 1;
  bool exceeds_ranking_limit_ = false;
  bool uses_value_lists_ = false;
};

}  // namespace flashvec
