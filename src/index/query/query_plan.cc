#include "index/query/query_plan.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include <absl/log/check.h>

#include "index/attributes/code_filter.h"
#include "index/query/changed_regions.h"
#include "index/query/displacement.h"
#include "index/query/list_tier.h"
#include "index/query/near_duplicates.h"
#include "index/query/request_merge.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// One removed id among this many results lowers recall by less than the margin of calibration, and
// causes no additional reads.
constexpr size_t kResultsPerToleratedRemoval = 50;
// The first batch has the lists for all excluded ids if they raise the probe k by at most this
// factor. Otherwise it shows how many of them displace a result.
constexpr double kMaxUnconfirmedProbeRatio = 1.5;
// One removed id among this many results needs more lists, but neither checks nor a repeated scan.
constexpr size_t kResultsPerAppendedRemoval = 4;
// Results cost far less than another batch. The first scan has room for this many removed ids of
// any kind, and for this many excluded ones, which are often near the query.
constexpr size_t kMinSpareResultCount = 128;
constexpr size_t kMinSpareExcludedCount = 4096;
// A further batch is planned for the allowed misses divided by the first. Its estimates must exceed
// them by the second, in standard errors, to cause yet another batch.
constexpr double kMissRateMargin = 4;
constexpr double kInformedErrorCount = 3;

// The margin of a filter's budget covers this result of EstimateDepthBeforeUpdates.
constexpr double kToleratedUpdateDepthRatio = 1.1;

constexpr double kMinListGrowth = 2;
constexpr double kMaxListGrowth = 8;
constexpr double kChangedRegionListGrowth = 4;
// Shares of the allowed miss rate. A query changes to the precise lists if the codes take more than
// the first, and reads no further lists for less than the second.
constexpr double kMaxCodeMissShare = 0.6;
constexpr double kMinUnreadMissShare = 0.15;
// The first precise lists hold this many times the rows up to the last result. They are small and
// have no copies, so the estimate also needs more of them than GetMinSampleSize.
constexpr size_t kPreciseRowsPerResult = 8;
constexpr size_t kMinPreciseSampleFactor = 8;

// Whether the precise lists that replace `list_count` scanned lists are expected to hold
// `match_count` matches of the filter. The precise tier has no value lists, so its cost is
// inversely proportional to the filter's row share.
bool FitsInPreciseBatch(const RoutingData& routing, const QuerySpec& query, size_t match_count,
                        size_t list_count) {
  if (query.filter == nullptr) return true;
  const double precise_list_count = std::max<double>(
      kMaxListGrowth * list_count, kMinPreciseSampleFactor * GetMinSampleSize(*routing.promise));
  return precise_list_count * routing.precise_codec->list_capacity() *
             query.filter->EstimateRowShare() >=
         static_cast<double>(match_count);
}

}  // namespace

void QueryPlan::Start(const RoutingData& routing, QuerySpec query) {
  Reset(routing, std::move(query));
  const ProbeModel& model = *routing.probe_model;
  state_.has_fixed_lists = query_.fixed_probe_k.has_value();
  duplicate_rule_ =
      UsesFormat2Rules(model.proto()) ? DuplicateRule::kSmallest : DuplicateRule::kMean;

  const size_t k = state_.base_k;
  const size_t excluded_count = eligibility_->exclude_ids().size();
  if (static_cast<double>(model.GetProbeK(k, excluded_count)) <=
      kMaxUnconfirmedProbeRatio * std::max<double>(k, routing.promise->min_k())) {
    state_.planned_removed_count = excluded_count;
  }
  const bool needs_all_rows =
      k >= routing.vector_count && query_.filter == nullptr && !state_.has_fixed_lists;
  planner_.Start(
      routing_, query_,
      {.probe_k = query_.fixed_probe_k.value_or(model.GetProbeK(k, state_.planned_removed_count)),
       .row_count = k + state_.planned_removed_count,
       .min_list_count = needs_all_rows ? routing.vector_count : 0,
       .may_defer_shards = !state_.measures_scans});
  ContinuePlan();
}

