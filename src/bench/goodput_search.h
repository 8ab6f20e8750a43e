#pragma once

#include <chrono>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "util/clock.h"

namespace flashvec {

struct GoodputSearchOptions {
  // An upper bound of the goodput, such as the closed-loop rate.
  double saturation_qps = 0;
  // The result must hold the service level for this long.
  Duration duration = std::chrono::seconds(60);
  // The length of the trials that narrow the range first.
  Duration trial_duration = std::chrono::seconds(6);
};

// Returns the highest rate for which `run_trial(rate, options.duration)` returned true, which is
// its last call, or 0 if no rate from 2% of saturation passes. Bisects with short trials to within
// 3% of saturation, and then lowers the rate in growing steps until a full-length trial passes.
absl::StatusOr<double> FindGoodput(
    const GoodputSearchOptions& options,
    absl::FunctionRef<absl::StatusOr<bool>(double rate_qps, Duration duration)> run_trial);

}  // namespace flashvec
