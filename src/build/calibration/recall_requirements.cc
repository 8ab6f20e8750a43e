#include "build/calibration/recall_requirements.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "index/recall_promise.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The mean of a smaller stratum is mostly noise.
constexpr size_t kMinStratumSize = 15;
// The lowest of many noisy means is far below its true value, so the estimate for a cluster
// includes this many queries with the overall mean.
constexpr double kClusterPriorQueryCount = 50;
constexpr size_t kMinRareStratumSize = 4;
// A rare stratum reaches the target by one standard error. By this many, it lacks at most this
// share of the allowed miss rate. Its margin sets the largest list count; see
// journal/outlier-margins.md.
constexpr double kRareStratumErrorCount = 2;
constexpr double kRareStratumMissShare = 0.05;
// Of the recall that more lists could add to the target.
constexpr double kMaxRareMarginShare = 0.5;
// The audit tests a kind of query from 2% of the requests, and a round's share is an estimate.
constexpr double kMinFrequentQueryShare = 0.015;
// The largest ratio between the values of k of two adjacent knots.
constexpr double kMaxKnotRatio = 10.0 / 3;
// The lists that a share needs also raise the mean, so a share counts as more violated.
constexpr double kShareSlackScale = 10;
// A recall within this share of the allowed miss rate of its maximum is saturated.
constexpr double kSaturationMissShare = 0.05;
// A one-sided test at 95% confidence.
constexpr double kSaturatedStratumErrorCount = 1.645;

// A recall moves in steps of 1 / k, so 0.9 takes all of 9 results but only 9 of 10. Returns the
// highest recall that the target takes at any k whose counts depend on those of `k`.
double GetRoundedTarget(const pb::RecallPromise& promise, uint32_t k) {
  double level = promise.target();
  const double max_k = std::min<double>(promise.max_k(), kMaxKnotRatio * k);
  for (uint32_t other_k = std::max(promise.min_k(), static_cast<uint32_t>(k / kMaxKnotRatio) + 1);
       other_k <= max_k; ++other_k) {
    level = std::max(level, std::ceil((promise.target() - 1e-9) * other_k) / other_k);
  }
  return level;
}

}  // namespace

std::vector<ShareRequirement> GetShareRequirements(const pb::RecallPromise& promise, uint32_t k) {
  std::vector<ShareRequirement> shares;
  if (k >= kTailRuleMinK) shares.push_back({promise.target() - kTailRecallGap, 1 - kMaxTailShare});
  if (promise.quantile() > 0) shares.push_back({GetRoundedTarget(promise, k), promise.quantile()});
  return shares;
}

std::vector<size_t> FindFrequentQueries(std::span<const FitQuery> queries) {
  double total_weight = 0;
  std::map<uint32_t, double> weight_by_repeat_id;
  for (const FitQuery& query : queries) {
    total_weight += query.weight;
    if (query.repeat_id) weight_by_repeat_id[*query.repeat_id] += query.weight;
  }
  std::vector<size_t> indices;
  for (const auto& [repeat_id, weight] : weight_by_repeat_id) {
    if (weight < kMinFrequentQueryShare * total_weight) continue;
    indices.push_back(std::ranges::find(queries, repeat_id, &FitQuery::repeat_id) -
                      queries.begin());
  }
  return indices;
}

double RequirementChecker::Stratum::EstimateMean(std::span<const double> recalls,
                                                 double overall_mean) const {
  double sum = prior_query_count * overall_mean;
  for (const size_t i : query_indices) sum += recalls[i];
  return sum / GetQueryCount();
}

RequirementChecker::RequirementChecker(std::span<const FitQuery> queries,
                                       std::span<const double> difficulties,
                                       const RecallRequirements& requirements)
    : queries_(queries),
      requirements_(requirements),
      strata_(kQueryClusterCount, {.prior_query_count = kClusterPriorQueryCount}) {
  std::set<uint32_t> repeat_ids;
  for (size_t i = 0; i < queries.size(); ++i) {
    strata_[queries[i].cluster].query_indices.push_back(i);
    total_weight_ += queries[i].weight;
    max_recalls_.push_back(*queries[i].curve->recalls().rbegin());
    const std::optional<uint32_t> repeat_id = queries[i].repeat_id;
    if (!repeat_id || repeat_ids.insert(*repeat_id).second) distinct_indices_.push_back(i);
  }
  std::vector<size_t> order(queries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return difficulties[i]; });
  if (difficulties[order.front()] < difficulties[order.back()]) {
    const ptrdiff_t count = std::ssize(order);
    for (int i = 0; i < 5; ++i) {
      strata_.push_back(
          {.query_indices = {order.begin() + count * i / 5, order.begin() + count * (i + 1) / 5}});
    }
    strata_.push_back({.query_indices = {order.end() - count / 20, order.end()}});
    if (requirements.rare_stratum_variance) {
      FindRareStrata(order, *requirements.rare_stratum_variance);
    }
  }
  std::erase_if(strata_, [](const Stratum& stratum) {
    return stratum.query_indices.size() < kMinStratumSize;
  });
  frequent_indices_ = FindFrequentQueries(queries);
}

