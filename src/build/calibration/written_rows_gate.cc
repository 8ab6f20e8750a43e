#include "build/calibration/written_rows_gate.h"

#include <algorithm>
#include <cmath>

#include <absl/container/flat_hash_set.h>

#include "index/recall_promise.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kStandardErrorCount = 2;
constexpr double kMinStepFactor = 1.03;
constexpr double kMaxStepFactor = 2;
// A miss counts as misranked if it is among this many results beyond twice k.
constexpr size_t kMisrankedDepth = 100;
// The share of the allowed misses that the codes may cause.
constexpr double kMaxMisrankedRatio = 0.75;

double GetUpperBound(double count, const WrittenRecall& recall) {
  return count + kStandardErrorCount * std::sqrt(recall.variance_ratio * count);
}

// The upper bound of the misses, as a multiple of those that `target` allows.
double ComputeMissRatio(double target, double miss_count, const WrittenRecall& recall) {
  if (miss_count == 0) return 0;
  return GetUpperBound(miss_count, recall) / ((1 - target) * recall.neighbor_count);
}

// The written rows are missed significantly more often than others, and may be below `target`.
// Unusual ones must reach it in the measurement itself.
bool HasShortfall(double target, const WrittenRecall& recall) {
  if (recall.has_unusual_rows && recall.miss_count > 1 + (1 - target) * recall.neighbor_count) {
    return true;
  }
  const double expected_miss_count =
      std::max(0.0, 1 - recall.overall_recall) * recall.neighbor_count;
  return recall.miss_count > 1 + GetUpperBound(expected_miss_count, recall) &&
         ComputeMissRatio(target, recall.miss_count, recall) > 1;
}

}  // namespace

absl::Status MeasureWrittenNeighbors(uint32_t k, const ProbeModel& model, const LocalAnswer& answer,
                                     std::span<const uint64_t> written_ids,
                                     QueryEvaluator& evaluator, pb::RecallCurve& curve) {
  if (written_ids.empty()) return absl::OkStatus();
  absl::flat_hash_set<uint64_t> missed_ids;
  for (const uint64_t id : evaluator.ListRequiredIds(k)) {
    if (std::ranges::binary_search(written_ids, id)) missed_ids.insert(id);
  }
  curve.set_written_neighbor_count(missed_ids.size());
  for (const uint64_t id : answer.ids) missed_ids.erase(id);
  curve.set_written_miss_count(missed_ids.size());
  if (missed_ids.empty() || evaluator.codec().encoding() == kRawEncoding ||
      k < model.proto().tier_limits().min_compact_k()) {
    return absl::OkStatus();
  }
  const size_t deep_k = std::min<size_t>(kMaxK, 2 * k + kMisrankedDepth);
  ASSIGN_OR_RETURN(const LocalAnswer deep_answer, evaluator.SearchWithProbeK(deep_k, k, model));
  curve.set_written_misranked_count(
      std::ranges::count_if(deep_answer.ids, [&](uint64_t id) { return missed_ids.contains(id); }));
  return absl::OkStatus();
}

WrittenRecall SumWrittenNeighbors(std::span<const pb::QuerySample* const> samples,
                                  int curve_index) {
  WrittenRecall recall;
  for (const pb::QuerySample* sample : samples) {
    const pb::RecallCurve& curve = sample->curves(curve_index);
    recall.neighbor_count += curve.written_neighbor_count();
    recall.miss_count += curve.written_miss_count();
    recall.misranked_count += curve.written_misranked_count();
  }
  if (recall.miss_count == 0) return recall;
  const double miss_rate = recall.miss_count / recall.neighbor_count;
  double variance = 0;
  for (const pb::QuerySample* sample : samples) {
    const pb::RecallCurve& curve = sample->curves(curve_index);
    const double residual = curve.written_miss_count() - miss_rate * curve.written_neighbor_count();
    variance += residual * residual;
  }
  recall.variance_ratio = std::max(1.0, variance / recall.miss_count);
  return recall;
}

bool DoWrittenRowsNeedBits(double target, const WrittenRecall& recall) {
  return HasShortfall(target, recall) && 2 * recall.misranked_count > recall.miss_count &&
         ComputeMissRatio(target, recall.misranked_count, recall) > kMaxMisrankedRatio;
}

std::vector<double> ChooseWrittenCountFactors(double target, double previous_factor,
                                              std::span<const WrittenRecall> recalls) {
  std::vector<double> factors(recalls.size(), 1);
  // Rows that are found like all others share their promise, which far more neighbors establish.
  // Once one k shows that they are not, each k must establish the target by itself.
  if (std::ranges::none_of(
          recalls, [&](const WrittenRecall& recall) { return HasShortfall(target, recall); })) {
    return factors;
  }
  // Steps that grow with the factor so far bound the number of rounds.
  const double min_factor = std::clamp(std::sqrt(previous_factor), kMinStepFactor, kMaxStepFactor);
  for (size_t index = 0; index < recalls.size(); ++index) {
    const WrittenRecall& recall = recalls[index];
    // Misses fall about as fast as the lists grow, so the square root seldom overshoots.
    if (const double ratio = ComputeMissRatio(target, recall.miss_count, recall); ratio > 1) {
      factors[index] = std::clamp(std::sqrt(ratio), min_factor, kMaxStepFactor);
    }
  }
  return factors;
}

}  // namespace flashvec
