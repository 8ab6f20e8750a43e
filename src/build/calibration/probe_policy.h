// Chooses how a query's list count follows its predicted difficulty; see journal/policy-search.md.
#pragma once

#include <optional>
#include <span>

#include "build/calibration/fit_query.h"
#include "build/calibration/recall_requirements.h"

namespace flashvec {

// Maps a query's difficulty to the base-2 logarithm of its list count.
struct ProbePolicy {
  pb::ProbeLink link;
  // The mean list count, plus a charge for the largest.
  double cost = 0;

  double GetMaxLogCount() const;
  double GetLogCount(double difficulty) const;
};

// Returns a cheap policy that meets `requirements` on `queries`, whose difficulties were
// predicted without their own recalls, or nothing if no policy does.
std::optional<ProbePolicy> ChooseProbePolicy(std::span<const FitQuery> queries,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements);

// The same among the policies that give every query one count. `difficulties`, which are not
// negative, only define strata. All curves start at the same count.
std::optional<ProbePolicy> ChooseConstantPolicy(std::span<const FitQuery> queries,
                                                std::span<const double> difficulties,
                                                const RecallRequirements& requirements);

}  // namespace flashvec
