#include "build/calibration/probe_policy.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "build/calibration/interpolated_curve.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// With fewer lists, recall moves in steps too large to interpolate between values of k, and the
// saving is negligible.
constexpr float kMinLogCount = 3;

constexpr size_t kQueriesPerLinkPoint = 150;
constexpr size_t kMaxLinkPointCount = 7;
// A share requirement is met most cheaply by raising the counts of easy queries. Their logarithms
// are moved by these shares toward that at one point of the link.
constexpr double kRaiseShares[] = {0.12, 0.25, 0.45};
// If the hardest queries cannot reach the mean, the rest of their fifth must exceed it. These
// increases of its logarithms spare the other queries.
constexpr float kHighCountRaises[] = {0.2F, 0.5F};

// The candidate limits of the list count, as quantiles of the unlimited counts.
constexpr double kLimitQuantiles[] = {0.95, 0.975, 0.985, 0.99, 0.997, 1};
// The largest count sets the tail latency and the size of the candidate messages. A policy may read
// one more list on average for every 1 / kLimitCostWeight lists that it takes off the limit.
constexpr double kLimitCostWeight = 0.04;

// The standard error of a smaller stratum is unreliable.
constexpr size_t kMinStratumSize = 15;
// In standard errors. The lowest of many clusters is below its true mean by about this much.
constexpr double kExtraClusterTolerance = 1.8;
// The recall of the hardest twentieth can be nearly flat in its list count, which sets the tail
// latency. That stratum only keeps the limit of the count from cutting it off.
constexpr double kHardestMissRateFactor = 1.1;

// An offset moves a count by at most a factor of 2^kOffsetRange, and is found to 0.1%.
constexpr float kOffsetRange = 24;
constexpr double kOffsetStep = 0.5;
constexpr double kOffsetTolerance = 0.0015;

// The smallest value within kOffsetRange of 0 for which `is_sufficient` holds. It may not hold for
// the largest: recall can fall at many times the needed lists, whose copies have larger errors.
template <typename Predicate>
std::optional<double> FindSmallestOffset(Predicate is_sufficient) {
  double low = -kOffsetRange;
  double high = 0;
  while (!is_sufficient(high)) {
    if (high >= kOffsetRange) return std::nullopt;
    low = high;
    high += kOffsetStep;
  }
  while (high - low > kOffsetTolerance) {
    const double middle = (low + high) / 2;
    (is_sufficient(middle) ? high : low) = middle;
  }
  return high;
}

struct Stratum {
  std::vector<size_t> query_indices;
  double extra_standard_error_count = 0;
  // The stratum's miss rate may be this multiple of the required one.
  double miss_rate_factor = 1;
};

std::vector<Stratum> ListStrata(std::span<const FitQuery> queries,
                                std::span<const double> difficulties) {
  std::vector<Stratum> strata(kQueryClusterCount,
                              {.extra_standard_error_count = kExtraClusterTolerance});
  for (size_t i = 0; i < queries.size(); ++i) strata[queries[i].cluster].query_indices.push_back(i);
  std::vector<size_t> order(queries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return difficulties[i]; });
  if (difficulties[order.front()] < difficulties[order.back()]) {
    const ptrdiff_t count = std::ssize(order);
    for (int i = 0; i < 5; ++i) {
      strata.push_back(
          {.query_indices = {order.begin() + count * i / 5, order.begin() + count * (i + 1) / 5}});
    }
    strata.push_back({.query_indices = {order.end() - count / 20, order.end()},
                      .miss_rate_factor = kHardestMissRateFactor});
  }
  std::erase_if(strata, [](const Stratum& stratum) {
    return stratum.query_indices.size() < kMinStratumSize;
  });
  return strata;
}

pb::ProbeLink RaiseLowCounts(pb::ProbeLink link, double pivot_log_count, double share) {
  for (float& log_count : *link.mutable_log_counts()) {
    log_count += static_cast<float>(share * std::max(0.0, pivot_log_count - log_count));
  }
  return link;
}

// The last two of kMaxLinkPointCount points lie in the hardest fifth of the queries.
pb::ProbeLink RaiseHighCounts(pb::ProbeLink link, float raise) {
  for (int i = link.log_counts_size() - 2; i < link.log_counts_size(); ++i) {
    link.set_log_counts(i, link.log_counts(i) + raise);
  }
  return link;
}

class PolicySearch {
 public:
  PolicySearch(std::span<const FitQuery> queries, std::span<const double> difficulties,
               const RecallRequirements& requirements)
      : queries_(queries),
        difficulties_(difficulties.begin(), difficulties.end()),
        strata_(ListStrata(queries, difficulties)),
        requirements_(requirements) {
    for (const FitQuery& query : queries) {
      curves_.emplace_back(*query.curve);
      total_weight_ += query.weight;
      max_log_count_ = std::max(max_log_count_, PortableLog2(*query.curve->list_counts().rbegin()));
    }
  }

