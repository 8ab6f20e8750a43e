// The part of QueryPlan that decides whether a complete answer is final.

#include <algorithm>
#include <bit>
#include <optional>

#include "index/query/precision_check.h"
#include "index/query/query_plan.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

// Beyond this, even evenly scattered denials make a query check its lists.
constexpr size_t kMaxExcludedPerResult = 4;

// A query reads the precise lists if its codes cause more than this share of the promise's miss
// rate.
constexpr double kMaxCodeMissShare = 0.6;

// A filter that is independent of the distances rarely has this displacement by chance. The margin
// of calibration covers one more for every kResultsPerDisplacedRow results.
constexpr size_t kMaxRandomDisplacement = 12;
constexpr size_t kResultsPerDisplacedRow = 2;

// A filter that removes more of the nearest rows lowers the shares of the nearest lists, which
// FilteredRanking::AvoidsNearestLists detects.
constexpr double kMaxUndetectedRowCount = 1000;
// The margin of value lists covers this displacement.
constexpr size_t kToleratedValueListDisplacement = 4;

// The most ids of earlier pages that calibration has excluded at `k`, or at the knot below it.
size_t CountCalibratedPageIds(const pb::ProbeModel& model, size_t k) {
  auto knot = std::ranges::upper_bound(model.knots(), k, {}, &pb::ProbeKnot::k);
  if (knot != model.knots().begin()) --knot;
  // The calibration for one previous answer also covers a few pages; see
  // journal/bug-successive-pages.md.
  constexpr size_t kMinCoveredPageCount = 4;
  size_t count = knot->exclusions().empty() || k < knot->k() ? k : kMinCoveredPageCount * k;
  for (const pb::ExclusionPoint& point : knot->exclusions()) {
    if (point.excluded_count() > size_t{model.calibrated_page_count()} * knot->k()) break;
    count = std::max(count, point.excluded_count() * std::min<size_t>(k, knot->k()) / knot->k());
  }
  return count;
}

bool ExpectsDistantResults(const QuerySpec& query, const FilteredRanking& ranking,
                           std::optional<SampleCoverage> coverage) {
  // Value lists lack the rejected rows, so their scans cannot measure a displacement.
  if (query.k < kTailRuleMinK && ranking.uses_value_lists() && ranking.AvoidsNearestLists()) {
    return true;
  }
  return coverage == SampleCoverage::kNone || ranking.MayLeaveOnlyDistantRows();
}

// Whether the query reads value lists, and so few removed rows would lower its recall that only the
// distances of its results can show them.
bool MayHaveUndetectedDisplacement(const QuerySpec& query, const FilteredRanking& ranking) {
  const size_t limit = kToleratedValueListDisplacement + query.k / kResultsPerDisplacedRow;
  return query.filter != nullptr && ranking.uses_value_lists() &&
         ranking.GetRowShare() * kMaxUndetectedRowCount > static_cast<double>(limit);
}

// Includes the excluded and denied ids, which have their own check.
bool HasDenseResults(ScanSet& scans, size_t k, size_t result_count) {
  MergedResult sample;
  scans.MergeResults(std::min(result_count, GetPrecisionSampleSize(k) + kMatchRateResultCount),
                     std::nullopt, DuplicateRule::kMean, sample);
  return HasDenseFirstResults(sample.distances, k);
}

}  // namespace

void QueryPlan::CheckConvergence() {
  if (uses_precise_lists_) {
    if (answer_.ids.size() >= query_.k || HasScannedAllRows()) return CheckUncalibratedAnswer();
    DoubleListBudget();
    return PlanScoring(homes());
  }
  if (has_fixed_lists_ || scans_.tasks().empty()) return FinishAnswer();
  size_t list_count = ChooseFilteredListCount();
  // Calibration covers neither case.
  if (query_.filter != nullptr) {
    needs_convergence_check_ |= sample_coverage_ == SampleCoverage::kNone || IsDisplacedByFilter();
  }
  has_distant_filter_ |=
      LacksFilterErrors() ||
      (estimates_errors_ && MayHaveUndetectedDisplacement(query_, filtered_ranking_) &&
       HasDenseResults(scans_, query_.k, budget_.result_count));
  if (has_distant_filter_ && !estimates_errors_) {
    list_count = std::max(list_count, scans_.CountLists());
    EnableFilterErrors();
    scans_.Clear();
    convergence_check_.ClearLists();
  }
  if (list_count == 0) return CheckUncalibratedAnswer();
  budget_.min_filtered_list_count = list_count;
  PlanFilteredStep(filtered_ranking_.RaiseListCount(list_count));
}

