// The logic of one query, without I/O. A serving node and the build's calibration drive the same
// state machine, so the recall that a build measures is the recall that is served.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/query/calibration_coverage.h"
#include "index/query/list_planner.h"
#include "index/query/miss_estimate.h"
#include "index/query/query_spec.h"
#include "index/query/scan_set.h"

namespace flashvec {

// This many results fit in one message with their ScanStatistics, and exceed the largest k plus
// the most excluded and denied ids.
inline constexpr size_t kMaxScanResultCount = 1'115'000;

struct WrittenRowResults {
  std::vector<Neighbor> rows;
  // By id, the tuples of QuerySpec::attribute_columns with all updates. May have further ids.
  absl::flat_hash_map<uint64_t, std::string> tuples;
  // The same for QuerySpec::request_vectors.
  absl::flat_hash_map<uint64_t, float> distance_reductions;
};

struct WrittenRowTask {
  std::span<const float> vector;
  // Distances are those of the scans: to the rows minus this point, unless it is empty.
  std::span<const float> distance_origin;
  float max_distance = 0;
  size_t limit = 0;
  // The output: the nearest `limit` eligible written rows up to `max_distance`, ascending and
  // distinct.
  WrittenRowResults results;
};

// Usage:
//
//   plan.Start(routing, query);
//   while (plan.step() != QueryPlan::Step::kDone) {
//     for (ShardTask* task : plan.tasks()) ...fill the task's output...
//     plan.Advance();
//   }
//
// One loop produces every answer, and nearly always runs once:
//
//   Plan      A ListPlanner chooses lists, in one or more kScoreGroups steps.
//   Scan      A kScanLists step reads those that are new in one batch, and the merge applies the
//             query's Eligibility.
//   Estimate  The answer is final if calibration covers it, or if its MissRates are within the
//             promise. Otherwise they determine the ListDemand of the next plan.
//
// Every decision depends on the arguments of Start alone.
//
// Not thread-safe. A plan keeps its buffers, so reuse it for later queries. It must not be moved
// between Start and its last step.
class QueryPlan {
 public:
  // kSearchWrittenRows has no tasks(), but the written_task(). For kAwaitDepth, see below.
  enum class Step { kScoreGroups, kScanLists, kSearchWrittenRows, kAwaitDepth, kDone };

  // Everything that `routing` and `query` point to must stay alive until the plan is done.
  void Start(const RoutingData& routing, QuerySpec query);

  // Starts at kScanLists and answers from exactly `lists`, a prefix of the planner's candidates for
  // the same vector as in the last Start. The answer may hold fewer than k ids.
  void StartWithLists(const RoutingData& routing, QuerySpec query,
                      std::span<const ScoredList> lists);

  Step step() const { return step_; }
  // The tasks of the current step. The pointers are valid until Advance.
  std::span<ShardTask* const> tasks() const { return pending_tasks_; }
  WrittenRowTask& written_task() { return written_task_; }
  const WrittenRowTask& written_task() const { return written_task_; }
  void Advance();

  // For a query with a `candidate_count`, at kAwaitDepth or kDone. Distances are those of the
  // scans, which lack GetDistanceOffset().
  //
  // The eligible results of the scans so far, and of ExtendWrittenRows.
  const MergedResult& candidates() const { return candidates_; }
  // Whether the limit of a scan may have omitted a candidate before `max_distance`.
  bool MayOmitCandidates(float max_distance) const;
  // Enters kSearchWrittenRows and returns true, unless candidates() has those up to `max_distance`.
  bool ExtendWrittenRows(float max_distance);
  // Continues as a query for `k` >= k(), whose further scans yield `candidate_count` results. A
  // positive `added_miss_rate` adds to the misses of the codes, which calibration then does not
  // cover.
  void ResumeWithK(size_t k, size_t candidate_count, double added_miss_rate);
  // Finishes without further lists or an estimate of the misses, until ResumeWithK is called.
  void AcceptCandidates();
  // See the function MayBeDisplaced.
  bool MayBeDisplaced();
  // Whether its lists are not all read or checked, as after AcceptCandidates.
  bool is_provisional() const { return state_.has_raised_k; }
  float GetDistanceOffset() const;

  std::span<const float> vector() const { return query_.vector; }
  size_t k() const { return query_.k; }

