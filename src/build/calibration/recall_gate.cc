#include "build/calibration/recall_gate.h"

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>

#include "index/recall_promise.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// For each of the three tests, and the corresponding quantile of the normal distribution.
constexpr double kFalseRejectionProbability = 1e-5;
constexpr double kRejectionStandardErrorCount = 4.27;

constexpr double kIntervalStandardErrorCount = 1.96;

absl::Status MakeRefusal(uint32_t k, std::string_view finding) {
  return absl::FailedPreconditionError(
      absl::StrFormat("the version fails the recall gate at k=%d: %s", k, finding));
}

size_t CountRecallsBelow(std::span<const double> recalls, double level) {
  return std::ranges::count_if(recalls,
                               [&](double recall) { return IsRecallBelow(recall, level); });
}

absl::Status CheckShareBelow(uint32_t k, std::span<const double> recalls, double level,
                             double max_share) {
  const size_t count = CountRecallsBelow(recalls, level);
  if (GetBinomialTailProbability(count, recalls.size(), max_share) >= kFalseRejectionProbability) {
    return absl::OkStatus();
  }
  return MakeRefusal(k, absl::StrFormat("%d of %d held-out queries have a recall below %g, and at "
                                        "most %g%% may",
                                        count, recalls.size(), level, 100 * max_share));
}

// The shortfall of one frequent query is no evidence against the model, so repeats are omitted.
absl::Status CheckSignificantShortfall(const pb::RecallPromise& promise, uint32_t k,
                                       std::span<const SearchOutcome> outcomes) {
  std::vector<SearchOutcome> independent_outcomes;
  std::vector<double> recalls;
  for (const SearchOutcome& outcome : outcomes) {
    if (outcome.is_repeated) continue;
    independent_outcomes.push_back(outcome);
    recalls.push_back(outcome.recall);
  }
  if (recalls.empty()) return absl::OkStatus();
  const MeanRecall recall = ComputeWeightedRecall(independent_outcomes);
  const double target = promise.target();
  if (IsRecallBelow(recall.mean + kRejectionStandardErrorCount * recall.standard_error, target)) {
    return MakeRefusal(k, absl::StrFormat("%d held-out queries have a mean recall of %.4f, below "
                                          "the target of %g",
                                          recalls.size(), recall.mean, target));
  }
  if (k >= kTailRuleMinK) {
    RETURN_IF_ERROR(CheckShareBelow(k, recalls, target - kTailRecallGap, kMaxTailShare));
  }
  return promise.quantile() > 0 ? CheckShareBelow(k, recalls, target, 1 - promise.quantile())
                                : absl::OkStatus();
}

}  // namespace

MeanRecall ComputeWeightedRecall(std::span<const SearchOutcome> outcomes) {
  SampleMoments weights;
  SampleMoments weighted_recalls;
  for (const SearchOutcome& outcome : outcomes) {
    weights.AddValue(outcome.weight);
    weighted_recalls.AddValue(double{outcome.weight} * outcome.recall);
  }
  const double mean = weighted_recalls.GetMean() / weights.GetMean();
  SampleMoments deviations;
  for (const SearchOutcome& outcome : outcomes) {
    deviations.AddValue(outcome.weight * (outcome.recall - mean));
  }
  return {mean, deviations.GetStandardError() / weights.GetMean()};
}

absl::Status CheckMeasuredRecall(const pb::RecallPromise& promise, const pb::RecallAtK& row) {
  std::string finding;
  if (IsRecallBelow(row.recall_mean(), promise.target())) {
    finding = absl::StrFormat("a mean recall of %.4f", row.recall_mean());
  } else if (row.k() >= kTailRuleMinK && IsRecallBelow(kMaxTailShare, row.tail_share())) {
    finding = absl::StrFormat("a recall below %g for %.2f%% of the queries",
                              promise.target() - kTailRecallGap, 100 * row.tail_share());
  } else if (IsRecallBelow(row.on_target_share(), promise.quantile())) {
    finding = absl::StrFormat("that only %.2f%% of the queries reach the target",
                              100 * row.on_target_share());
  } else {
    return absl::OkStatus();
  }
  return absl::OutOfRangeError(
      absl::StrFormat("no list count keeps the recall promise with target %g at k=%d; with the "
                      "most lists tried, the gate measures %s",
                      promise.target(), row.k(), finding));
}