void QueryPlan::StartWithLists(const RoutingData& routing, QuerySpec query,
                               std::span<const ScoredList> lists) {
  CHECK(!lists.empty());
  Reset(routing, std::move(query));
  state_.has_fixed_lists = true;
  state_.result_count = query_.k + state_.spare_result_count;
  StartScans(lists);
}

void QueryPlan::Reset(const RoutingData& routing, QuerySpec query) {
  routing_ = routing;
  query_ = std::move(query);
  if (query_.shared_eligibility == nullptr) own_eligibility_.Reset(query_);
  eligibility_ =
      query_.shared_eligibility != nullptr ? query_.shared_eligibility : &own_eligibility_;
  scans_.Clear();
  written_task_ = {.max_distance = -kInfinity};
  state_ = {.measures_scans = query_.needs_errors && routing.has_distance_errors};
  AllowForRemovedRows();
}

void QueryPlan::AllowForRemovedRows() {
  const size_t k = query_.k;
  state_.base_k = k;
  state_.tolerated_removed_count = k / kResultsPerToleratedRemoval;
  // Twice the expected denied results, plus slack for takedowns of similar items.
  const size_t expected_count =
      k * query_.denied_count / std::max<size_t>(routing_.vector_count, 1);
  const size_t denied_count = 2 * std::min(expected_count, k) + kMinSpareResultCount;
  // The plans of a request continue from a first batch for a small k.
  size_t excluded_count =
      query_.candidate_count > 0 ? kMinSpareResultCount : std::max(2 * k, kMinSpareExcludedCount);
  if (query_.fixed_probe_k) excluded_count = SIZE_MAX;
  state_.spare_result_count = std::min(2 * eligibility_->exclude_ids().size(), excluded_count) +
                              (query_.own_id ? 1 : 0) +
                              std::min(query_.denied_count + query_.writes.hidden_count,
                                       denied_count + state_.tolerated_removed_count);
  if (query_.writes.hidden_count > 0 && routing_.vector_count > 0) AllowForHiddenRows();
}

// Assumes that they are evenly scattered. The scans show any further ones, as they do denied ids.
void QueryPlan::AllowForHiddenRows() {
  const auto k = static_cast<double>(query_.k);
  const auto row_count = static_cast<double>(routing_.vector_count);
  const double visible_count =
      std::max(row_count / kMaxListGrowth, row_count - query_.writes.hidden_count);
  const double live_count = std::min(row_count, visible_count + query_.writes.written_count);
  const double hidden_result_count = k * (row_count / visible_count - 1);
  const double margin = 3 * std::sqrt(hidden_result_count * (1 + row_count / live_count));
  state_.base_k = std::llround(k * row_count / live_count);
  state_.tolerated_removed_count += std::llround(margin);
  state_.spare_result_count += std::llround(hidden_result_count + 2 * margin);
}

void QueryPlan::Advance() {
  CHECK(step_ != Step::kDone);
  if (step_ == Step::kScoreGroups) {
    planner_.AddScores();
    return ContinuePlan();
  }
  if (step_ == Step::kScanLists) ++state_.scan_step_count;
  for (const ShardTask* task : pending_tasks_) state_.scanned_list_count += task->lists.size();
  EvaluateScans();
}

void QueryPlan::ContinuePlan() {
  if (planner_.is_ranking()) return EnterStep(Step::kScoreGroups, planner_.tasks());
  if (state_.has_fixed_lists ? query_.fixed_precise_count > 0 && CanUsePreciseLists()
                             : NeedsPreciseLists(/*depth_ratio=*/0)) {
    ListDemand demand = planner_.demand();
    SwitchToPreciseLists(demand);
    planner_.Replan(demand);
    return EnterStep(Step::kScoreGroups, planner_.tasks());
  }
  if (!state_.has_fixed_lists && !planner_.lists().empty()) {
    state_.checks = std::max(state_.checks, FindChecksOfPlan(routing_, planner_, query_));
    // A filter that needs checks often proves to displace a small k.
    const bool may_be_displaced = query_.filter != nullptr && state_.checks != Checks::kNone &&
                                  query_.k < kTailRuleMinK && query_.candidate_count == 0;
    state_.measures_scans |=
        scans_.tasks().empty() && (state_.checks == Checks::kListsAndCodes || may_be_displaced ||
                                   MayHideDisplacement(planner_, query_));
  }
  const size_t probe_k = query_.fixed_probe_k.value_or(
      routing_.probe_model->GetProbeK(state_.base_k, state_.planned_removed_count));
  state_.result_count = std::min(
      kMaxScanResultCount,
      std::max(std::max(GetScanSampleSize(), query_.candidate_count) + state_.spare_result_count,
               routing_.probe_model->GetMinResultCount(probe_k)));
  const std::span<const ScoredList> lists = planner_.lists();
  const double share = std::exchange(query_.first_list_share, 1);
  state_.has_raised_k = share < 1;
  StartScans(
      lists.first(static_cast<size_t>(std::ceil(share * static_cast<double>(lists.size())))));
}

