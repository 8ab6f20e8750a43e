// Chooses how many groups a query scores; see journal/centroid-routing.md.
#pragma once

#include <cstdint>
#include <span>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

struct PilotQuery {
  const pb::RecallCurve* curve = nullptr;
  double list_count = 0;  // Predicted to reach the target.
  double difficulty = 1;  // The result of ProbeModel::PredictDifficulty.
};

// Returns the count for a query of difficulty 1 that minimizes the cost of the groups plus that of
// the lists that make up for the recall they lose. Routing then scans at most 1 MB per query on
// average, and proportionally more above k = 3,000, unless that loses more than a sixteenth of the
// miss rate that `target` allows. There are at least two `queries`.
uint32_t ChooseGroupCount(double target, uint32_t k, std::span<const PilotQuery> queries);

}  // namespace flashvec
