#include "build/calibration/group_count.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "build/calibration/recall_curve.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// Scoring a group takes RAM bandwidth and CPU; reading a list takes flash bandwidth too.
constexpr double kListsPerGroupCost = 0.04;
// Routing's share of a query's RAM bandwidth, for k up to kMaxBudgetedK.
constexpr double kMaxRoutingBytes = 1e6;
constexpr double kMaxBudgetedK = 3000;
// Later queries may scan this much more than the largest of the pilot's few hundred.
constexpr double kRoutingBytesHeadroom = 1.02;
// With fewer, routing fails a few queries in a thousand: too few for the pilot to see, but enough
// to make the tail rule raise every query's list count.
constexpr uint32_t kMinTailRuleGroupCount = 64;

// The effects of one group count on the pilot's queries.
struct RoutingBudget {
  double group_count = 0;
  double recall_loss = 0;  // The mean plus one standard error.
  double extra_list_count = 0;
  double max_bytes = 0;
};

RoutingBudget SummarizeBudget(int budget_index, double miss_rate,
                              std::span<const pb::RecallCurve* const> curves,
                              std::span<const double> difficulties) {
  SampleMoments losses;
  SampleMoments extra_lists;
  uint64_t max_bytes = 0;
  for (size_t i = 0; i < curves.size(); ++i) {
    const double loss = curves[i]->routing_losses(budget_index);
    losses.AddValue(loss);
    // Near the target, the miss rate is about inversely proportional to the list count.
    extra_lists.AddValue(PortableExp2(difficulties[i]) * loss / miss_rate);
    max_bytes = std::max(max_bytes, curves[i]->routing_bytes(budget_index));
  }
  return {.group_count = static_cast<double>(kPilotGroupCounts[budget_index]),
          .recall_loss = losses.GetMean() + losses.GetStandardError(),
          .extra_list_count = extra_lists.GetMean(),
          .max_bytes = static_cast<double>(max_bytes)};
}

// Returns the budget between `lower` and `upper` that scans `max_bytes`. Losses are convex in the
// group count, so it overestimates them.
RoutingBudget InterpolateBudget(const RoutingBudget& lower, const RoutingBudget& upper,
                                double max_bytes) {
  const double weight = (max_bytes - lower.max_bytes) / (upper.max_bytes - lower.max_bytes);
  const auto interpolate = [&](double RoutingBudget::* field) {
    return lower.*field + weight * (upper.*field - lower.*field);
  };
  return {.group_count = std::floor(interpolate(&RoutingBudget::group_count)),
          .recall_loss = interpolate(&RoutingBudget::recall_loss),
          .extra_list_count = interpolate(&RoutingBudget::extra_list_count),
          .max_bytes = max_bytes};
}

}  // namespace

uint32_t ChooseGroupCount(double target, uint32_t k, std::span<const pb::RecallCurve* const> curves,
                          std::span<const double> difficulties) {
  const double miss_rate = 1 - target;
  const double byte_limit =
      kMaxRoutingBytes / kRoutingBytesHeadroom * std::max(1.0, k / kMaxBudgetedK);
  std::vector<RoutingBudget> budgets;
  for (int i = 0; i < std::ssize(kPilotGroupCounts); ++i) {
    const RoutingBudget budget = SummarizeBudget(i, miss_rate, curves, difficulties);
    if (i > 0 && budgets.back().max_bytes < byte_limit && budget.max_bytes > byte_limit) {
      budgets.push_back(InterpolateBudget(budgets.back(), budget, byte_limit));
    }
    budgets.push_back(budget);
  }
  // More lists cannot make up for a large loss, since it is mostly outside the scored groups. The
  // last budget is the reference, which loses nothing and therefore stays.
  std::erase_if(budgets, [&](const RoutingBudget& budget) {
    return budget.recall_loss > miss_rate / 16 ||
           (k >= kTailRuleMinK && budget.group_count < kMinTailRuleGroupCount);
  });
  const RoutingBudget best = std::ranges::min(budgets, {}, [&](const RoutingBudget& budget) {
    return std::pair(budget.max_bytes > byte_limit,
                     budget.extra_list_count + kListsPerGroupCost * budget.group_count);
  });
  return static_cast<uint32_t>(best.group_count);
}

}  // namespace flashvec
