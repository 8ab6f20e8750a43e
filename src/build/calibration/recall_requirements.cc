#include "build/calibration/recall_requirements.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "index/recall_promise.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The mean of a smaller stratum is mostly noise.
constexpr size_t kMinStratumSize = 15;
// The lowest of many noisy means is far below its true value, so the estimate for a cluster
// includes this many queries with the overall mean.
constexpr double kClusterPriorQueryCount = 50;
// The audit tests a kind of query from 2% of the requests, and a round's share is an estimate.
constexpr double kMinFrequentQueryShare = 0.015;
// The largest ratio between the values of k of two adjacent knots.
constexpr double kMaxKnotRatio = 10.0 / 3;
// The lists that a share needs also raise the mean, so a share counts as more violated.
constexpr double kShareSlackScale = 10;

// A few hundred queries cannot bound a rate of 1% however good they are, so a sample in which every
// query exceeds `level` by a third of the remaining recall is also accepted.
double GetMinRecallSlack(std::span<const double> recalls, double level) {
  return std::ranges::min(recalls) - (level + (1 - level) / 3);
}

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

double RecallRequirements::GetStratumGap() const { return std::min(0.01, (1 - mean_recall) / 5); }

RequirementChecker::RequirementChecker(std::span<const FitQuery> queries,
                                       std::span<const double> difficulties,
                                       const RecallRequirements& requirements)
    : queries_(queries), requirements_(requirements), strata_(kQueryClusterCount) {
  for (size_t i = 0; i < queries.size(); ++i) {
    strata_[queries[i].cluster].query_indices.push_back(i);
    total_weight_ += queries[i].weight;
  }
  std::vector<size_t> order(queries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return difficulties[i]; });
  if (difficulties[order.front()] < difficulties[order.back()]) {
    const ptrdiff_t count = std::ssize(order);
    for (int i = 0; i < 5; ++i) {
      strata_.push_back({Stratum::Kind::kFifth,
                         {order.begin() + count * i / 5, order.begin() + count * (i + 1) / 5}});
    }
    strata_.push_back({Stratum::Kind::kHardestTwentieth, {order.end() - count / 20, order.end()}});
  }
  std::erase_if(strata_, [](const Stratum& stratum) {
    return stratum.query_indices.size() < kMinStratumSize;
  });
  FindFrequentQueries();
}

void RequirementChecker::FindFrequentQueries() {
  std::map<uint32_t, FrequentQuery> query_by_repeat_id;
  for (size_t i = 0; i < queries_.size(); ++i) {
    if (const std::optional<uint32_t> repeat_id = queries_[i].repeat_id) {
      const auto [entry, is_new] = query_by_repeat_id.try_emplace(*repeat_id, FrequentQuery{i});
      entry->second.request_share += queries_[i].weight / total_weight_;
      if (!is_new) continue;
    }
    distinct_indices_.push_back(i);
  }
  for (const auto& [repeat_id, query] : query_by_repeat_id) {
    if (query.request_share >= kMinFrequentQueryShare) frequent_queries_.push_back(query);
  }
}

std::vector<double> RequirementChecker::ComputeSlacks(std::span<const double> recalls) const {
  const double target = requirements_.mean_recall;
  const double mean_slack = std::max(GetLowerBound(recalls, requirements_.mean_margin) - target,
                                     GetMinRecallSlack(recalls, target));
  std::vector<double> slacks = {mean_slack};
  for (const auto& [level, share] : requirements_.shares) {
    std::vector<double> successes(recalls.size());
    for (size_t i = 0; i < recalls.size(); ++i) {
      successes[i] = IsRecallBelow(recalls[i], level) ? 0 : 1;
    }
    slacks.push_back(kShareSlackScale *
                     std::max(GetLowerBound(successes, requirements_.share_margin) - share,
                              GetMinRecallSlack(recalls, level)));
  }
  if (requirements_.stratum_error_count) {
    AppendStratumSlacks(recalls, *requirements_.stratum_error_count, mean_slack, slacks);
  }
  return slacks;
}

void RequirementChecker::AppendStratumSlacks(std::span<const double> recalls, double error_count,
                                             double mean_slack, std::vector<double>& slacks) const {
  SampleMoments overall;
  for (const double recall : recalls) overall.AddValue(recall);
  for (const Stratum& stratum : strata_) {
    double deviation_sum = 0;
    for (const size_t i : stratum.query_indices) deviation_sum += recalls[i] - overall.GetMean();
    const auto size = static_cast<double>(stratum.query_indices.size());
    const double count =
        size + (stratum.kind == Stratum::Kind::kCluster ? kClusterPriorQueryCount : 0);
    const double deviation = deviation_sum / count;
    const double margin = error_count * std::sqrt(overall.GetVariance() / count);
    // The recall of the hardest twentieth can be nearly flat in its list count, which sets the tail
    // latency, so it gets the whole gap.
    const double min_recall =
        stratum.kind == Stratum::Kind::kHardestTwentieth
            ? requirements_.mean_recall - requirements_.GetStratumGap() + std::min(0.0, margin)
            : requirements_.GetStratumRecall() + margin;
    slacks.push_back(overall.GetMean() + deviation - min_recall);
    const double other_count = static_cast<double>(recalls.size()) - size;
    // `mean_slack` already has a margin, so a negative one allows for the noise of the deviation.
    slacks.push_back(mean_slack + (deviation - 2 * std::min(0.0, margin)) * 2 * size /
                                      std::max(2 * size, other_count));
  }
  // The recall of one query has no sampling error.
  for (const auto& [index, share] : frequent_queries_) {
    const double max_recall = *queries_[index].curve->recalls().rbegin();
    slacks.push_back(recalls[index] - std::min(requirements_.GetStratumRecall(),
                                               max_recall - requirements_.GetStratumGap()));
  }
}

// Of the lower of the unweighted and the weighted mean. The most frequent queries are all in the
// sample, so their weights add no sampling error.
double RequirementChecker::GetLowerBound(std::span<const double> values,
                                         const Margin& margin) const {
  SampleMoments moments;
  for (const size_t i : distinct_indices_) moments.AddValue(values[i]);
  double weighted_mean = 0;
  for (size_t i = 0; i < values.size(); ++i) {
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

}  // namespace flashvec
