#include "build/stages/calibration_validation.h"

#include <algorithm>
#include <climits>

#include "build/calibration/calibration.h"
#include "build/calibration/recall_curve.h"
#include "build/task/message_validation.h"
#include "index/query/probe_model.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

bool HasFieldsOfRound(const pb::RecallCurve& curve, pb::CalibrationRound round) {
  if (curve.recalls().empty() || round == pb::CALIBRATION_ROUND_EXCLUSIONS ||
      round == pb::CALIBRATION_ROUND_GATE) {
    return true;
  }
  return !curve.features().empty() &&
         (round != pb::CALIBRATION_ROUND_PILOT ||
          (curve.routing_losses_size() == std::ssize(kPilotGroupCounts) &&
           curve.routing_bytes_size() == std::ssize(kPilotGroupCounts)));
}

}  // namespace

absl::Status ValidateCalibrationState(const pb::CalibrationState& state,
                                      const pb::BuildLayout& layout) {
  const pb::RecallPromise& promise = state.report().promise();
  RETURN_IF_ERROR(RequireConsistentMessage(
      state, pb::CalibrationRound_IsValid(state.round()) && ValidateRecallPromise(promise).ok() &&
                 state.total_query_count() == layout.query_count() &&
                 state.vector_count() == layout.vector_count() &&
                 ProbeModel::FromProto(state.model()).ok() &&
                 state.model().knots().rbegin()->k() <= kMaxK));
  if (state.round() == pb::CALIBRATION_ROUND_DONE) return absl::OkStatus();
  const QueryRange queries =
      GetRoundQueries(promise, state.round(), layout.query_count(), layout.vector_count());
  return RequireConsistentMessage(
      state, state.first_query() == queries.begin && state.query_count() == queries.size());
}

absl::Status ValidateRoundSamples(const pb::CalibrationState& state,
                                  std::span<const pb::CalibrationSamples> blocks) {
  int min_count = INT_MAX;
  int max_count = 1;
  for (const pb::CalibrationSamples& block : blocks) {
    for (const pb::QuerySample& sample : block.queries()) {
      for (const pb::RecallCurve& curve : sample.curves()) {
        RETURN_IF_ERROR(RequireConsistentMessage(curve, HasFieldsOfRound(curve, state.round())));
      }
      for (const pb::FilterCurve& filter : sample.filter_curves()) {
        RETURN_IF_ERROR(
            RequireConsistentMessage(filter, HasFieldsOfRound(filter.curve(), state.round())));
      }
      min_count = std::min(min_count, sample.curves_size());
      max_count = std::max(max_count, sample.curves_size());
    }
  }
  if (state.round() == pb::CALIBRATION_ROUND_FILTERS) return absl::OkStatus();
  const int required_count =
      state.round() == pb::CALIBRATION_ROUND_EXCLUSIONS ? max_count : state.model().knots_size();
  return RequireConsistentMessage(pb::QuerySample(), min_count >= required_count);
}

}  // namespace flashvec
