#include "build/calibration/tier_limits.h"

#include <algorithm>
#include <utility>

#include "index/codec_selection/codec_selection.h"

namespace flashvec {

bool MayLeaveCompactTier(const pb::CalibrationState& state, uint32_t k) {
  const pb::RecallPromise& promise = state.report().promise();
  return state.model().has_tier_limits() && k < state.model().knots().rbegin()->k() &&
         k < GetMinSizedK(promise.min_k(), promise.max_k());
}

void MoveToPreciseTier(uint32_t k, pb::ProbeModel& model) {
  auto& knots = *model.mutable_knots();
  const auto upper = std::ranges::upper_bound(knots, k, {}, &pb::ProbeKnot::k);
  model.mutable_tier_limits()->set_min_compact_k(upper->k());
  for (pb::ProbeKnot& knot : std::ranges::subrange(knots.begin(), upper)) {
    pb::ProbeKnot copy = *upper;
    copy.set_k(knot.k());
    copy.clear_exclusions();
    *copy.mutable_precise_points() = knot.precise_points();
    knot = std::move(copy);
  }
}

}  // namespace flashvec
