#include "build/calibration/probe_policy.h"

#include <algorithm>
#include <vector>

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
constexpr size_t kMaxLinkPointCount = 8;
// The share of queries beyond each end of the link. The last point sets the limit of the count.
constexpr double kOutsideLinkShare = 0.005;

// The largest count sets the tail latency and the size of the candidate messages. A policy may read
// one more list on average for every 1 / kLimitCostWeight lists that it takes off the limit.
constexpr double kLimitCostWeight = 0.02;

// Trial increases of a log count are larger than the one that is then applied, so that they change
// the outcome of enough queries to compare them.
constexpr float kMinTrialIncrease = 0.25F;
constexpr float kAppliedIncreaseShare = 0.125F;

// Keeps the link ascending.
ProbePolicy RaiseLinkPoint(ProbePolicy policy, int point, float increase) {
  auto& log_counts = *policy.link.mutable_log_counts();
  log_counts[point] += increase;
  for (int i = point + 1; i < log_counts.size(); ++i) {
    log_counts[i] = std::max(log_counts[i], log_counts[point]);
  }
  return policy;
}

// Starts from a policy that reads too little, and repeatedly raises the point of its link that
// brings the most violated requirement closer at the lowest cost.
class PolicySearch {
 public:
  PolicySearch(std::span<const FitQuery> queries, std::span<const double> difficulties,
               const RecallRequirements& requirements)
      : difficulties_(difficulties.begin(), difficulties.end()),
        checker_(queries, difficulties, requirements) {
    for (const FitQuery& query : queries) {
      curves_.emplace_back(*query.curve, /*is_stepwise=*/query.repeat_id.has_value());
      max_log_count_ = std::max(max_log_count_, PortableLog2(*query.curve->list_counts().rbegin()));
    }
  }

  // Returns a policy with which the queries near each point of the link have the mean `recall`,
  // except that the last point, which is the costliest, is left at the count of the one before it.
  ProbePolicy FitEqualRecallPolicy(double recall) const {
    ProbePolicy policy;
    auto& inputs = *policy.link.mutable_predictions();
    const size_t point_count =
        std::clamp<size_t>(curves_.size() / kQueriesPerLinkPoint, 2, kMaxLinkPointCount);
    for (size_t i = 0; i < point_count; ++i) {
      // The points are denser at the extreme quantiles.
      const double x = static_cast<double>(i) / static_cast<double>(point_count - 1);
      const double quantile =
          std::clamp(x * x * (3 - 2 * x), kOutsideLinkShare, 1 - kOutsideLinkShare);
      const auto input = static_cast<float>(GetQuantile(difficulties_, quantile));
      if (inputs.empty() || input > *inputs.rbegin()) inputs.Add(input);
    }
    auto& outputs = *policy.link.mutable_log_counts() = inputs;
    float step = 0.4F;
    for (int iteration = 0; iteration < 20; ++iteration, step *= 0.8F) {
      const std::vector<double> shortfalls = SumShortfallsByPoint(policy, recall);
      for (int i = 0; i < outputs.size(); ++i) {
        outputs[i] += shortfalls[i] > 0 ? step : -step;
        outputs[i] = std::min(outputs[i], static_cast<float>(max_log_count_));
        if (i > 0) outputs[i] = std::max(outputs[i], outputs[i - 1]);
      }
    }
    if (outputs.size() == kMaxLinkPointCount) outputs.rbegin()[0] = outputs.rbegin()[1];
    policy.link.set_min_log_count(kMinLogCount);
    return policy;
  }

  std::optional<ProbePolicy> RaiseUntilSufficient(ProbePolicy policy) const {
    while (true) {
      const Evaluation current = EvaluatePolicy(policy);
      policy.cost = current.cost;
      if (!IsRecallBelow(std::ranges::min(current.slacks), 0)) return policy;
      std::optional<int> point;
      float increase = kMinTrialIncrease;
      while (!(point = FindBestPoint(policy, current, increase)) && increase <= max_log_count_) {
        increase *= 2;
      }
      if (point) {
        policy = RaiseLinkPoint(policy, *point, kAppliedIncreaseShare * increase);
      } else if (policy.link.min_log_count() < max_log_count_) {
        // Only the minimum reaches a query whose prediction is far below the first point.
        policy.link.set_min_log_count(policy.link.min_log_count() + 1);
      } else {
        return std::nullopt;
      }
    }
  }

