#include "build/calibration/group_count.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "build/calibration/recall_curve.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// Scoring a group takes RAM bandwidth and CPU; reading a list takes flash bandwidth too.
constexpr double kListsPerGroupCost = 0.025;
// Routing's share of a query's RAM bandwidth, for k up to kMaxBudgetedK.
constexpr double kMaxRoutingBytes = 1e6;
constexpr double kMaxBudgetedK = 3000;
// About two standard errors of the mean of the pilot's queries.
constexpr double kRoutingBytesHeadroom = 1.035;
// With fewer, routing fails a few queries in a thousand: too few for the pilot to see, but enough
// to make the tail rule raise every query's list count.
constexpr uint32_t kMinTailRuleGroupCount = 64;

// The effects of one group count, as means over the pilot's queries.
struct RoutingBudget {
  uint32_t group_count = 0;
  double recall_loss = 0;  // Plus one standard error.
  double cost = 0;         // In lists.
  double scanned_bytes = 0;
};

// Interpolates `values`, which were measured at kPilotGroupCounts. Losses are convex in the group
// count, so they are overestimated.
template <typename Values>
double InterpolateAt(size_t group_count, const Values& values) {
  const auto& counts = kPilotGroupCounts;
  if (group_count >= counts.back()) return values[counts.size() - 1];
  const auto upper = std::ranges::upper_bound(counts, group_count) - counts.begin();
  const double weight =
      static_cast<double>(group_count - counts[upper - 1]) / (counts[upper] - counts[upper - 1]);
  return (1 - weight) * values[upper - 1] + weight * values[upper];
}

RoutingBudget EvaluateBudget(uint32_t group_count, double miss_rate,
                             std::span<const PilotQuery> queries) {
  SampleMoments losses;
  SampleMoments costs;
  SampleMoments scanned_bytes;
  for (const PilotQuery& query : queries) {
    const size_t count = ScaleGroupCount(group_count, query.difficulty);
    const double loss = InterpolateAt(count, query.curve->routing_losses());
    losses.AddValue(loss);
    // Near the target, the miss rate is about inversely proportional to the list count.
    // A large loss costs more than in proportion, since the tail rule makes other queries pay too.
    const double loss_share = loss / miss_rate;
    costs.AddValue(query.list_count * loss_share * (1 + 2 * std::clamp(loss_share, 0.0, 1.0)) +
                   kListsPerGroupCost * count);
    scanned_bytes.AddValue(InterpolateAt(count, query.curve->routing_bytes()));
  }
  return {.group_count = group_count,
          .recall_loss = losses.GetMean() + losses.GetStandardError(),
          .cost = costs.GetMean(),
          .scanned_bytes = scanned_bytes.GetMean()};
}

}  // namespace

uint32_t ChooseGroupCount(double target, uint32_t k, std::span<const PilotQuery> queries) {
  const double miss_rate = 1 - target;
  const double byte_limit =
      kMaxRoutingBytes / kRoutingBytesHeadroom * std::max(1.0, k / kMaxBudgetedK);
  std::vector<RoutingBudget> budgets;
  for (uint32_t count = k >= kTailRuleMinK ? kMinTailRuleGroupCount : kPilotGroupCounts.front();
       count <= kPilotGroupCounts.back(); count += 1 + count / 64) {
    budgets.push_back(EvaluateBudget(count, miss_rate, queries));
  }
  // More lists cannot make up for a large loss, since it is mostly outside the scored groups.
  const double tolerated_loss = miss_rate / 16;
  const auto get_priority = [&](const RoutingBudget& budget) {
    return std::tuple(std::max(budget.recall_loss, tolerated_loss),
                      budget.scanned_bytes > byte_limit, budget.cost);
  };
  return std::ranges::min(budgets, {}, get_priority).group_count;
}

}  // namespace flashvec
