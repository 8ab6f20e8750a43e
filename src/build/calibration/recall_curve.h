// Measures how the recall of one query grows with the number of lists that it reads.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Below this k, the recall of one query is too coarse to show whether more lists would help.
inline constexpr uint32_t kMinSmoothK = 100;

// The routing budgets that the pilot compares. The last is its reference.
inline constexpr std::array<uint32_t, 10> kPilotGroupCounts = {8,   16,  32,  64,  96,
                                                               144, 216, 324, 512, 1024};

// The factor for the group counts and for the limits of the list counts; see
// CalibrationState.has_extended_curves.
inline constexpr uint32_t kCurveExtensionFactor = 8;

// The strength that the pilot compares with none.
inline constexpr float kRedundancyPenalty = 0.5F;

// No query reads more lists than this, whatever the target.
inline size_t GetListLimit(size_t k) { return 4096 + k; }

std::vector<uint32_t> ListKnotKs(const pb::ProbeModel& model);

// Appends to `sample` one curve for each knot of `model`, of which only k and the feature list
// count are set. A curve extends until recall is well above the target or has stopped growing.
absl::Status MeasurePilotCurves(const pb::RecallPromise& promise, const ProbeModel& model,
                                QueryEvaluator& evaluator, pb::QuerySample& sample);

// The number of candidates that the features of MeasureFitCurve describe. It is about the largest
// list count: fewer predict less well, and more would have to be selected and sent for every query.
uint32_t GetFinalFeatureListCount(const pb::ProbeKnot& pilot_knot);

// Measures around the list count of the pilot's `model`, with that model's routing budget, far
// enough in both directions for the fit to choose another count. `measured_k` is the result of
// ChooseMeasuredKs for `knot`.
absl::StatusOr<pb::RecallCurve> MeasureFitCurve(const pb::RecallPromise& promise,
                                                const ProbeModel& model, const pb::ProbeKnot& knot,
                                                uint32_t measured_k, bool is_extended,
                                                QueryEvaluator& evaluator);

}  // namespace flashvec