  // The link and the limit interact little, so they are chosen one after the other.
  std::optional<ProbePolicy> FindCheapestPolicy() {
    const pb::ProbeLink link = FitEqualRecallLink();
    EvaluateLowCountRaises(link);
    if (link.log_counts_size() == kMaxLinkPointCount) {
      for (const float raise : kHighCountRaises)
        EvaluateLowCountRaises(RaiseHighCounts(link, raise));
    }
    if (!best_policy_) return std::nullopt;
    const ProbePolicy unlimited = *best_policy_;
    for (const double quantile : kLimitQuantiles) {
      EvaluateShape(unlimited.link, unlimited.GetLogCount(GetQuantile(difficulties_, quantile)));
    }
    return best_policy_;
  }

  std::optional<ProbePolicy> FindConstantPolicy() {
    pb::ProbeLink link;
    for (const float prediction : {-kOffsetRange, kOffsetRange}) {
      link.add_predictions(prediction);
      link.add_log_counts(0);
    }
    EvaluateShape(link, max_log_count_);
    return best_policy_;
  }

 private:
  // Returns a link with which the queries near each of its points have the required mean recall.
  // The regression alone leaves the easiest and the hardest queries about 0.01 short.
  pb::ProbeLink FitEqualRecallLink() const {
    ProbePolicy policy{.max_log_count = max_log_count_};
    auto& inputs = *policy.link.mutable_predictions();
    const size_t point_count =
        std::clamp<size_t>(curves_.size() / kQueriesPerLinkPoint, 2, kMaxLinkPointCount);
    for (size_t i = 0; i < point_count; ++i) {
      // The points are denser at the extreme quantiles.
      const double x = (static_cast<double>(i) + 0.5) / static_cast<double>(point_count);
      const auto input = static_cast<float>(GetQuantile(difficulties_, x * x * (3 - 2 * x)));
      if (inputs.empty() || input > *inputs.rbegin()) inputs.Add(input);
    }
    auto& outputs = *policy.link.mutable_log_counts() = inputs;
    float step = 0.4F;
    for (int iteration = 0; iteration < 20; ++iteration, step *= 0.8F) {
      const std::vector<double> shortfalls = SumShortfallsByPoint(policy);
      for (int i = 0; i < outputs.size(); ++i) {
        outputs[i] += shortfalls[i] > 0 ? step : -step;
        if (i > 0) outputs[i] = std::max(outputs[i], outputs[i - 1]);
      }
    }
    policy.link.set_min_log_count(kMinLogCount);
    return policy.link;
  }

  // Divides each query's shortfall from the required mean between the two nearest link points.
  std::vector<double> SumShortfallsByPoint(const ProbePolicy& policy) const {
    const auto& inputs = policy.link.predictions();
    const std::vector<double> recalls = GetRecalls(policy);
    std::vector<double> sums(inputs.size());
    for (size_t i = 0; i < recalls.size(); ++i) {
      int upper = 0;
      while (upper + 1 < inputs.size() && inputs[upper] < difficulties_[i]) ++upper;
      const double shortfall = requirements_.mean_recall - recalls[i];
      const double lower_share = upper == 0 ? 0
                                            : std::max(0.0, inputs[upper] - difficulties_[i]) /
                                                  (inputs[upper] - inputs[upper - 1]);
      sums[upper] += (1 - lower_share) * shortfall;
      if (upper > 0) sums[upper - 1] += lower_share * shortfall;
    }
    return sums;
  }

  void EvaluateLowCountRaises(const pb::ProbeLink& link) {
    EvaluateShape(link, max_log_count_);
    for (int pivot = 1; pivot < link.log_counts_size() && !requirements_.shares.empty(); ++pivot) {
      for (const double share : kRaiseShares) {
        EvaluateShape(RaiseLowCounts(link, link.log_counts(pivot), share), max_log_count_);
      }
    }
  }

  // Shifts `link` by the smallest sufficient offset.
  void EvaluateShape(const pb::ProbeLink& link, double max_log_count) {
    ProbePolicy policy{.link = link, .max_log_count = max_log_count};
    const auto set_offset = [&](double offset) {
      for (int i = 0; i < link.log_counts_size(); ++i) {
        policy.link.set_log_counts(i, static_cast<float>(link.log_counts(i) + offset));
      }
    };
    const std::optional<double> offset = FindSmallestOffset([&](double candidate) {
      set_offset(candidate);
      return MeetsRequirements(policy);
    });
    if (!offset) return;
    set_offset(*offset);
    policy.cost = ComputeCost(policy);
    if (!best_policy_ || policy.cost <= best_policy_->cost) best_policy_ = policy;
  }