 private:
  struct Evaluation {
    std::vector<double> recalls;
    std::vector<double> slacks;
    double cost = 0;
  };

  Evaluation EvaluatePolicy(const ProbePolicy& policy) const {
    Evaluation evaluation{.recalls = std::vector<double>(curves_.size())};
    double total_count = 0;
    for (size_t i = 0; i < curves_.size(); ++i) {
      const auto count = static_cast<double>(RoundListCount(policy.GetLogCount(difficulties_[i])));
      evaluation.recalls[i] = curves_[i].GetRecall(count);
      total_count += count;
    }
    evaluation.slacks = checker_.ComputeSlacks(evaluation.recalls);
    evaluation.cost = total_count / static_cast<double>(curves_.size()) +
                      kLimitCostWeight * PortableExp2(policy.GetMaxLogCount());
    return evaluation;
  }

  // Returns nothing if `increase` helps at no point.
  std::optional<int> FindBestPoint(const ProbePolicy& policy, const Evaluation& current,
                                   float increase) const {
    const auto requirement = std::ranges::min_element(current.slacks) - current.slacks.begin();
    std::optional<int> best_point;
    double best_ratio = 0;
    for (int point = 0;
         point < policy.link.log_counts_size() && policy.link.log_counts(point) < max_log_count_;
         ++point) {
      const Evaluation trial = EvaluatePolicy(RaiseLinkPoint(policy, point, increase));
      if (trial.cost <= current.cost) continue;
      const double ratio =
          (trial.slacks[requirement] - current.slacks[requirement]) / (trial.cost - current.cost);
      if (ratio > best_ratio) {
        best_point = point;
        best_ratio = ratio;
      }
    }
    return best_point;
  }

  // Divides each query's shortfall from `recall` between the two nearest link points.
  std::vector<double> SumShortfallsByPoint(const ProbePolicy& policy, double recall) const {
    const auto& inputs = policy.link.predictions();
    const std::vector<double> recalls = EvaluatePolicy(policy).recalls;
    std::vector<double> sums(inputs.size());
    for (size_t i = 0; i < recalls.size(); ++i) {
      int upper = 0;
      while (upper + 1 < inputs.size() && inputs[upper] < difficulties_[i]) ++upper;
      const double shortfall = recall - recalls[i];
      const double lower_share = upper == 0 ? 0
                                            : std::max(0.0, inputs[upper] - difficulties_[i]) /
                                                  (inputs[upper] - inputs[upper - 1]);
      sums[upper] += (1 - lower_share) * shortfall;
      if (upper > 0) sums[upper - 1] += lower_share * shortfall;
    }
    return sums;
  }

  const std::vector<double> difficulties_;
  const RequirementChecker checker_;
  std::vector<InterpolatedCurve> curves_;
  // Of the last point of any curve.
  double max_log_count_ = kMinLogCount;
};

}  // namespace

double ProbePolicy::GetMaxLogCount() const {
  return std::max(link.min_log_count(), *link.log_counts().rbegin());
}

double ProbePolicy::GetLogCount(double difficulty) const {
  return std::min(GetMaxLogCount(), ApplyLink(link, difficulty));
}

std::optional<ProbePolicy> ChooseProbePolicy(std::span<const FitQuery> queries,
                                             std::span<const double> difficulties,
                                             const RecallRequirements& requirements) {
  const PolicySearch search(queries, difficulties, requirements);
  // A small sample cannot tell all kinds of query apart, so all of them start above the target.
  const bool is_sample_small = queries.size() < kMaxLinkPointCount * kQueriesPerLinkPoint;
  double recall = requirements.mean_recall;
  if (is_sample_small && requirements.stratum_error_count) {
    recall += std::min(0.005, (1 - recall) / 10);
  }
  return search.RaiseUntilSufficient(search.FitEqualRecallPolicy(recall));
}

std::optional<ProbePolicy> ChooseConstantPolicy(std::span<const FitQuery> queries,
                                                std::span<const double> difficulties,
                                                const RecallRequirements& requirements) {
  // An InterpolatedCurve cannot reach the mean with fewer.
  const double min_count = requirements.mean_recall * queries[0].curve->list_counts(0);
  ProbePolicy policy;
  policy.link.add_predictions(0);
  policy.link.add_log_counts(static_cast<float>(PortableLog2(min_count)));
  return PolicySearch(queries, difficulties, requirements).RaiseUntilSufficient(policy);
}

}  // namespace flashvec