size_t QueryPlan::GetScanSampleSize() const {
  const pb::RecallPromise& promise = *routing_.promise;
  if (state_.measures_scans) return GetSampleSize(promise, query_.k) + kFurtherResultCount;
  if (query_.filter == nullptr && state_.checks == Checks::kNone) {
    // The further results show whether removed ids are scattered.
    const bool may_be_displaced =
        eligibility_->GetMaxRemovedCount() > state_.tolerated_removed_count;
    return query_.k + (may_be_displaced ? kFurtherResultCount : 0);
  }
  return std::max(query_.k + kFurtherResultCount, GetMinSampleSize(promise));
}

void QueryPlan::StartScans(std::span<const ScoredList> lists) {
  const size_t finished_count = scans_.tasks().size();
  if (state_.checks == Checks::kLists && query_.filter == nullptr) {
    // Scans without statistics show the late results only if the early lists have their own.
    scans_.AddLists(lists.first(lists.size() / 2), state_.result_count);
  }
  scans_.AddLists(lists, state_.result_count);
  for (const ShardTask& task : planner_.ranking().deferred_tasks()) {
    scans_.AddGroups(task, planner_.ranking().GetThreshold(lists.size()), state_.result_count);
  }
  EnterStep(Step::kScanLists, scans_.tasks().subspan(finished_count));
  if (pending_tasks_.empty()) EvaluateScans();
}

void QueryPlan::EnterStep(Step step, std::span<ShardTask> tasks) {
  step_ = step;
  pending_tasks_.clear();
  for (ShardTask& task : tasks) {
    task.vector = query_.vector;
    task.attribute_columns = query_.attribute_columns;
    task.request_vectors = query_.request_vectors;
    task.filter = query_.filter;
    task.estimates_errors = state_.measures_scans;
    pending_tasks_.push_back(&task);
  }
}

void QueryPlan::MergeScans(size_t k, MergedResult& merged) {
  bool has_own_id = false;
  size_t hidden_count = 0;
  size_t rank_sum = 0;
  const auto is_removed = [&](uint64_t id) {
    has_own_id |= id == query_.own_id;
    if (eligibility_->ExcludesId(id)) return true;
    if (!eligibility_->HidesId(id)) return false;
    ++hidden_count;
    rank_sum += merged.ids.size() + 1;
    return true;
  };
  const bool removes_ids = query_.own_id || eligibility_->GetMaxRemovedCount() > 0;
  scans_.MergeResults(k, removes_ids ? IdPredicate(is_removed) : std::nullopt, duplicate_rule_,
                      written_task_.results.rows, merged);
  if (has_own_id) --merged.excluded_count;
  // The mean rank of evenly scattered rows is half that of the last result, so this limit is twice
  // the depth of the answer. It is small if the hidden rows precede the results, where written rows
  // only fill in for unread lists.
  const size_t max_count = 4 * rank_sum * state_.base_k / query_.k / std::max(hidden_count, 1UL);
  merged.scattered_hidden_count = std::min({hidden_count, max_count, merged.excluded_count});
}

void QueryPlan::EvaluateScans() {
  if (query_.candidate_count > 0) {
    MergeScans(SIZE_MAX, candidates_);
    return EnterStep(Step::kAwaitDepth, {});
  }
  MergeScans(query_.k, answer_);
  if (query_.writes.written_count == 0 || !StartWrittenRowSearch()) EvaluateAnswer();
}

