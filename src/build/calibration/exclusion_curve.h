// Measures how the recall of a request with excluded ids grows with its probe k: the k whose groups
// and lists it reads. See journal/exclusions.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/calibration.pb.h"
#include "index/query/list_tier.h"

namespace flashvec {

// Page p allows only 1 / p of the miss rate, which soon needs nearly every list.
inline constexpr uint32_t kMaxPageCount = 32;

// The costliest sets of ids that a request can exclude.
enum class ExcludedSet {
  // The results lie where distances are dense, which needs precise codes.
  kNearestRows,
  // The remaining neighbors include those that an ordinary search misses, which needs many lists.
  kPreviousAnswer,
  // Earlier pages read nearly the same lists, so all that these miss among k + e rows counts among
  // k.
  kSuccessivePages,
};

struct ExclusionCase {
  int knot_index = 0;
  uint32_t k = 0;
  uint32_t excluded_count = 0;
  ExcludedSet excluded_set = ExcludedSet::kNearestRows;
  ListTier tier = ListTier::kCompact;
  // MeasureExclusionCurves leaves its curve empty.
  bool is_skipped = false;

  size_t GetResultCount() const { return size_t{k} + excluded_count; }
};

// The most ids that calibration excludes for `promise`. At least one of `vector_count` rows
// remains.
uint32_t GetMaxExcludedCount(const pb::RecallPromise& promise, uint64_t vector_count);

// The cases to calibrate for the knots of `model`, in ascending order of `tier`, and then of
// `excluded_count`.
std::vector<ExclusionCase> ListExclusionCases(const pb::ProbeModel& model,
                                              uint32_t max_excluded_count);

// Appends to `sample` one curve for each of `cases`, a result of ListExclusionCases. The
// `list_counts` of these curves are values of the probe k, or of PrecisePoint.list_count.
// `is_extended` is CalibrationState.has_extended_curves.
absl::Status MeasureExclusionCurves(double target, bool is_extended, const ProbeModel& model,
                                    std::span<const ExclusionCase> cases, QueryEvaluator& evaluator,
                                    pb::QuerySample& sample);

}  // namespace flashvec