bool IsMeanRecallBelow(double target, std::span<const SearchOutcome> outcomes) {
  return IsRecallBelow(ComputeWeightedRecall(outcomes).mean, target);
}

bool IsRecallIntervalBelow(double target, std::span<const SearchOutcome> outcomes) {
  const MeanRecall recall = ComputeWeightedRecall(outcomes);
  return IsRecallBelow(recall.mean + kIntervalStandardErrorCount * recall.standard_error, target);
}

bool MayRecallBeBelow(double target, std::span<const SearchOutcome> outcomes) {
  const MeanRecall recall = ComputeWeightedRecall(outcomes);
  return IsRecallBelow(recall.mean - kIntervalStandardErrorCount * recall.standard_error, target);
}

absl::Status CheckRecallNearDeniedIds(double target, uint32_t k,
                                      std::span<const SearchOutcome> outcomes, bool can_add_bits) {
  constexpr size_t kMinQueryCount = 20;
  constexpr double kStandardErrorCount = 3;
  constexpr double kSmallSampleSignificance = 0.01;
  const size_t query_count = can_add_bits
                                 ? outcomes.size()
                                 : std::ranges::count(outcomes, false, &SearchOutcome::is_repeated);
  // The promise does not cover single queries.
  if (query_count < 3) return absl::OkStatus();
  const MeanRecall recall = ComputeWeightedRecall(outcomes);
  const auto is_mean_below = [&](double standard_error_count) {
    return IsRecallBelow(recall.mean + standard_error_count * recall.standard_error, target);
  };
  // The standard error of a small sample is unreliable. The misses of one query are correlated, so
  // it counts as at most this many independent results.
  constexpr uint32_t kMaxTrialsPerQuery = 25;
  const size_t trial_count = query_count * std::min(k, kMaxTrialsPerQuery);
  const auto miss_count = static_cast<size_t>((1 - recall.mean) * trial_count);
  // One query, however low its recall, lowers the mean by only one standard error.
  const bool is_below_target =
      query_count < kMinQueryCount
          ? is_mean_below(can_add_bits ? 2 : kRejectionStandardErrorCount) &&
                GetBinomialTailProbability(miss_count, trial_count, 1 - target) <
                    (can_add_bits ? kSmallSampleSignificance : kFalseRejectionProbability)
          : is_mean_below(can_add_bits ? kStandardErrorCount : kRejectionStandardErrorCount);
  if (!is_below_target) return absl::OkStatus();
  return absl::OutOfRangeError(
      absl::StrFormat("the codes are too coarse for the denylist at k=%d: %d held-out queries near "
                      "denied ids have a mean recall of %.4f, below the target of %g",
                      k, outcomes.size(), recall.mean, target));
}

absl::StatusOr<pb::RecallAtK> CheckRecallAtK(const pb::RecallPromise& promise, uint32_t k,
                                             std::span<const SearchOutcome> outcomes) {
  std::vector<double> recalls;
  const MeanRecall recall = ComputeWeightedRecall(outcomes);
  SampleMoments reads;
  pb::RecallAtK row;
  for (const SearchOutcome& outcome : outcomes) {
    recalls.push_back(outcome.recall);
    reads.AddValue(outcome.list_count);
    row.set_reads_max(std::max(row.reads_max(), outcome.list_count));
  }

  const double target = promise.target();
  RETURN_IF_ERROR(CheckSignificantShortfall(promise, k, outcomes));
  const auto get_share_below = [&](double level) {
    return static_cast<double>(CountRecallsBelow(recalls, level)) /
           static_cast<double>(recalls.size());
  };
  const double recall_radius = kIntervalStandardErrorCount * recall.standard_error;
  const double reads_radius = kIntervalStandardErrorCount * reads.GetStandardError();
  row.set_k(k);
  row.set_recall_mean(recall.mean);
  row.set_recall_mean_lower(recall.mean - recall_radius);
  row.set_recall_mean_upper(std::min(1.0, recall.mean + recall_radius));
  row.set_recall_p01(GetQuantile(recalls, kMaxTailShare));
  row.set_tail_share(get_share_below(target - kTailRecallGap));
  row.set_on_target_share(1 - get_share_below(target));
  row.set_reads_mean(reads.GetMean());
  row.set_reads_mean_lower(reads.GetMean() - reads_radius);
  row.set_reads_mean_upper(reads.GetMean() + reads_radius);
  return row;
}

}  // namespace flashvec
