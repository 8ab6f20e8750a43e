// Learns a query's difficulty: the base-2 logarithm of the lists that it needs to reach a recall.
#pragma once

#include <span>
#include <vector>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

struct DifficultyRegression {
  pb::ProbeRegression regression;
  // For each curve, the prediction of a regression that was fitted without it. A margin that is
  // calibrated on these holds for new queries.
  std::vector<double> held_out_predictions;
};

// Ridge regression on the features of at least two `curves`, none of which is empty.
DifficultyRegression FitDifficultyRegression(std::span<const pb::RecallCurve* const> curves,
                                             double recall_level);

// Returns ProbeModel::difficulty: the same regression on the `group_features` of pilot curves,
// shifted so that its mean prediction is 0.
pb::ProbeRegression FitGroupDifficultyRegression(std::span<const pb::RecallCurve* const> curves,
                                                 double recall_level);

}  // namespace flashvec
