// Learns a query's difficulty: the base-2 logarithm of the lists that it needs to reach a recall.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "build/calibration/fit_query.h"

namespace flashvec {

struct DifficultyRegression {
  pb::ProbeRegression regression;
  // For each query, the prediction of a regression that was fitted without it. A margin that is
  // calibrated on these holds for new queries.
  std::vector<double> held_out_predictions;
};

// Fits the list count at which a query's expected recall, given its features and affinities, is
// `recall_level`. The deviations from that level are then uncorrelated with every feature, so no
// group of queries that the features can describe compensates for another. There are at least two
// `queries`. With `tail_level`, the risk of a recall near or below it raises the count.
DifficultyRegression FitDifficultyRegression(std::span<const FitQuery> queries, double recall_level,
                                             std::optional<double> tail_level = std::nullopt);

// Returns ProbeModel::difficulty: a ridge regression from the `group_features` of pilot curves to
// each query's own difficulty, shifted so that its mean prediction is 0.
pb::ProbeRegression FitGroupDifficultyRegression(std::span<const FitQuery> queries,
                                                 double recall_level);

}  // namespace flashvec
