#include "bench/goodput_search.h"

#include <algorithm>

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr int kBisectionStepCount = 5;
constexpr double kMinShareOfSaturation = 0.02;
constexpr double kFirstReduction = 0.05;
constexpr double kMaxReduction = 0.5;

}  // namespace

absl::StatusOr<double> FindGoodput(
    const GoodputSearchOptions& options,
    absl::FunctionRef<absl::StatusOr<bool>(double rate_qps, Duration duration)> run_trial) {
  if (options.saturation_qps <= 0) return 0;
  const Duration trial_duration = std::min(options.trial_duration, options.duration);
  const double min_qps = kMinShareOfSaturation * options.saturation_qps;
  double passed_qps = min_qps;
  double failed_qps = options.saturation_qps;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double rate_qps = (passed_qps + failed_qps) / 2;
    ASSIGN_OR_RETURN(bool has_passed, run_trial(rate_qps, trial_duration));
    // One stall of the machine fails a short trial, and bisection would never revisit the range
    // above it. The full-length trial alone decides what is reported.
    if (!has_passed) {
      ASSIGN_OR_RETURN(has_passed, run_trial(rate_qps, trial_duration));
    }
    (has_passed ? passed_qps : failed_qps) = rate_qps;
  }

  double reduction = kFirstReduction;
  for (double rate_qps = passed_qps; rate_qps >= min_qps;) {
    ASSIGN_OR_RETURN(const bool has_passed, run_trial(rate_qps, options.duration));
    if (has_passed) return rate_qps;
    rate_qps *= 1 - reduction;
    reduction = std::min(kMaxReduction, 1.5 * reduction);
  }
  return 0;
}

}  // namespace flashvec
