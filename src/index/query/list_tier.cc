#include "index/query/list_tier.h"

#include <algorithm>

#include "index/recall_promise.h"

namespace flashvec {
namespace {

// The misses of the codes grow with the depth. Up to this ratio, a query first checks whether they
// still suffice, which takes a batch.
constexpr double kMaxCheckedDepthRatio = 6;
// With a calibrated count of precise lists, it skips that batch beyond the margin of calibration.
constexpr double kMaxCalibratedDepthRatio = 1.02;

}  // namespace

size_t GetCalibratedRemovedCount(const RoutingData& routing, const QuerySpec& query,
                                 ListTier tier) {
  const pb::RecallPromise& promise = *routing.promise;
  const pb::ProbeModel& model = routing.probe_model->proto();
  if (!model.has_tier_limits()) {
    // Below the range of k, a request is valid only if the gate has measured its exclusions.
    const size_t limit = query.k < promise.min_k() ? query.exclude_ids.size() : SIZE_MAX;
    return std::max<size_t>(
        1, std::min<size_t>({limit, promise.max_excluded_ids(), kMaxCalibratedExcludeIdCount}));
  }
  if (tier == ListTier::kPrecise) {
    const auto& points = model.knots(0).precise_points();
    return points.empty() ? 0 : points.rbegin()->removed_count();
  }
  const auto get_count = [&](const pb::ProbeKnot& knot) -> size_t {
    if (knot.exclusions().empty()) return 0;
    return std::min(query.k, knot.exclusions().rbegin()->excluded_count() * query.k / knot.k());
  };
  const auto& knots = model.knots();
  const auto upper =
      std::ranges::lower_bound(knots.begin(), knots.end() - 1, query.k, {}, &pb::ProbeKnot::k);
  const auto lower = upper == knots.begin() || upper->k() <= query.k ? upper : upper - 1;
  return std::min(get_count(*lower), get_count(*upper));
}

ListTier ChooseListTier(const RoutingData& routing, const QuerySpec& query, double depth_ratio) {
  if (routing.precise_codec == nullptr) return ListTier::kCompact;
  const pb::ProbeModel& model = routing.probe_model->proto();
  if (query.filter == nullptr && query.k <= model.max_unproven_k()) return ListTier::kPrecise;
  const bool is_precise =
      model.has_tier_limits() && query.filter == nullptr
          ? query.k < model.tier_limits().min_compact_k() || depth_ratio > kMaxCalibratedDepthRatio
          : depth_ratio > kMaxCheckedDepthRatio;
  return is_precise ? ListTier::kPrecise : ListTier::kCompact;
}

bool AreFilteredCodesCalibrated(const pb::ProbeModel& model, size_t k) {
  return k > model.max_unproven_k() &&
         k >= std::max(model.tier_limits().min_compact_k(), model.tier_limits().min_filtered_k());
}

}  // namespace flashvec
