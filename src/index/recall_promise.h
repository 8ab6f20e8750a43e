// The terms of the recall promise, shared by the build's calibration, the nodes' audit and `bench`.
#pragma once

#include <cstdint>

namespace flashvec {

// From k = kTailRuleMinK, at most kMaxTailShare of queries fall more than kTailRecallGap below the
// target.
inline constexpr uint32_t kTailRuleMinK = 1000;
inline constexpr double kTailRecallGap = 0.10;
inline constexpr double kMaxTailShare = 0.01;

// The default and the upper limit of RecallPromise.max_excluded_ids.
inline constexpr uint32_t kMaxExcludeIdCount = 100'000;
// Calibration excludes at most this many ids. A query whose answer lies behind more estimates its
// own misses. This is also the limit of a promise without `max_excluded_ids`.
inline constexpr uint32_t kMaxCalibratedExcludeIdCount = 10'000;

// Of one query's recall, if the mean is `target`: its misses are binomial, and its miss rate varies
// by about a third.
inline double EstimateRecallVariance(double target, uint32_t k) {
  return (1 - target) * (target / k + (1 - target) / 9);
}

// Tolerates the rounding of a recall to float32, so that 9 hits of 10 reach a level of 0.9.
inline bool IsRecallBelow(double recall, double level) { return recall < level - 1e-6; }

}  // namespace flashvec