bool QueryPlan::MayOmitCandidates(float max_distance) const {
  return std::ranges::any_of(scans_.tasks(), [max_distance](const ShardTask& scan) {
    return scan.result.is_truncated && std::ranges::max(scan.result.distances) < max_distance;
  });
}

bool QueryPlan::ExtendWrittenRows(float max_distance) {
  if (query_.writes.written_count == 0) return false;
  const std::vector<Neighbor>& rows = written_task_.results.rows;
  const bool is_truncated = !rows.empty() && rows.size() == written_task_.limit;
  if (max_distance <= (is_truncated ? rows.back().distance : written_task_.max_distance)) {
    return false;
  }
  written_task_ = {query_.vector, routing_.distance_origin, max_distance,
                   std::max(query_.candidate_count, 2 * rows.size())};
  EnterStep(Step::kSearchWrittenRows, {});
  return true;
}

void QueryPlan::ResumeWithK(size_t k, size_t candidate_count, double added_miss_rate) {
  CHECK(step_ >= Step::kAwaitDepth && k >= query_.k && candidate_count > 0);
  if (!routing_.has_distance_errors) added_miss_rate = 0;
  const bool has_new_misses =
      std::exchange(state_.added_miss_rate, added_miss_rate) < added_miss_rate;
  if (k == query_.k && step_ == Step::kDone && !has_new_misses && !state_.has_raised_k) return;
  if (added_miss_rate > 0) state_.checks = Checks::kListsAndCodes;
  query_.candidate_count = candidate_count;
  if (std::exchange(query_.k, k) < k) {
    AllowForRemovedRows();
    state_.has_raised_k = true;
    state_.miss_rates = {};
  }
  MergeScans(k, answer_);
  EvaluateAnswer();
}

void QueryPlan::AcceptCandidates() {
  if (step_ == Step::kDone) return;
  state_.has_raised_k = true;
  MergeScans(query_.k, answer_);
  FinishAnswer();
}

bool QueryPlan::MayBeDisplaced() {
  MergedResult answer;
  MergeScans(query_.k, answer);
  return flashvec::MayBeDisplaced({routing_, query_, planner_, scans_.tasks(), answer, answer});
}

bool QueryPlan::IsInformed() const {
  return state_.scan_step_count > 1 && !state_.has_raised_k && !planner_.doubles_lists() &&
         !state_.is_near_changed_region;
}

double QueryPlan::GetMissingResultFactor() const {
  return std::min(kMaxListGrowth,
                  static_cast<double>(query_.k) / std::max<double>(answer_.ids.size(), 0.1));
}

void QueryPlan::EvaluateAnswer() {
  if (!answer_.unproven_shards.empty() && !state_.has_raised_k &&
      std::min(query_.k + answer_.excluded_count, kMaxScanResultCount) <= state_.result_count) {
    return RaiseUnprovenLimits();
  }
  ListDemand demand = planner_.demand();
  if (state_.has_fixed_lists || !PlanNextBatch(demand)) return FinishAnswer();
  if (state_.result_count < query_.candidate_count && MayOmitCandidates(kInfinity)) scans_.Clear();
  // A deferred shard would scan its earlier lists again.
  demand.may_defer_shards = scans_.tasks().empty();
  if (std::exchange(state_.has_raised_k, false) && !demand.uses_precise_lists &&
      !planner_.doubles_lists()) {
    // The further lists of an outlier depend on its k.
    planner_.Start(routing_, query_, demand);
  } else {
    planner_.Replan(demand);
  }
  ContinuePlan();
}

bool QueryPlan::StartWrittenRowSearch() {
  // Written rows usually complete an answer that their hidden predecessors have made short.
  const bool may_be_complete =
      answer_.ids.size() == query_.k || (!answer_.ids.empty() && !answer_.unproven_shards.empty() &&
                                         written_task_.max_distance == -kInfinity);
  const float max_distance = may_be_complete ? answer_.distances.back() : kInfinity;
  if (max_distance <= written_task_.max_distance) return false;
  written_task_ = {query_.vector, routing_.distance_origin, max_distance, query_.k};
  EnterStep(Step::kSearchWrittenRows, {});
  return true;
}

