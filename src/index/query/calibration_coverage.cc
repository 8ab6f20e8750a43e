#include "index/query/calibration_coverage.h"

#include <algorithm>

#include "index/query/displacement.h"
#include "index/query/list_tier.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

// Among more removed ids, the eligible results are probably copies of rows beyond a removed region.
constexpr size_t kMaxScatteredIdsPerResult = 4;

// A filter that removes more of the nearest rows lowers the shares of the nearest lists, which
// FilteredRanking::AvoidsNearestLists detects.
constexpr double kMaxUndetectedRowCount = 1000;
// The margin of value lists covers this many displaced results, and k / 2 more.
constexpr double kToleratedValueListDisplacement = 4;

// The most ids of earlier pages that calibration has excluded at `k`, or at the knot below it.
size_t CountCalibratedPageIds(const pb::ProbeModel& model, size_t k) {
  auto knot = std::ranges::upper_bound(model.knots(), k, {}, &pb::ProbeKnot::k);
  if (knot != model.knots().begin()) --knot;
  // The calibration for one previous answer also covers a few pages; see
  // journal/bugs/successive-pages.md.
  constexpr size_t kMinCoveredPageCount = 4;
  size_t count = knot->exclusions().empty() || k < knot->k() ? k : kMinCoveredPageCount * k;
  for (const pb::ExclusionPoint& point : knot->exclusions()) {
    if (point.excluded_count() > size_t{model.calibrated_page_count()} * knot->k()) break;
    count = std::max(count, point.excluded_count() * std::min<size_t>(k, knot->k()) / knot->k());
  }
  while (knot != model.knots().begin() && knot->precise_points().empty()) --knot;
  for (const pb::PrecisePoint& point : knot->precise_points()) {
    if (point.removed_count() > size_t{model.calibrated_page_count()} * knot->k()) break;
    count = std::max(count, point.removed_count() * std::min<size_t>(k, knot->k()) / knot->k());
  }
  return count;
}

}  // namespace

Checks FindChecksOfPlan(const RoutingData& routing, const ListPlanner& planner,
                        const QuerySpec& query) {
  const pb::ProbeModel& model = routing.probe_model->proto();
  const bool is_calibrated =
      planner.demand().uses_precise_lists
          ? model.has_tier_limits() && query.filter == nullptr
          : query.filter == nullptr || AreFilteredCodesCalibrated(model, query.k);
  if (planner.IsUnsampled() || !is_calibrated) return Checks::kListsAndCodes;
  if (query.filter == nullptr) return planner.doubles_lists() ? Checks::kLists : Checks::kNone;
  const FilteredRanking& ranking = planner.filtered_ranking();
  if (ranking.MayLeaveOnlyDistantRows() || HasCoarseCodes(model, *query.filter, query.k)) {
    return Checks::kListsAndCodes;
  }
  return ranking.IsBudgetReliable() ? Checks::kNone : Checks::kLists;
}

bool MayHideDisplacement(const ListPlanner& planner, const QuerySpec& query) {
  const FilteredRanking& ranking = planner.filtered_ranking();
  return planner.UsesFilteredRanking() && ranking.uses_value_lists() &&
         ranking.GetRowShare() * kMaxUndetectedRowCount >
             kToleratedValueListDisplacement + static_cast<double>(query.k) / 2;
}

double EstimateDepthRatio(const ScannedQuery& scanned) {
  const auto& [routing, query, planner, scans, answer, sample] = scanned;
  const size_t removed_count = answer.excluded_count - answer.GetReplacedCount();
  // An incomplete answer has no further results to compare with.
  const size_t max_ids_per_result = answer.ids.size() < query.k ? 1 : kMaxScatteredIdsPerResult;
  const double depth = sample.excluded_count > max_ids_per_result * sample.ids.size()
                           ? static_cast<double>(answer.ids.size() + removed_count)
                           : EstimateDepth({answer.ids.size(), removed_count},
                                           {sample.ids.size() - answer.ids.size(),
                                            sample.excluded_count - answer.excluded_count});
  const ListTier tier =
      planner.demand().uses_precise_lists ? ListTier::kPrecise : ListTier::kCompact;
  const double ratio =
      depth / static_cast<double>(query.k + GetCalibratedRemovedCount(routing, query, tier));
  // A filter does not get the lists of the calibrated exclusions.
  return query.filter == nullptr ? ratio : std::max(ratio, EstimateRelativeDepth(scans, answer));
}

bool MayBeDisplaced(const ScannedQuery& scanned) {
  const auto& [routing, query, planner, scans, answer, sample] = scanned;
  if (answer.ids.size() < query.k || planner.doubles_lists() ||
      static_cast<double>(query.k + answer.excluded_count) >
          kToleratedDepthRatio * static_cast<double>(query.k) ||
      FindChecksOfPlan(routing, planner, query) == Checks::kListsAndCodes) {
    return true;
  }
  return query.filter != nullptr && (MayHideDisplacement(planner, query) ||
                                     EstimateRelativeDepth(scans, answer) > kToleratedDepthRatio);
}

Checks FindChecksOfScans(const ScannedQuery& scanned, double depth_ratio) {
  const auto& [routing, query, planner, scans, answer, sample] = scanned;
  const size_t page_id_count =
      query.may_exclude_pages ? std::min(answer.excluded_count, query.exclude_ids.size()) : 0;
  if (depth_ratio > kToleratedDepthRatio ||
      page_id_count > CountCalibratedPageIds(routing.probe_model->proto(), query.k) ||
      (MayHideDisplacement(planner, query) && HasDenseFirstResults(sample.distances, query.k))) {
    return Checks::kListsAndCodes;
  }
  if (!planner.UsesFilteredRanking()) return Checks::kNone;
  if (const FilteredRanking& ranking = planner.filtered_ranking(); ranking.LacksMatches(scans)) {
    // A scan counts no rejected rows in lists without matches, so it may have missed a
    // displacement.
    return ranking.HasSeveralRanges() ? Checks::kListsAndCodes : Checks::kLists;
  }
  // Calibration measures filters without removed ids.
  const bool has_removed_ids = static_cast<double>(query.k + answer.excluded_count) >
                               kToleratedDepthRatio * static_cast<double>(query.k) +
                                   static_cast<double>(answer.GetReplacedCount());
  return has_removed_ids ? Checks::kLists : Checks::kNone;
}

}  // namespace flashvec
