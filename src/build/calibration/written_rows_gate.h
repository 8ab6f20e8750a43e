// The gate's check of the mean recall among the written rows alone. Routing follows the bulk of the
// rows, so a few rows of another distribution can miss the target while all rows keep it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Sets the written counts of `curve` from `answer`, that of `model` at `k`. `written_ids` are
// ascending.
absl::Status MeasureWrittenNeighbors(uint32_t k, const ProbeModel& model, const LocalAnswer& answer,
                                     std::span<const uint64_t> written_ids,
                                     QueryEvaluator& evaluator, pb::RecallCurve& curve);

// Sums over the gate's queries at one k.
struct WrittenRecall {
  double neighbor_count = 0;
  double miss_count = 0;
  // The mean among all rows.
  double overall_recall = 0;
  // The misses that more lists cannot prevent.
  double misranked_count = 0;
  // The variance of `miss_count` relative to that of independent misses; at least 1. The written
  // neighbors of one query are often in the same lists, and then missed together.
  double variance_ratio = 1;
  // Some of the rows are unlike the others, so the overall recall says nothing about them.
  bool has_unusual_rows = false;
};

// Sets the counts and `variance_ratio`.
WrittenRecall SumWrittenNeighbors(std::span<const pb::QuerySample* const> samples, int curve_index);

// Whether the written rows miss `target` because of their codes, as when they vary in directions to
// which the codec gives few bits.
bool DoWrittenRowsNeedBits(double target, const WrittenRecall& recall);

// Returns for each of `recalls` the factor by which its list counts must grow, which is 1 for all
// if the written rows keep `target`. The counts have already grown by `previous_factor`.
std::vector<double> ChooseWrittenCountFactors(double target, double previous_factor,
                                              std::span<const WrittenRecall> recalls);

}  // namespace flashvec