// The limit of a shard is only its expected share of the results.
void QueryPlan::RaiseUnprovenLimits() {
  EnterStep(Step::kScanLists, {});
  for (const size_t index : answer_.unproven_shards) {
    ShardTask& task = scans_.tasks()[index];
    task.limit = task.limit < kMaxScanResultCount
                     ? std::min(std::max(2 * task.limit, state_.result_count), kMaxScanResultCount)
                     : 2 * task.limit;
    pending_tasks_.push_back(&task);
  }
}

bool QueryPlan::PlanNextBatch(ListDemand& demand) {
  const size_t k = query_.k;
  const bool is_short = answer_.ids.size() < k;
  if (planner_.is_exhaustive() && answer_.unproven_shards.empty() && !state_.has_raised_k &&
      (is_short || scans_.tasks().empty())) {
    return false;
  }
  const bool has_new_probe_k = PlanForRemovedIds(demand) || state_.has_raised_k;
  state_.spare_result_count = std::max(state_.spare_result_count, 2 * state_.planned_removed_count);
  if (PlanForChangedRegion(demand)) return true;
  const bool has_few_removed_ids = answer_.excluded_count <= k / kResultsPerAppendedRemoval;
  if (state_.checks == Checks::kNone && query_.filter == nullptr && has_few_removed_ids &&
      !is_short && answer_.unproven_shards.empty()) {
    return has_new_probe_k;
  }

  MergedResult sample;
  MergeScans(std::max(GetScanSampleSize(), GetSampleSize(*routing_.promise, k)), sample);
  const ScannedQuery scanned = {routing_, query_, planner_, scans_.tasks(), answer_, sample};
  const double depth_ratio = state_.depth_ratio =
      EstimateDepthRatio(scanned) * (query_.filter == nullptr ? GetMissingResultFactor() : 1) /
      (IsInformed() ? kToleratedDepthRatio : 1);
  // Unread lists would count as lists without matches.
  if (!state_.has_raised_k || query_.filter == nullptr ||
      scans_.CountLists() >= planner_.lists().size() || depth_ratio > kToleratedDepthRatio) {
    state_.checks = std::max(state_.checks, FindChecksOfScans(scanned, depth_ratio));
  }

  const bool lacks_results =
      !answer_.unproven_shards.empty() ||
      (state_.checks != Checks::kNone && !sample.unproven_shards.empty() &&
       sample.excluded_count > state_.spare_result_count + kFurtherResultCount / 2 &&
       state_.result_count < kMaxScanResultCount);
  bool lacks_measurements = state_.checks == Checks::kListsAndCodes && !state_.measures_scans &&
                            (routing_.has_distance_errors || query_.filter == nullptr);
  if ((state_.added_miss_rate > 0 && CanUsePreciseLists()) ||
      (NeedsPreciseLists(depth_ratio) && (!state_.measures_scans || CountPreciseLists() > 0))) {
    SwitchToPreciseLists(demand);
    lacks_measurements = true;
  } else if (is_short || lacks_results || has_new_probe_k) {
    if (lacks_measurements) GrowLists(kMinListGrowth, demand);
    if (!lacks_results && !has_new_probe_k) {
      GrowLists(kMinListGrowth * k / (answer_.ids.size() + 1), demand);
    }
  } else if (lacks_measurements) {
    // Only a filtered scan always reports the lists of its results.
    if (query_.filter == nullptr || !PlanForMisses(sample, demand)) {
      GrowLists(kMinListGrowth, demand);
    }
  } else {
    if (!PlanForMisses(sample, demand)) return PlanForLostMatches(demand);
    // Further lists often show a displacement, which would otherwise take a third batch.
    lacks_measurements = query_.filter != nullptr && !state_.measures_scans;
  }
  state_.measures_scans |= lacks_measurements;
  // Calibration has measured one scan with deferred shards. It averages the copies of a row better
  // than two scans do, which matters the more ids are removed.
  const bool needs_one_scan =
      (lacks_measurements || has_new_probe_k) &&
      (!planner_.ranking().deferred_tasks().empty() ||
       (routing_.has_distance_errors && (lacks_measurements || answer_.excluded_count > k)));
  if (lacks_results || needs_one_scan) scans_.Clear();
  const size_t spare_count = std::llround(2 * GetMissingResultFactor() * sample.excluded_count);
  state_.spare_result_count =
      std::max(state_.spare_result_count,
               std::min(spare_count, eligibility_->GetMaxRemovedCount()) + kFurtherResultCount);
  return true;
}