bool QueryPlan::NeedsFilterErrors() const {
  return routing_.has_distance_errors &&
         (ExpectsDistantResults(query_, filtered_ranking_, sample_coverage_) ||
          MayHaveUndetectedDisplacement(query_, filtered_ranking_));
}

bool QueryPlan::LacksFilterErrors() const {
  return query_.filter != nullptr && routing_.has_distance_errors && !has_distant_filter_ &&
         filtered_ranking_.HasSeveralRanges() &&
         convergence_check_.HasDistantResults(scans_.tasks(), filtered_ranking_.GetRowShare());
}

void QueryPlan::EnableFilterErrors() {
  has_distant_filter_ |= ExpectsDistantResults(query_, filtered_ranking_, sample_coverage_);
  estimates_errors_ = true;
  budget_.result_count += GetPrecisionSampleSize(query_.k) - query_.k;
}

bool QueryPlan::IsDisplacedByFilter() const {
  const size_t limit = kMaxRandomDisplacement + query_.k / kResultsPerDisplacedRow;
  // The scan with the most results of the answer.
  std::span<const uint32_t> rejected_counts;
  size_t result_count = 0;
  for (const ShardTask& scan : scans_.tasks()) {
    if (scan.statistics.displacement > static_cast<float>(limit)) return true;
    if (answer_.ids.empty()) continue;
    const size_t count = std::ranges::count_if(scan.result.distances, [&](float distance) {
      return distance <= answer_.distances.back();
    });
    if (count <= result_count) continue;
    rejected_counts = scan.statistics.rejected_counts;
    result_count = count;
  }
  // Such a query checks the errors of its codes instead.
  if (has_distant_filter_) return false;
  // Results at the last distance are interchangeable.
  return IsDisplacedByRejectedRows(rejected_counts,
                                   std::min(result_count, query_.k + answer_.excluded_count));
}

size_t QueryPlan::ChooseFilteredListCount() {
  if (query_.filter == nullptr || repetition_check_.has_scans() || HasScannedAllRows()) return 0;
  const size_t sample_size = GetMinSampleSize(*routing_.promise);
  MergedResult sample;
  if (query_.k < sample_size) MergeScans(sample_size, sample);
  const bool has_dense_results = MayHaveUndetectedDisplacement(query_, filtered_ranking_) &&
                                 HasDenseResults(scans_, query_.k, budget_.result_count);
  return convergence_check_.ChooseListCount(
      {.promise = *routing_.promise,
       .ranking = filtered_ranking_,
       .scans = scans_.tasks(),
       .nearest = query_.k < sample_size ? sample : answer_,
       .k = query_.k,
       .exclude_ids = exclude_ids_,
       .is_outside_sample =
           has_dense_results || is_frequent_ || sample_coverage_ != SampleCoverage::kDense});
}

