#include "build/calibration/probe_policy.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "build/calibration/interpolated_curve.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr double kMeanSlopes[] = {0, 0.3, 0.45, 0.6};
// The candidate limits of the list count, as quantiles of the unlimited counts.
constexpr double kLimitQuantiles[] = {0.95, 0.975, 0.985, 0.99, 0.997, 1};
// The largest count sets the tail latency and the size of the candidate messages. A policy may read
// one more list on average for every 1 / kLimitCostWeight lists that it takes off the limit.
constexpr double kLimitCostWeight = 0.04;

// The floor offsets that are tried, in steps of 4% of the list count.
constexpr double kFloorStep = 0.06;
constexpr int kFloorStepCount = 16;

// An offset moves a count by at most a factor of 2^kOffsetRange, and is found to 0.1%.
constexpr double kOffsetRange = 20;
constexpr double kOffsetTolerance = 0.0015;

// The smallest value within kOffsetRange of `center` for which the monotonic `is_sufficient` holds.
template <typename Predicate>
std::optional<double> FindSmallestOffset(double center, Predicate is_sufficient) {
  double low = center - kOffsetRange;
  double high = center + kOffsetRange;
  if (!is_sufficient(high)) return std::nullopt;
  while (high - low > kOffsetTolerance) {
    const double middle = (low + high) / 2;
    (is_sufficient(middle) ? high : low) = middle;
  }
  return high;
}

class PolicySearch {
 public:
  PolicySearch(std::span<const pb::RecallCurve* const> curves, std::span<const double> difficulties,
               const RecallRequirements& requirements)
      : difficulties_(difficulties.begin(), difficulties.end()),
        median_difficulty_(GetQuantile(difficulties_, 0.5)),
        requirements_(requirements) {
    for (const pb::RecallCurve* curve : curves) {
      curves_.emplace_back(*curve);
      max_log_count_ = std::max(max_log_count_, PortableLog2(*curve->list_counts().rbegin()));
    }
  }

  // The slope and the limit interact little, so they are chosen one after the other.
  std::optional<ProbePolicy> FindCheapestPolicy() {
    for (const double slope : kMeanSlopes) EvaluateShape(slope, max_log_count_);
    if (!best_policy_) return std::nullopt;
    const ProbePolicy unlimited = *best_policy_;
    for (const double quantile : kLimitQuantiles) {
      EvaluateShape(unlimited.mean_slope,
                    unlimited.GetLogCount(GetQuantile(difficulties_, quantile)));
    }
    return best_policy_;
  }

 private:
  // Either term can meet the requirements alone, and the cheapest policy usually lies between the
  // two, so the floor is lowered in steps from where it suffices alone.
  void EvaluateShape(double mean_slope, double max_log_count) {
    ProbePolicy policy{.mean_slope = mean_slope, .max_log_count = max_log_count};
    EvaluateFloor(policy);
    if (requirements_.shares.empty()) return;
    policy.mean_offset = -2 * kOffsetRange;
    const std::optional<double> sufficient_floor = FindSmallestOffset(0, [&](double offset) {
      policy.floor_offset = offset;
      return MeetsRequirements(policy);
    });
    for (int step = 0; sufficient_floor && step < kFloorStepCount; ++step) {
      policy.floor_offset = *sufficient_floor - step * kFloorStep;
      EvaluateFloor(policy);
    }
  }

  // Completes `policy` with the smallest sufficient mean offset.
  void EvaluateFloor(ProbePolicy policy) {
    const std::optional<double> mean_offset =
        FindSmallestOffset((1 - policy.mean_slope) * median_difficulty_, [&](double offset) {
          policy.mean_offset = offset;
          return MeetsRequirements(policy);
        });
    if (!mean_offset) return;
    policy.mean_offset = *mean_offset;
    const double cost = ComputeCost(policy);
    if (cost >= best_cost_) return;
    best_cost_ = cost;
    best_policy_ = policy;
  }

  bool MeetsRequirements(const ProbePolicy& policy) const {
    const std::vector<double> recalls = GetRecalls(policy);
    return MeetsMean(recalls) &&
           std::ranges::all_of(requirements_.shares, [&](const ShareRequirement& requirement) {
             return MeetsShare(recalls, requirement);
           });
  }

  std::vector<double> GetRecalls(const ProbePolicy& policy) const {
    std::vector<double> recalls(curves_.size());
    for (size_t i = 0; i < curves_.size(); ++i) {
      recalls[i] = curves_[i].GetRecall(RoundListCount(policy.GetLogCount(difficulties_[i])));
    }
    return recalls;
  }

  bool MeetsMean(std::span<const double> recalls) const {
    SampleMoments moments;
    for (const double recall : recalls) moments.AddValue(recall);
    return GetLowerBound(moments) >= requirements_.mean_recall ||
           AreAllWellAbove(recalls, requirements_.mean_recall);
  }

  bool MeetsShare(std::span<const double> recalls, const ShareRequirement& requirement) const {
    SampleMoments moments;
    for (const double recall : recalls) {
      moments.AddValue(IsRecallBelow(recall, requirement.recall_level) ? 0 : 1);
    }
    return GetLowerBound(moments) >= requirement.share ||
           AreAllWellAbove(recalls, requirement.recall_level);
  }

  // A few hundred queries cannot bound a rate of 1% however good they are, so a sample in which
  // every query exceeds the level by a third of the remaining recall is also accepted.
  static bool AreAllWellAbove(std::span<const double> recalls, double level) {
    return !IsRecallBelow(std::ranges::min(recalls), level + (1 - level) / 3);
  }

  double GetLowerBound(SampleMoments moments) const {
    if (requirements_.standard_error_count == 0) return moments.GetMean();
    // One more query, with no recall, stands for the rare failures that the sample may lack.
    moments.AddValue(0);
    const double inverse_count =
        1 / static_cast<double>(moments.count()) + 1 / requirements_.fresh_query_count;
    return moments.GetMean() -
           requirements_.standard_error_count * std::sqrt(moments.GetVariance() * inverse_count);
  }

  double ComputeCost(const ProbePolicy& policy) const {
    SampleMoments list_counts;
    for (const double difficulty : difficulties_) {
      list_counts.AddValue(PortableExp2(policy.GetLogCount(difficulty)));
    }
    return list_counts.GetMean() + kLimitCostWeight * PortableExp2(policy.max_log_count);
  }

  const std::vector<double> difficulties_;
  const double median_difficulty_;
  const RecallRequirements& requirements_;
  std::vector<InterpolatedCurve> curves_;
  double max_log_count_ = ProbePolicy::kMinLogCount;

  std::optional<ProbePolicy> best_policy_;
  double best_cost_ = std::numeric_limits<double>::infinity();
};

}  // namespace

double ProbePolicy::GetLogCount(double difficulty) const {
  double log_count = std::max(kMinLogCount, mean_offset + mean_slope * difficulty);
  if (floor_offset) log_count = std::max(log_count, *floor_offset + difficulty);
  return std::min(log_count, max_log_count);
}

std::optional<ProbePolicy> ChooseProbePolicy(std::span<const pb::RecallCurve* const> curves,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements) {
  return PolicySearch(curves, difficulties, requirements).FindCheapestPolicy();
}

}  // namespace flashvec