// Calibration says nothing about such a query, so it starts again with the lists of an outlier. The
// results of a written region are often a few dense ones at the end of the answer. The codes then
// misrank a far larger share of them than of all results, which is what a query can estimate.
bool QueryPlan::PlanForChangedRegion(ListDemand& demand) {
  if (state_.is_near_changed_region || answer_.ids.empty()) return false;
  const pb::ChangedRegion* region =
      FindCheckedRegion(routing_.probe_model->proto(), routing_.router->metric(), query_,
                        answer_.distances.back() + GetDistanceOffset());
  if (region == nullptr) return false;
  state_.is_near_changed_region = true;
  state_.checks = Checks::kListsAndCodes;
  state_.measures_scans = true;
  if (!region->is_removed() && CanUsePreciseLists()) {
    SwitchToPreciseLists(demand);
    return true;
  }
  GrowLists(kChangedRegionListGrowth, demand);
  scans_.Clear();
  return true;
}

// Plans the lists that calibration has measured for a request that excludes the removed ids. A
// query that checks enough relies on its estimate instead.
bool QueryPlan::PlanForRemovedIds(ListDemand& demand) {
  const size_t expected_count =
      std::min(answer_.written_count + state_.base_k - query_.k, answer_.scattered_hidden_count);
  const size_t removed_count =
      std::min<size_t>(eligibility_->GetMaxRemovedCount(),
                       std::llround(GetMissingResultFactor() * answer_.excluded_count));
  const size_t count = removed_count - std::min(removed_count, expected_count);
  double max_count =
      static_cast<double>(state_.planned_removed_count + state_.tolerated_removed_count);
  if (IsInformed()) max_count = kToleratedDepthRatio * max_count + 2 * std::sqrt(count);
  if (count > max_count || (state_.has_raised_k && count > state_.planned_removed_count)) {
    // The more of the results are removed, the more removed ids the unread lists probably hold.
    const size_t predicted_count = count +
                                   count * count / GetSampleSize(*routing_.promise, query_.k) +
                                   std::llround(std::sqrt(count));
    state_.planned_removed_count =
        std::min({predicted_count, std::max(2 * count, eligibility_->exclude_ids().size()),
                  eligibility_->GetMaxRemovedCount()});
  } else if (!state_.has_raised_k) {
    return false;
  }
  const Checks sufficient_checks =
      count <= query_.k / kResultsPerAppendedRemoval ? Checks::kLists : Checks::kListsAndCodes;
  if (state_.checks >= sufficient_checks && answer_.ids.size() == query_.k &&
      !state_.has_raised_k) {
    return false;
  }
  if (demand.uses_precise_lists) {
    const size_t list_count = std::max(demand.min_list_count, CountPreciseLists());
    return std::exchange(demand.min_list_count, list_count) < list_count;
  }
  demand.row_count = state_.base_k + state_.planned_removed_count;
  const size_t probe_k =
      routing_.probe_model->GetProbeK(state_.base_k, state_.planned_removed_count);
  return std::exchange(demand.probe_k, std::max(demand.probe_k, probe_k)) < probe_k;
}