void RequirementChecker::FindRareStrata(std::span<const size_t> order, double recall_variance) {
  const double target = requirements_.mean_recall;
  for (const double share : kRareStratumShares) {
    const auto indices = order.last(std::lround(share * static_cast<double>(order.size())));
    if (indices.size() < kMinRareStratumSize) return;
    Stratum stratum{.query_indices = {indices.begin(), indices.end()}};
    // The codes or the groups may limit the recall, and the lists near that limit gain little.
    const double saturated_recall =
        stratum.EstimateMean(max_recalls_, 0) - kSaturationMissShare * (1 - target);
    const double error = std::sqrt(recall_variance / stratum.GetQueryCount());
    const double margin = std::min(
        std::max(error, kRareStratumErrorCount * error - kRareStratumMissShare * (1 - target)),
        kMaxRareMarginShare * (saturated_recall - target));
    if (margin > 0) rare_strata_.push_back({std::move(stratum), target + margin});
  }
}

std::vector<double> RequirementChecker::ComputeSlacks(std::span<const double> recalls) const {
  const double target = requirements_.mean_recall;
  const Margin& margin = requirements_.mean_margin;
  const double measured_bound = GetLowerBound(recalls, margin, /*assumes_unseen_failure=*/false);
  std::vector<double> slacks = {
      std::max(GetLowerBound(recalls, margin) - target,
               GetMinRecallSlack(recalls, target, measured_bound - target))};
  for (const auto& [level, share] : requirements_.shares) {
    std::vector<double> successes(recalls.size());
    for (size_t i = 0; i < recalls.size(); ++i) {
      successes[i] = IsRecallBelow(recalls[i], level) ? 0 : 1;
    }
    slacks.push_back(
        kShareSlackScale *
        std::max(GetLowerBound(successes, requirements_.share_margin) - share,
                 GetMinRecallSlack(recalls, level, GetLowerBound(successes, {}) - share)));
  }
  if (requirements_.stratum_error_count) {
    AppendStratumSlacks(recalls, *requirements_.stratum_error_count, slacks);
  }
  for (const auto& [stratum, min_recall] : rare_strata_) {
    slacks.push_back(stratum.EstimateMean(recalls, 0) - min_recall);
  }
  return slacks;
}

double RequirementChecker::GetReachableRecall(double level, double max_recall) const {
  if (!IsRecallBelow(max_recall, level)) return level;
  return max_recall - kSaturationMissShare * (1 - requirements_.mean_recall);
}

// A few hundred queries cannot bound a rate of 1% however good they are, so a sample in which every
// query exceeds `level` by a third of the remaining recall is also accepted.
double RequirementChecker::GetMinRecallSlack(std::span<const double> recalls, double level,
                                             double measured_slack) const {
  const double min_recall = level + (1 - level) / 3;
  if (!requirements_.accepts_saturation) return std::ranges::min(recalls) - min_recall;
  double slack = measured_slack;
  for (size_t i = 0; i < recalls.size(); ++i) {
    slack = std::min(slack, recalls[i] - GetReachableRecall(min_recall, max_recalls_[i]));
  }
  return slack;
}

void RequirementChecker::AppendStratumSlacks(std::span<const double> recalls, double error_count,
                                             std::vector<double>& slacks) const {
  const double target = requirements_.mean_recall;
  SampleMoments overall;
  for (const double recall : recalls) overall.AddValue(recall);
  const double max_mean = std::accumulate(max_recalls_.begin(), max_recalls_.end(), 0.0) /
                          static_cast<double>(max_recalls_.size());
  for (const Stratum& stratum : strata_) {
    const double standard_error = std::sqrt(overall.GetVariance() / stratum.GetQueryCount());
    const double min_recall =
        requirements_.accepts_saturation
            ? std::max(GetReachableRecall(target, stratum.EstimateMean(max_recalls_, max_mean)),
                       target - kSaturatedStratumErrorCount * standard_error)
            : target + error_count * standard_error;
    slacks.push_back(stratum.EstimateMean(recalls, overall.GetMean()) - min_recall);
  }
  // The recall of one query has no sampling error.
  for (const size_t index : frequent_indices_) {
    slacks.push_back(recalls[index] - GetReachableRecall(target, max_recalls_[index]));
  }
}

// Of the lower of the unweighted and the weighted mean. The most frequent queries are all in the
// sample, so their weights add no sampling error.
double RequirementChecker::GetLowerBound(std::span<const double> values, const Margin& margin,
                                         bool assumes_unseen_failure) const {
  SampleMoments moments;
  for (const size_t i : distinct_indices_) moments.AddValue(values[i]);
  double weighted_mean = 0;
  for (size_t i = 0; i < values.size(); ++i) {
    weighted_mean += values[i] * queries_[i].weight / total_weight_;
  }
  const double weighted_shortfall = std::max(0.0, moments.GetMean() - weighted_mean);
  // One more query, with no recall, stands for the rare failures that the sample may lack.
  if (assumes_unseen_failure && margin.standard_error_count > 0) moments.AddValue(0);
  const double inverse_count =
      1 / static_cast<double>(moments.count()) + 1 / margin.fresh_query_count;
  return moments.GetMean() - weighted_shortfall -
         margin.standard_error_count * std::sqrt(moments.GetVariance() * inverse_count);
}

}  // namespace flashvec