  bool MeetsRequirements(const ProbePolicy& policy) const {
    const std::vector<double> recalls = GetRecalls(policy);
    return MeetsMean(recalls) && MeetsStrata(recalls) &&
           std::ranges::all_of(requirements_.shares, [&](const ShareRequirement& requirement) {
             return MeetsShare(recalls, requirement);
           });
  }

  std::vector<double> GetRecalls(const ProbePolicy& policy) const {
    std::vector<double> recalls(curves_.size());
    for (size_t i = 0; i < curves_.size(); ++i) {
      const size_t list_count = RoundListCount(policy.GetLogCount(difficulties_[i]));
      recalls[i] = curves_[i].GetRecall(static_cast<double>(list_count));
    }
    return recalls;
  }

  bool MeetsMean(std::span<const double> recalls) const {
    return GetLowerBound(recalls, requirements_.mean_margin) >= requirements_.mean_recall ||
           AreAllWellAbove(recalls, requirements_.mean_recall);
  }

  bool MeetsStrata(std::span<const double> recalls) const {
    if (!requirements_.stratum_tolerance) return true;
    const double tolerance = *requirements_.stratum_tolerance;
    return std::ranges::none_of(strata_, [&](const Stratum& stratum) {
      SampleMoments moments;
      for (const size_t i : stratum.query_indices) moments.AddValue(recalls[i]);
      const double error =
          (tolerance + stratum.extra_standard_error_count) * moments.GetStandardError();
      return IsRecallBelow(moments.GetMean() + error,
                           1 - stratum.miss_rate_factor * (1 - requirements_.mean_recall));
    });
  }

  bool MeetsShare(std::span<const double> recalls, const ShareRequirement& requirement) const {
    std::vector<double> successes(recalls.size());
    std::ranges::transform(recalls, successes.begin(), [&](double recall) {
      return IsRecallBelow(recall, requirement.recall_level) ? 0 : 1;
    });
    return GetLowerBound(successes, requirements_.share_margin) >= requirement.share ||
           AreAllWellAbove(recalls, requirement.recall_level);
  }

  // A few hundred queries cannot bound a rate of 1% however good they are, so a sample in which
  // every query exceeds the level by a third of the remaining recall is also accepted.
  static bool AreAllWellAbove(std::span<const double> recalls, double level) {
    return !IsRecallBelow(std::ranges::min(recalls), level + (1 - level) / 3);
  }

  // Of the lower of the unweighted and the weighted mean. The most frequent queries are all in the
  // sample, so their weights add no sampling error.
  double GetLowerBound(std::span<const double> values, const Margin& margin) const {
    SampleMoments moments;
    double weighted_mean = 0;
    for (size_t i = 0; i < values.size(); ++i) {
      moments.AddValue(values[i]);
      weighted_mean += values[i] * queries_[i].weight / total_weight_;
    }
    const double weighted_shortfall = std::max(0.0, moments.GetMean() - weighted_mean);
    // One more query, with no recall, stands for the rare failures that the sample may lack.
    if (margin.standard_error_count > 0) moments.AddValue(0);
    const double inverse_count =
        1 / static_cast<double>(moments.count()) + 1 / margin.fresh_query_count;
    return moments.GetMean() - weighted_shortfall -
           margin.standard_error_count * std::sqrt(moments.GetVariance() * inverse_count);
  }

  double ComputeCost(const ProbePolicy& policy) const {
    SampleMoments list_counts;
    for (const double difficulty : difficulties_) {
      list_counts.AddValue(PortableExp2(policy.GetLogCount(difficulty)));
    }
    return list_counts.GetMean() +
           kLimitCostWeight * PortableExp2(policy.GetLogCount(std::ranges::max(difficulties_)));
  }

  const std::span<const FitQuery> queries_;
  const std::vector<double> difficulties_;
  const std::vector<Stratum> strata_;
  const RecallRequirements& requirements_;
  std::vector<InterpolatedCurve> curves_;
  double total_weight_ = 0;
  double max_log_count_ = kMinLogCount;

  std::optional<ProbePolicy> best_policy_;
};

}  // namespace

double ProbePolicy::GetLogCount(double difficulty) const {
  return std::min(max_log_count, ApplyLink(link, difficulty));
}

std::optional<ProbePolicy> ChooseProbePolicy(std::span<const FitQuery> queries,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements) {
  return PolicySearch(queries, difficulties, requirements).FindCheapestPolicy();
}

std::optional<ProbePolicy> ChooseConstantPolicy(std::span<const FitQuery> queries,
                                                std::span<const double> difficulties,
                                                const RecallRequirements& requirements) {
  return PolicySearch(queries, difficulties, requirements).FindConstantPolicy();
}

}  // namespace flashvec
