// Chooses how a query's list count follows its predicted difficulty; see journal/probe-model.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "build/calibration/fit_query.h"

namespace flashvec {

// Maps a query's difficulty to the base-2 logarithm of its list count.
struct ProbePolicy {
  pb::ProbeLink link;
  double max_log_count = 0;
  // The mean list count, plus a charge for the largest.
  double cost = 0;

  double GetLogCount(double difficulty) const;
};

// At least `share` of queries must reach `recall_level`.
struct ShareRequirement {
  double recall_level = 0;
  double share = 0;
};

// A requirement must hold by this many standard errors of the difference between the calibration
// sample and a fresh sample of `fresh_query_count` queries. 0 means no margin.
struct Margin {
  double standard_error_count = 0;
  double fresh_query_count = 1e30;
};

// The mean and the shares must hold both for the distinct queries and for the weighted ones.
struct RecallRequirements {
  double mean_recall = 0;
  std::vector<ShareRequirement> shares;
  Margin mean_margin;
  Margin share_margin;
  // If set, the mean of each stratum is within about this many standard errors of `mean_recall`.
  // The strata are the clusters, each fifth by difficulty, and the hardest twentieth.
  std::optional<double> stratum_tolerance;
};

// Returns the cheapest policy that meets `requirements` on `queries`, whose difficulties were
// predicted without their own recalls, or nothing if no policy does.
std::optional<ProbePolicy> ChooseProbePolicy(std::span<const FitQuery> queries,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements);

// The same among the policies that give every query one count. `difficulties` only define strata.
std::optional<ProbePolicy> ChooseConstantPolicy(std::span<const FitQuery> queries,
                                                std::span<const double> difficulties,
                                                const RecallRequirements& requirements);

}  // namespace flashvec