bool QueryPlan::PlanForMisses(const MergedResult& sample, ListDemand& demand) {
  const pb::RecallPromise& promise = *routing_.promise;
  const double allowed_rate = GetAllowedMissRate(promise);
  // Updates may have removed the matches of the chosen lists. Written rows then fill the answer and
  // would hide that, so the lists are judged by their own results.
  MergedResult list_sample;
  const bool omits_written_rows = sample.written_count > 0 && planner_.UsesFilteredRanking() &&
                                  !planner_.is_exhaustive() &&
                                  planner_.filtered_ranking().LacksMatches(scans_.tasks());
  if (omits_written_rows) {
    const auto is_removed = [this](uint64_t id) { return eligibility_->RemovesId(id); };
    scans_.MergeResults(sample.ids.size(), IdPredicate(is_removed), duplicate_rule_, {},
                        list_sample);
    if (list_sample.ids.size() < query_.k && list_sample.unproven_shards.empty()) {
      GrowLists(kMinListGrowth * query_.k / (list_sample.ids.size() + 1), demand);
      return true;
    }
  }
  MissEstimateInputs inputs = {promise, scans_.tasks(), omits_written_rows ? list_sample : sample,
                               eligibility_->exclude_ids(), query_.k};
  // See ListPlanner::RaiseOutlierDemand.
  const bool doubles_lists = planner_.doubles_lists();
  if (doubles_lists) inputs.min_k = std::clamp<size_t>(promise.min_k(), 1, query_.k);
  double max_rate = allowed_rate;
  if (planner_.UsesFilteredRanking()) {
    inputs.unread_list_ratio = planner_.filtered_ranking().GetUnreadListRatio();
  }
  if (state_.checks == Checks::kNone) {
    if (query_.filter == nullptr) return false;
    // No sample covers all filters, so a clear shortfall overrules calibration.
    inputs.standard_error_count = 2;
    max_rate *= planner_.filtered_ranking().GetToleratedMissRatio(query_.k);
  } else if (IsInformed()) {
    inputs.standard_error_count = kInformedErrorCount;
    if (CanUsePreciseLists()) inputs.code_error_count = kInformedErrorCount;
  } else if (state_.scan_step_count == 1 &&
             FindChecksOfPlan(routing_, planner_, query_) == Checks::kNone) {
    // FindChecksOfScans has many false positives, and calibration has chosen these lists.
    inputs.standard_error_count = 1;
  }
  if (planner_.is_exhaustive()) inputs.unread_list_ratio = 0;
  inputs.checks_codes = state_.checks == Checks::kListsAndCodes;
  inputs.uses_precise_lists = demand.uses_precise_lists;
  inputs.added_miss_rate = state_.added_miss_rate;
  inputs.miss_factor = 1U << 2 * planner_.GetShortfallStrictness();
  if (inputs.checks_codes && CanUsePreciseLists() &&
      EndsAmongNearDuplicates(sample, query_.k, allowed_rate) &&
      FitsInPreciseBatch(routing_, query_, sample.ids.size(), scans_.CountLists())) {
    SwitchToPreciseLists(demand);
    return true;
  }
  const MissRates rates = EstimateMissRates(inputs);
  if (rates.GetTotal() <= max_rate) {
    const bool has_too_few_lists = state_.checks != Checks::kNone && !planner_.is_exhaustive() &&
                                   scans_.CountLists() < GetMinSampleSize(promise);
    if (has_too_few_lists) GrowLists(kMinListGrowth, demand);
    return has_too_few_lists;
  }

  state_.checks = std::max(state_.checks, Checks::kLists);
  // A small k has too few results to show that the codes suffice behind a displacement.
  const bool is_displaced = query_.k < kTailRuleMinK && state_.depth_ratio > kToleratedDepthRatio &&
                            rates.misranked_codes > kMinUnreadMissShare * allowed_rate;
  if ((is_displaced || rates.misranked_codes > kMaxCodeMissShare * allowed_rate) &&
      CanUsePreciseLists()) {
    SwitchToPreciseLists(demand);
    return true;
  }
  const double max_unread_rate =
      std::max(allowed_rate - rates.misranked_codes, kMinUnreadMissShare * allowed_rate);
  if (rates.unread_lists <= max_unread_rate) {
    inputs.min_k = query_.k;
    state_.miss_rates = EstimateMissRates(inputs);
    return false;
  }
  // The margins make a further batch rare.
  inputs.standard_error_count = -1;
  GrowLists(doubles_lists ? kMinListGrowth
                          : EstimateListGrowth(EstimateMissRates(inputs).unread_lists,
                                               max_unread_rate / kMissRateMargin),
            demand);
  return true;
}

