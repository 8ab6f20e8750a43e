// Chooses how a query's list count follows its predicted difficulty; see journal/probe-model.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// In base-2 logarithms, a query of difficulty d reads
//
//   min(max_log_count, max(mean_offset + mean_slope * d, floor_offset + d, kMinLogCount))
//
// lists. The first term reaches the mean recall cheaply: its slope is below 1 because a list adds
// more recall to an easy query than to a hard one. The second keeps hard queries above the levels
// that individual queries must reach.
struct ProbePolicy {
  // With fewer lists, recall moves in steps too large to interpolate between values of k, and the
  // saving is negligible.
  static constexpr double kMinLogCount = 3;

  double mean_slope = 0;
  double mean_offset = 0;
  std::optional<double> floor_offset;
  double max_log_count = 0;

  double GetLogCount(double difficulty) const;
};

// At least `share` of queries must reach `recall_level`.
struct ShareRequirement {
  double recall_level = 0;
  double share = 0;
};

struct RecallRequirements {
  double mean_recall = 0;
  std::vector<ShareRequirement> shares;
  // Each requirement must hold by this many standard errors of the difference between the
  // calibration sample and a fresh sample of `fresh_query_count` queries. 0 means no margin.
  double standard_error_count = 0;
  double fresh_query_count = 1e30;
};

// Returns the cheapest policy that meets `requirements` on `curves`, whose difficulties were
// predicted without their own recalls, or nothing if no policy does.
std::optional<ProbePolicy> ChooseProbePolicy(std::span<const pb::RecallCurve* const> curves,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements);

}  // namespace flashvec