  // That of the last Start.
  const ListPlanner& planner() const { return planner_; }
  // The first of the shards that could each do the tasks of the home.
  uint32_t home() const { return planner_.ranking().homes().front(); }
  uint64_t region() const { return planner_.region(); }
  // The removed ids among the nearest rows that the current lists are chosen for.
  size_t planned_removed_count() const { return state_.planned_removed_count; }

  // The rest describes the finished steps. Once the plan is done, min(k, eligible rows) ids.
  const MergedResult& answer() const { return answer_; }
  std::span<const ShardTask> scans() const { return scans_.tasks(); }
  // Whether no lists of the version rank the results well enough for the recall target.
  bool IsBelowTarget() const { return EstimateRecall() < routing_.promise->target(); }
  // Valid if IsBelowTarget().
  double EstimateRecall() const { return std::max(0.0, 1 - state_.miss_rates.GetTotal()); }
  size_t scanned_list_count() const { return state_.scanned_list_count; }
  size_t scan_step_count() const { return state_.scan_step_count; }

 private:
  struct State {
    // The k whose results hold k live rows if the deleted rows are evenly scattered.
    size_t base_k = 0;
    // Removed ids before the last result that need no further lists.
    size_t tolerated_removed_count = 0;
    size_t planned_removed_count = 0;
    // The removed ids that the limits of the scans leave room for.
    size_t spare_result_count = 0;
    // The results that the latest scans together yield.
    size_t result_count = 0;
    Checks checks = Checks::kNone;
    // Whether the scans report all that EstimateMissRates needs.
    bool measures_scans = false;
    bool has_fixed_lists = false;
    // See changed_regions.h.
    bool is_near_changed_region = false;
    bool has_lists_for_lost_matches = false;
    // Whether the lists were chosen for a smaller k, or are not all read or checked.
    bool has_raised_k = false;
    double added_miss_rate = 0;
    // The result of EstimateDepthRatio for the last batch.
    double depth_ratio = 0;
    // Set if they exceed the promise, and no further batch would change that.
    MissRates miss_rates;
    size_t scanned_list_count = 0;
    size_t scan_step_count = 0;
  };

  void Reset(const RoutingData& routing, QuerySpec query);
  // Sets the counts of `state_` that follow from k.
  void AllowForRemovedRows();
  void AllowForHiddenRows();
  // Enters the planner's next step, or the scan of its lists.
  void ContinuePlan();
  void StartScans(std::span<const ScoredList> lists);
  void EnterStep(Step step, std::span<ShardTask> tasks);
  // The eligible results that the scans must yield.
  size_t GetScanSampleSize() const;
  void MergeScans(size_t k, MergedResult& merged);

  // Finishes the answer, or enters the step that it needs.
  void EvaluateScans();
  void EvaluateAnswer();
  bool StartWrittenRowSearch();
  void RaiseUnprovenLimits();
  // Whether the lists were chosen from the scans of an earlier batch, and with margins. Only a
  // clear shortfall then causes another batch.
  bool IsInformed() const;
  // The ratio of k to the results so far, with which the removed ids before the k-th will grow.
  double GetMissingResultFactor() const;
  // These return whether the query needs another batch, and if so raise `demand`.
  bool PlanNextBatch(ListDemand& demand);
  bool PlanForChangedRegion(ListDemand& demand);
  bool PlanForRemovedIds(ListDemand& demand);
  bool PlanForMisses(const MergedResult& sample, ListDemand& demand);
  bool PlanForLostMatches(ListDemand& demand);
  void GrowLists(double factor, ListDemand& demand) const;
  bool CanUsePreciseLists() const {
    return routing_.precise_codec != nullptr && !planner_.demand().uses_precise_lists;
  }
  bool NeedsPreciseLists(double depth_ratio) const;
  // The calibrated count for the planned removed ids, or 0 without a precise tier.
  size_t CountPreciseLists() const;
  void SwitchToPreciseLists(ListDemand& demand);
  void FinishAnswer();

  RoutingData routing_;
  QuerySpec query_;
  Eligibility own_eligibility_;
  const Eligibility* eligibility_ = nullptr;
  DuplicateRule duplicate_rule_ = DuplicateRule::kMean;
  State state_;
  ListPlanner planner_;
  ScanSet scans_;
  WrittenRowTask written_task_;
  MergedResult candidates_;
  MergedResult answer_;
  Step step_ = Step::kDone;
  std::vector<ShardTask*> pending_tasks_;
};

}  // namespace flashvec