// The budget of a filter is calibrated without updates. Those that remove matches push the results
// deeper, and they often remove the popular rows, which have the most copies.
bool QueryPlan::PlanForLostMatches(ListDemand& demand) {
  if (state_.checks != Checks::kNone || query_.filter == nullptr || planner_.is_exhaustive() ||
      state_.has_lists_for_lost_matches) {
    return false;
  }
  const double ratio = EstimateDepthBeforeUpdates(scans_.tasks(), answer_);
  if (ratio <= kToleratedUpdateDepthRatio) return false;
  state_.has_lists_for_lost_matches = true;
  demand.min_list_count =
      static_cast<size_t>(std::ceil(std::min(ratio * ratio, kMaxListGrowth) * scans_.CountLists()));
  return true;
}

void QueryPlan::GrowLists(double factor, ListDemand& demand) const {
  // The scans may have a few lists that the last ranking lacks, and those of deferred shards.
  const size_t planned_count = planner_.demand().min_list_count;
  const size_t count = planned_count > 0 ? std::max(planned_count, planner_.lists().size())
                                         : std::max<size_t>(scans_.CountLists(), 1);
  demand.min_list_count = std::llround(std::clamp(factor, kMinListGrowth, kMaxListGrowth) * count);
  if (state_.checks == Checks::kNone) return;
  demand.min_list_count = std::max(demand.min_list_count, GetMinSampleSize(*routing_.promise));
}

bool QueryPlan::NeedsPreciseLists(double depth_ratio) const {
  return CanUsePreciseLists() &&
         (planner_.GetShortfallStrictness() > 0 ||
          ChooseListTier(routing_, query_, depth_ratio) == ListTier::kPrecise);
}

size_t QueryPlan::CountPreciseLists() const {
  const ProbeModel& model = *routing_.probe_model;
  if (!model.proto().has_tier_limits()) return 0;
  size_t removed_count = state_.planned_removed_count;
  if (query_.filter != nullptr) {
    // The precise lists also hold the rows that the filter removes.
    const double row_share = std::max(query_.filter->EstimateRowShare(), 1 / kMaxListGrowth);
    removed_count += std::llround(kMinListGrowth * std::max(state_.depth_ratio, 1.0) *
                                  state_.base_k / row_share);
  }
  return planner_.ScalePreciseListCount(
      query_.fixed_precise_count > 0 ? query_.fixed_precise_count
                                     : model.CountPreciseLists(state_.base_k, removed_count));
}

void QueryPlan::SwitchToPreciseLists(ListDemand& demand) {
  size_t list_count = CountPreciseLists();
  if (list_count == 0 || query_.filter != nullptr || planner_.IsUnsampled() ||
      state_.is_near_changed_region) {
    const bool has_grown = state_.is_near_changed_region && state_.scan_step_count > 1;
    GrowLists(kMaxListGrowth / (has_grown ? kChangedRegionListGrowth : 1), demand);
    const size_t row_count = kPreciseRowsPerResult * (query_.k + state_.planned_removed_count);
    list_count = std::max({list_count, demand.min_list_count,
                           row_count / routing_.precise_codec->list_capacity(),
                           kMinPreciseSampleFactor * GetMinSampleSize(*routing_.promise)});
  }
  demand.min_list_count = list_count;
  // The next plan and its scans determine the checks of this tier.
  state_.checks = state_.is_near_changed_region ? Checks::kListsAndCodes : Checks::kNone;
  routing_.has_distance_errors = routing_.precise_codec->encoding() != kRawEncoding;
  demand.uses_precise_lists = true;
  scans_.Clear();
  routing_.distance_origin = routing_.precise_codec->GetDistanceOrigin();
  written_task_ = {.max_distance = -kInfinity};
}

float QueryPlan::GetDistanceOffset() const {
  if (routing_.distance_origin.empty()) return 0;
  return ComputeDistance(kInnerProduct, query_.vector, routing_.distance_origin);
}

void QueryPlan::FinishAnswer() {
  EnterStep(Step::kDone, {});
  if (routing_.distance_origin.empty()) return;
  const float offset = GetDistanceOffset();
  for (float& distance : answer_.distances) distance += offset;
  // Calibration takes a prefix of such an answer for the answer to a smaller k.
  if (!state_.has_fixed_lists) SortTiedIds(answer_.distances, answer_.ids);
}

}  // namespace flashvec