void QueryPlan::CheckUncalibratedAnswer() {
  const pb::RecallPromise& promise = *routing_.promise;
  const size_t k = query_.k;
  needs_convergence_check_ |= ExceedsCalibratedPages();
  // Only precise lists can correct the misses behind a few denied rows.
  std::optional<double> denied_share;
  if (routing_.precise_codec != nullptr) {
    denied_share =
        static_cast<double>(query_.denied_count) / static_cast<double>(routing_.vector_count);
  }
  // Further results can only lower the displacement, so most queries need no second merge.
  const bool may_be_displaced =
      IsDisplacedBeyondCalibration(promise, k, exclude_ids_.size(), answer_, answer_, denied_share);
  // A short answer has every eligible row.
  if (answer_.ids.size() < k ||
      !(needs_convergence_check_ || has_distant_filter_ || may_be_displaced)) {
    return FinishAnswer();
  }
  MergedResult sample;
  MergeScans(GetPrecisionSampleSize(k), sample);
  const bool is_displaced =
      IsDisplacedBeyondCalibration(promise, k, exclude_ids_.size(), answer_, sample, denied_share);
  // The few eligible entries of a denied region's lists are copies of distant rows.
  needs_convergence_check_ |=
      may_be_displaced && sample.excluded_count > kMaxExcludedPerResult * sample.ids.size();
  const size_t sample_depth = GetPrecisionSampleSize(k) + sample.excluded_count;
  const bool is_sample_truncated = sample.ids.size() < GetPrecisionSampleSize(k) &&
                                   sample_depth > budget_.result_count &&
                                   budget_.result_count < kMaxScanResultCount;
  if (estimates_errors_) MergeScans(budget_.result_count, sample);
  code_miss_rate_ = EstimateCodeMissRate(sample, k);
  const double max_code_miss_rate =
      is_unsampled_ ? EstimateMaxCodeMissRate(sample, promise.min_k(), k) : code_miss_rate_;
  if (routing_.precise_codec != nullptr && !uses_precise_lists_ &&
      max_code_miss_rate > kMaxCodeMissShare * GetMissRate(promise)) {
    return SwitchToPreciseLists();
  }
  // The ConvergenceCheck of a filter leaves about half of the miss rate to the codes.
  needs_convergence_check_ |= is_displaced || code_miss_rate_ > GetMissRate(promise) / 2;
  if (needs_convergence_check_) {
    const auto min_k = is_unsampled_ ? std::optional(GetMinCheckedK(promise)) : std::nullopt;
    // The rows that earlier pages missed count among the k results alone.
    const size_t checked_k = exclude_ids_.empty() ? std::max(k, min_k.value_or(0)) : k;
    MergeScans(std::max(checked_k, GetMinSampleSize(promise)), sample);
    const bool has_converged = repetition_check_.AddScans({.promise = promise,
                                                           .scans = scans_.tasks(),
                                                           .nearest = sample,
                                                           .k = checked_k,
                                                           .min_k = min_k,
                                                           .probe_k = budget_.probe_k,
                                                           .exclude_ids = exclude_ids_,
                                                           .code_miss_rate = max_code_miss_rate});
    const bool lacks_errors = routing_.has_distance_errors && !estimates_errors_ &&
                              (!is_unsampled_ || is_displaced || ExceedsCalibratedPages());
    const bool needs_more_lists = !has_converged && !HasScannedAllRows();
    if (lacks_errors || is_sample_truncated ||
        (needs_more_lists && !is_unsampled_ && !uses_precise_lists_)) {
      return RepeatWithTwiceTheLists(2 * std::max(sample_depth, GetMinSampleSize(promise)));
    }
    if (needs_more_lists) {
      DoubleListBudget();
      return PlanScoring(homes());
    }
  }
  FinishAnswer();
}

bool QueryPlan::ExceedsCalibratedPages() const {
  const size_t count = std::min(answer_.excluded_count, exclude_ids_.size());
  return query_.may_exclude_pages && count > query_.k &&
         count > CountCalibratedPageIds(routing_.probe_model->proto(), query_.k);
}

// One scan of all lists is more precise than a further one, whose cutoff would keep only the
// underestimated copies of rows that the earlier scans have rejected.
void QueryPlan::RepeatWithTwiceTheLists(size_t min_result_count) {
  DoubleListBudget();
  budget_.result_count =
      std::max(budget_.result_count, std::min(min_result_count, kMaxScanResultCount));
  DiscardScans();
  // The lists had enough ids already, and a primary count would lift the candidate limit.
  budget_.min_primary_count = 0;
  estimates_errors_ = routing_.has_distance_errors;
  if (query_.filter == nullptr || uses_precise_lists_) return PlanScoring(homes());
  PlanFilteredStep(filtered_ranking_.RaiseListCount(budget_.min_filtered_list_count));
}

void QueryPlan::DoubleListBudget() {
  const size_t list_count = scans_.CountLists();
  if (query_.filter != nullptr && !uses_precise_lists_) {
    budget_.min_filtered_list_count = 2 * list_count;
    return;
  }
  // Earlier scans may have added a few lists that the last ranking lacks.
  budget_.min_list_count =
      is_unsampled_ || uses_precise_lists_
          ? std::bit_ceil(3 * std::max(list_count, budget_.min_list_count) / 2 + 1)
          : 2 * list_count;
  budget_.min_group_count = 2 * groups().size();
}

// Starts with about as many lists as the scans have, in twice as many partitions.
void QueryPlan::SwitchToPreciseLists() {
  absl::flat_hash_set<uint32_t> partitions;
  for (const ShardTask& task : scans_.tasks()) {
    for (const ListId list : task.lists) partitions.insert(list.partition);
  }
  budget_.min_group_count = 2 * partitions.size();
  budget_.min_list_count =
      std::bit_ceil(std::max(2 * scans_.CountLists() / 3, GetMinSampleSize(*routing_.promise)));
  DiscardScans();
  answer_ = {};
  repetition_check_ = {};
  uses_precise_lists_ = true;
  needs_convergence_check_ = true;
  code_miss_rate_ = 0;
  routing_.distance_origin = routing_.precise_codec->GetDistanceOrigin();
  routing_.has_distance_errors = routing_.precise_codec->encoding() != kRawEncoding;
  estimates_errors_ = routing_.has_distance_errors;
  PlanScoring(homes());
}

}  // namespace flashvec
