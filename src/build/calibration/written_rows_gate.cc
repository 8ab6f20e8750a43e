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

double GetUpperBound(double count) { return count + kStandardErrorCount * std::sqrt(count); }

// The upper bound of the misses, as a multiple of those that `target` allows.
double ComputeMissRatio(double target, double miss_count, const WrittenRecall& recall) {
  if (miss_count == 0) return 0;
  return GetUpperBound(miss_count) / ((1 - target) * recall.neighbor_count);
}

// The written rows are missed significantly more often than others, and may be below `target`.
bool HasShortfall(double target, const WrittenRecall& recall) {
  const double expected_miss_count =
      std::max(0.0, 1 - recall.overall_recall) * recall.neighbor_count;
  return recall.miss_count > 1 + GetUpperBound(expected_miss_count) &&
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
  // Doubling the growth so far bounds the number of rounds.
  const double min_factor = std::clamp(previous_factor, kMinStepFactor, kMaxStepFactor);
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
