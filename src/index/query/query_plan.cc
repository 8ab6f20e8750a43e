#include "index/query/query_plan.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include <absl/log/check.h>

#include "index/attributes/code_filter.h"
#include "index/query/precision_check.h"
#include "index/query/query_anchors.h"

namespace flashvec {
namespace {

// One denied id among this many results lowers recall by less than the margin of calibration, and
// causes no additional reads.
constexpr size_t kResultsPerToleratedDenial = 50;

// For the list count of a query with SampleCoverage::kSparse, within the limit of the model.
constexpr size_t kSparseListFactor = 4;

// No other queries average out the misses of a frequent one under its filter. It reads the lists of
// twice its k, and of this multiple of GetMinSampleSize unless that is far above the range of k.
constexpr size_t kFrequentSampleFactor = 8;
constexpr size_t kMaxFrequentRangeFactor = 4;

// An easy query may skip at most twice the manifest's `home_skipped_share`.
constexpr double kMinSkipDifficulty = 0.5;

size_t DoubleResultCount(size_t count) {
  return count < kMaxScanResultCount ? std::min(2 * count, kMaxScanResultCount) : 2 * count;
}

// The denied ids that the shards' limits allow for among the k nearest: twice their expected
// number, plus slack for takedowns of similar items.
size_t EstimateDeniedResults(const QuerySpec& query, uint64_t vector_count) {
  const size_t k = query.k;
  const uint64_t expected_count = k * query.denied_count / std::max<uint64_t>(vector_count, 1);
  return std::min<uint64_t>(query.denied_count,
                            2 * std::min<uint64_t>(expected_count, k) + k / 50 + 8);
}

}  // namespace

void QueryPlan::Start(const RoutingData& routing, QuerySpec query) {
  Reset(routing, std::move(query));
  has_fixed_lists_ = query_.fixed_probe_k.has_value();
  const ProbeModel& model = *routing.probe_model;
  FindNearestGroups(*routing.router, query_.vector, nearest_groups_);
  duplicate_rule_ =
      UsesFormat2Rules(model.proto()) ? DuplicateRule::kSmallest : DuplicateRule::kMean;
  difficulty_ = model.PredictDifficulty(nearest_groups_);
  anchor_distance_ = ComputeAffinities(model.proto().anchors(), routing.router->metric(),
                                       query_.vector, affinities_);

  budget_.probe_k =
      query_.fixed_probe_k.value_or(model.GetProbeK(query_.k, budget_.excluded_count));
  may_be_outlier_ = !has_fixed_lists_;
  sample_coverage_.reset();
  budget_.result_count = std::max(budget_.result_count, model.GetMinResultCount(budget_.probe_k));
  if (query_.filter != nullptr) RaiseFilterBudget();

  SkipLimits& skip_limits = routing_.skip_limits;
  skip_limits.max_skipped_share *= model.GetSkipScale(budget_.probe_k);
  skip_limits.home_skipped_share *= model.GetSkipScale(budget_.probe_k);
  // More lists make up for the groups that an easy query skips, but not for those of a hard one.
  skip_limits.home_skipped_share /= std::max(difficulty_, kMinSkipDifficulty);

  auto [homes, region] = routing.shard_map->LocateQuery(query_.vector, nearest_groups_, query_.k);
  region_ = region;
  if (query_.is_shard_local) std::ranges::partition(homes, query_.is_shard_local);
  PlanScoring(homes);
  if (query_.filter != nullptr && query_.filter->IsUnsatisfiable()) PlanScans({});
}

void QueryPlan::StartWithLists(const RoutingData& routing, QuerySpec query,
                               std::span<const ScoredList> lists) {
  CHECK(!lists.empty());
  Reset(routing, std::move(query));
  has_fixed_lists_ = true;
  PlanScans(lists);
}

void QueryPlan::Advance() {
  CHECK(step_ != Step::kDone);
  if (step_ == Step::kScoreGroups) {
    if (uses_precise_lists_) return PlanPreciseScans();
    ranking_.MergeCandidates();
    ChooseStepAfterScoring();
  } else {
    MergeResults();
    ChooseStepAfterScan();
  }
}

void QueryPlan::Reset(const RoutingData& routing, QuerySpec query) {
  routing_ = routing;
  query_ = std::move(query);
  exclude_ids_.clear();
  exclude_ids_.insert(query_.exclude_ids.begin(), query_.exclude_ids.end());
  budget_ = {.excluded_count = exclude_ids_.size(),
             .result_count = query_.k + exclude_ids_.size() + (query_.own_id ? 1 : 0) +
                             EstimateDeniedResults(query_, routing.vector_count),
             .filter_budget = query_.fixed_filter_budget};
  answer_.ids.clear();
  answer_.distances.clear();
  ClearScans();
  repetition_check_ = {};
  needs_convergence_check_ = false;
  has_distant_filter_ = false;
  estimates_errors_ = false;
  is_unsampled_ = false;
  is_frequent_ = false;
  uses_precise_lists_ = false;
  code_miss_rate_ = 0;
  scanned_list_count_ = 0;
  scan_step_count_ = 0;
}

// The ConvergenceCheck needs this many results and lists.
void QueryPlan::RaiseFilterBudget() {
  const size_t sample_size = GetMinSampleSize(*routing_.promise);
  const size_t checked_count = std::max(
      sample_size, query_.k + (routing_.precise_codec != nullptr ? kMatchRateResultCount : 0));
  budget_.result_count += checked_count - query_.k;
  if (query_.filter->IsFragmented()) {
    budget_.probe_k = std::max(budget_.probe_k, sample_size);
    budget_.min_filtered_list_count = sample_size;
  }
  is_frequent_ =
      query_.fixed_filter_budget == 0 && IsFrequentQuery(routing_.probe_model->proto().anchors(),
                                                         routing_.router->metric(), query_.vector);
  if (is_frequent_) {
    const size_t min_probe_k =
        std::min(kFrequentSampleFactor * sample_size,
                 kMaxFrequentRangeFactor * routing_.probe_model->GetMaxKnotK());
    budget_.probe_k = std::max(2 * budget_.probe_k, min_probe_k);
  }
}

void QueryPlan::PlanScoring(const ShardList& homes) {
  if (uses_precise_lists_) {
    return StartRanking(homes, {.group_count = budget_.min_group_count,
                                .candidate_limit = budget_.min_list_count,
                                .value_group = routing_.precise_group});
  }
  const ProbeModel& model = *routing_.probe_model;
  const RankingOptions options = {
      .group_count = is_unsampled_
                         ? model.GetGroupCount(/*k=*/1, difficulty_) + budget_.min_list_count
                         : std::max(budget_.min_group_count,
                                    model.GetGroupCount(budget_.probe_k, difficulty_)),
      .min_primary_count = std::max(budget_.min_primary_count, query_.k + budget_.excluded_count),
      .candidate_limit =
          budget_.min_primary_count > 0
              ? std::numeric_limits<uint32_t>::max()
              : std::max(budget_.min_list_count, model.GetCandidateLimit(budget_.probe_k)),
      .may_defer_shards = model.proto().uses_score_threshold() && budget_.min_primary_count == 0 &&
                          budget_.min_list_count == 0 &&
                          (scan_step_count_ == 0 || HasManyDeniedResults())};
  if (query_.filter == nullptr) return StartRanking(homes, options);
  // The groups that a home lacks may have all eligible rows.
  routing_.skip_limits = {};
  filtered_ranking_.Start(routing_, {.filter = query_.filter,
                                     .probe_k = budget_.probe_k,
                                     .group_count = options.group_count,
                                     .budget = budget_.filter_budget,
                                     .min_list_count = budget_.min_filtered_list_count});
  StartRanking(homes, filtered_ranking_.GetOptions());
}

void QueryPlan::StartRanking(const ShardList& homes, const RankingOptions& options) {
  ranking_.Start(routing_, query_.vector, homes, options);
  EnterStep(Step::kScoreGroups, ranking_.tasks());
}

void QueryPlan::ChooseStepAfterScoring() {
  if (!sample_coverage_.has_value() && ApplySampleCoverage()) return PlanScoring(homes());
  if (query_.filter == nullptr) {
    if (RaiseProbeKOfOutlier()) return PlanScoring(homes());
    PlanScans(candidates().first(CountListsToScan()));
  } else {
    PlanFilteredStep(filtered_ranking_.AddRanking(ranking_, CountListsToScan()));
  }
}

void QueryPlan::PlanFilteredStep(bool are_lists_chosen) {
  if (!are_lists_chosen) return StartRanking(homes(), filtered_ranking_.GetOptions());
  if (scans_.tasks().empty() && !estimates_errors_ && NeedsFilterErrors()) {
    EnableFilterErrors();
  }
  convergence_check_.AddLists(filtered_ranking_);
  PlanScans(filtered_ranking_.GetLists(filtered_ranking_.budget()));
}

// Many lists are equidistant from such a query, so their scores hardly predict its neighbors.
bool QueryPlan::IsAtClusterCenter() const {
  const pb::ProbeModel& model = routing_.probe_model->proto();
  const double min_ratio = model.sample_bounds().min_center_distance_ratio();
  return min_ratio > 0 &&
         ComputeCenterDistanceRatio(model.anchors(), routing_.router->metric(), query_.vector,
                                    affinities_, anchor_distance_) < min_ratio;
}

bool QueryPlan::ApplySampleCoverage() {
  sample_coverage_ = IsAtClusterCenter()
                         ? SampleCoverage::kNone
                         : routing_.probe_model->GetSampleCoverage(anchor_distance_, candidates());
  // A filter has its own ConvergenceCheck.
  if (has_fixed_lists_ || query_.filter != nullptr) return false;
  if (sample_coverage_ == SampleCoverage::kDense) return false;
  if (sample_coverage_ == SampleCoverage::kSparse && !ReachesCandidateLimit()) {
    budget_.sparse_list_count =
        std::min(kSparseListFactor * CountListsToScan(), candidates().size());
    return false;
  }
  budget_.min_list_count = std::bit_ceil(CountListsToScan());
  budget_.result_count = std::max(
      budget_.result_count, DoubleResultCount(GetPrecisionSampleSize(std::max(
                                                  query_.k, GetMinCheckedK(*routing_.promise))) +
                                              exclude_ids_.size()));
  routing_.skip_limits = {};
  is_unsampled_ = true;
  needs_convergence_check_ = true;
  // The codes suffice within the outer bounds, and errors would cost an ordinary query its
  // deadline.
  estimates_errors_ = routing_.has_distance_errors && sample_coverage_ == SampleCoverage::kNone;
  return true;
}

// Tests every knot up to the probe k, so that a larger k never reads fewer lists.
bool QueryPlan::ReachesCandidateLimit() const {
  const ProbeModel& model = *routing_.probe_model;
  const size_t max_k = std::max<size_t>(budget_.probe_k, model.proto().knots(0).k());
  return std::ranges::any_of(model.proto().knots(), [&](const pb::ProbeKnot& knot) {
    return knot.k() <= max_k && model.CountLists(knot.k(), candidates(), affinities_) >=
                                    model.GetCandidateLimit(knot.k());
  });
}

bool QueryPlan::RaiseProbeKOfOutlier() {
  if (!std::exchange(may_be_outlier_, false) || is_unsampled_ || candidates().empty()) return false;
  const double factor =
      routing_.probe_model->GetOutlierFactor(budget_.probe_k, candidates()[0].score);
  budget_.probe_k = static_cast<size_t>(factor * static_cast<double>(budget_.probe_k));
  return factor > 1;
}

size_t QueryPlan::CountListsToScan() const {
  const ProbeModel& model = *routing_.probe_model;
  const std::span<const ScoredList> lists = candidates();
  const size_t model_limit = std::min(lists.size(), model.GetCandidateLimit(budget_.probe_k));
  size_t count = 0;
  for (size_t primary_count = 0;
       primary_count < budget_.min_primary_count && count < lists.size();) {
    primary_count += lists[count++].primary_count;
  }
  if (is_unsampled_) return std::max(count, std::min(budget_.min_list_count, lists.size()));
  count = std::max(count, std::min(budget_.discarded_list_count, lists.size()));
  return std::max(
      {count, std::min(std::max(budget_.min_list_count, budget_.sparse_list_count), lists.size()),
       model.CountLists(budget_.probe_k, lists.first(model_limit), affinities_)});
}

void QueryPlan::PlanPreciseScans() {
  size_t list_count = 0;
  for (const ShardTask& task : ranking_.tasks()) list_count += task.candidates.size();
  has_all_precise_lists_ =
      groups().size() < budget_.min_group_count && list_count < budget_.min_list_count;
  if (query_.filter != nullptr) ranking_.RemoveIneligibleLists();
  ranking_.MergeCandidates();
  PlanScans(candidates());
}

void QueryPlan::PlanScans(std::span<const ScoredList> lists) {
  const size_t finished_count = scans_.tasks().size();
  scans_.AddLists(lists, budget_.result_count);
  for (const ShardTask& task : ranking_.deferred_tasks()) {
    scans_.AddGroups(task, ranking_.GetThreshold(lists.size()), budget_.result_count);
  }
  EnterStep(Step::kScanLists, scans_.tasks().subspan(finished_count));
  if (pending_tasks_.empty()) CheckConvergence();
}

void QueryPlan::MergeResults() {
  ++scan_step_count_;
  for (const ShardTask* task : pending_tasks_) scanned_list_count_ += task->lists.size();
  MergeScans(query_.k, answer_);
}

void QueryPlan::MergeScans(size_t k, MergedResult& merged) {
  bool has_own_id = false;
  const auto is_excluded = [&](uint64_t id) {
    has_own_id |= id == query_.own_id;
    return id == query_.own_id || exclude_ids_.contains(id) ||
           (query_.denied_count > 0 && query_.is_denied(id));
  };
  const bool has_exclusions = query_.own_id || !exclude_ids_.empty() || query_.denied_count > 0;
  scans_.MergeResults(k, has_exclusions ? IdPredicate(is_excluded) : std::nullopt, duplicate_rule_,
                      merged);
  if (has_own_id) --merged.excluded_count;
}

void QueryPlan::ChooseStepAfterScan() {
  const size_t k = query_.k;
  const size_t needed_result_count = k + answer_.excluded_count;
  const bool needs_more_results = needed_result_count > budget_.result_count;
  if (!needs_more_results && !answer_.unproven_shards.empty()) return RaiseUnprovenLimits();

  const bool is_short = !uses_precise_lists_ && answer_.ids.size() < k && !HasScannedAllRows();
  const bool needs_more_lists =
      !uses_precise_lists_ && !repetition_check_.has_scans() &&
      answer_.excluded_count > budget_.excluded_count + k / kResultsPerToleratedDenial;
  if (has_fixed_lists_ || !(needs_more_results || is_short || needs_more_lists)) {
    return CheckConvergence();
  }
  if (answer_.excluded_count > budget_.excluded_count) {
    budget_.excluded_count = answer_.excluded_count;
    budget_.probe_k =
        std::max(budget_.probe_k, routing_.probe_model->GetProbeK(k, answer_.excluded_count));
  }
  if (needs_more_results) budget_.result_count = DoubleResultCount(needed_result_count);
  if (query_.filter != nullptr && is_short) {
    budget_.filter_budget =
        std::min<uint64_t>(uint64_t{4} * filtered_ranking_.budget(), kUnlimitedFilterBudget);
  }
  if (needs_more_results || is_short) DiscardScans();
  // Allows deferred shards again. The plan terminates, since `excluded_count` has grown.
  if (!is_short && needs_more_lists && HasManyDeniedResults()) budget_.min_primary_count = 0;
  PlanScoring(homes());
}

// The lists must then be chosen as for a request with that many exclusions, which calibration has
// measured with deferred shards. Those scan their lists again.
bool QueryPlan::HasManyDeniedResults() const {
  return budget_.excluded_count > exclude_ids_.size() + query_.k / 4;
}

bool QueryPlan::HasScannedAllRows() const {
  if (uses_precise_lists_) return has_all_precise_lists_;
  return query_.filter != nullptr ? filtered_ranking_.IsExhaustive(filtered_ranking_.budget())
                                  : scans_.primary_count() >= routing_.vector_count;
}

void QueryPlan::RaiseUnprovenLimits() {
  pending_tasks_.clear();
  for (const size_t index : answer_.unproven_shards) {
    ShardTask& task = scans_.tasks()[index];
    task.limit = std::max(budget_.result_count, DoubleResultCount(task.limit));
    pending_tasks_.push_back(&task);
  }
}

void QueryPlan::ClearScans() {
  scans_.Clear();
  convergence_check_.Clear();
}

// The next scans hold `result_count` primaries. They cannot be short unless that count is too low,
// which at least doubles it, so the plan terminates.
void QueryPlan::DiscardScans() {
  if (query_.filter == nullptr) budget_.discarded_list_count = scans_.CountLists();
  ClearScans();
  budget_.min_primary_count = budget_.result_count;
  routing_.skip_limits = {};
}

void QueryPlan::EnterStep(Step step, std::span<ShardTask> tasks) {
  step_ = step;
  pending_tasks_.clear();
  for (ShardTask& task : tasks) {
    task.filter = query_.filter;
    task.estimates_errors = estimates_errors_;
    pending_tasks_.push_back(&task);
  }
}

void QueryPlan::FinishAnswer() {
  step_ = Step::kDone;
  if (routing_.distance_origin.empty()) return;
  const float offset = ComputeDistance(kInnerProduct, query_.vector, routing_.distance_origin);
  for (float& distance : answer_.distances) distance += offset;
  // Calibration takes a prefix of such an answer for the answer to a smaller k.
  if (has_fixed_lists_) return;
  // Rounding makes some distinct distances equal.
  const std::span<const float> distances = answer_.distances;
  for (size_t begin = 0, end = 0; begin < distances.size(); begin = end) {
    for (++end; end < distances.size() && distances[end] == distances[begin];) ++end;
    std::ranges::sort(std::span(answer_.ids).subspan(begin, end - begin));
  }
}

}  // namespace flashvec
