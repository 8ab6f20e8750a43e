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

void AddPreciseTier(pb::CalibrationState& state) {
  pb::ProbeModel& model = *state.mutable_model();
  model.mutable_tier_limits();
  model.clear_filter_knots();
  for (pb::ProbeKnot& knot : *model.mutable_knots()) knot.clear_exclusions();
  state.clear_gate_retry_count();
}

}  // namespace flashvec
