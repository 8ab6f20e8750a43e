#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// The number of k-means clusters of the sample queries, each of which must reach the target.
inline constexpr uint32_t kQueryClusterCount = 20;

// One sample query at one value of k.
struct FitQuery {
  const pb::RecallCurve* curve = nullptr;  // Not empty.
  double weight = 1;                       // The relative request rate.
  uint32_t cluster = 0;                    // Below kQueryClusterCount.
  std::span<const float> affinities;       // To the anchors of the model.
  // The same for all repeats of a frequent query.
  std::optional<uint32_t> repeat_id;
};

}  // namespace flashvec
