#include "build/calibration/recall_gate.h"

#include <algorithm>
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

}  // namespace

absl::StatusOr<pb::RecallAtK> CheckRecallAtK(const pb::RecallPromise& promise, uint32_t k,
                                             std::span<const SearchOutcome> outcomes) {
  std::vector<double> recalls;
  SampleMoments recall;
  SampleMoments reads;
  pb::RecallAtK row;
  for (const SearchOutcome& outcome : outcomes) {
    recalls.push_back(outcome.recall);
    recall.AddValue(outcome.recall);
    reads.AddValue(outcome.list_count);
    row.set_reads_max(std::max(row.reads_max(), outcome.list_count));
  }

  const double target = promise.target();
  if (IsRecallBelow(recall.GetMean() + kRejectionStandardErrorCount * recall.GetStandardError(),
                    target)) {
    return MakeRefusal(k, absl::StrFormat("%d held-out queries have a mean recall of %.4f, below "
                                          "the target of %g",
                                          recalls.size(), recall.GetMean(), target));
  }
  if (k >= kTailRuleMinK) {
    RETURN_IF_ERROR(CheckShareBelow(k, recalls, target - kTailRecallGap, kMaxTailShare));
  }
  if (promise.quantile() > 0) {
    RETURN_IF_ERROR(CheckShareBelow(k, recalls, target, 1 - promise.quantile()));
  }

  const auto get_share_below = [&](double level) {
    return static_cast<double>(CountRecallsBelow(recalls, level)) /
           static_cast<double>(recalls.size());
  };
  const double recall_radius = kIntervalStandardErrorCount * recall.GetStandardError();
  const double reads_radius = kIntervalStandardErrorCount * reads.GetStandardError();
  row.set_k(k);
  row.set_recall_mean(recall.GetMean());
  row.set_recall_mean_lower(recall.GetMean() - recall_radius);
  row.set_recall_mean_upper(std::min(1.0, recall.GetMean() + recall_radius));
  row.set_recall_p01(GetQuantile(recalls, kMaxTailShare));
  row.set_tail_share(get_share_below(target - kTailRecallGap));
  row.set_on_target_share(1 - get_share_below(target));
  row.set_reads_mean(reads.GetMean());
  row.set_reads_mean_lower(reads.GetMean() - reads_radius);
  row.set_reads_mean_upper(reads.GetMean() + reads_radius);
  return row;
}

}  // namespace flashvec
