#include "index/clustering/list_prices.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <vector>

#include "util/portable_math.h"

namespace flashvec {
namespace {

constexpr uint32_t kTrialCount = 12;
// The time of a small build goes to the number of its stages, and its queries are cheap anyway.
constexpr uint64_t kMinFullyTrainedRowCount = 1'000'000;
constexpr uint32_t kMediumIndexTrialCount = 4;
constexpr uint32_t kSmallIndexTrialCount = 2;
constexpr uint64_t kMaxSmallIndexRowCount = 200'000;
// The demand, relative to capacity, at which nearly all lists fill despite sampling noise.
constexpr double kTargetDemand = 1.15;
// Rows switch readily between similar lists but hardly change their number of copies. So a list's
// own excess demand moves its price less than that of the whole neighborhood does.
constexpr double kListExponent = 0.35;
constexpr double kPartitionExponent = 0.15;
constexpr double kNeighborhoodExponent = 0.8;

// Like the binary logarithm of `demand_ratio`, but linear below 1, where lists without any demand
// would otherwise drive prices far down.
double GetLogExcess(double demand_ratio) {
  return demand_ratio > 1 ? PortableLog2(demand_ratio) : std::numbers::log2e * (demand_ratio - 1);
}

}  // namespace

uint32_t GetTrialCount(const ClusteringOptions& options, uint64_t row_count) {
  if (options.copies == 1) return 0;
  if (row_count >= kMinFullyTrainedRowCount) return kTrialCount;
  return row_count <= kMaxSmallIndexRowCount ? kSmallIndexTrialCount : kMediumIndexTrialCount;
}

void UpdatePrices(const ClusteringOptions& options, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::ListState& state) {
  std::vector<uint64_t> entry_counts(state.prices_size());
  for (const pb::CopyDemand& demand : demands) {
    for (int i = 0; i < demand.lists_size(); ++i) {
      entry_counts.at(demand.lists(i)) += demand.entry_counts(i);
    }
  }
  const double target = kTargetDemand * options.list_capacity;
  const auto hot_counts = std::span(entry_counts).first(model.hot_list_count());
  const double hot_ratio =
      (std::reduce(hot_counts.begin(), hot_counts.end()) + 1) / (target * hot_counts.size() + 1);
  state.set_cumulative_excess(state.cumulative_excess() + GetLogExcess(hot_ratio));
  for (size_t list = 0; float& price : *state.mutable_prices()) {
    price *= PortableExp2(kListExponent * GetLogExcess(entry_counts[list++] / target) +
                          kPartitionExponent * GetLogExcess(hot_ratio));
  }
}

float GetPriceFactor(std::span<const pb::PartitionEdge> neighbors,
                     const ByPartition<pb::ListState>& states) {
  double total_weight = 0;
  double sum = 0;
  for (const pb::PartitionEdge& edge : neighbors) {
    total_weight += edge.weight();
    sum += 1.0 * edge.weight() * states.at(edge.partition()).cumulative_excess();
  }
  return PortableExp2(kNeighborhoodExponent * sum / total_weight);
}

}  // namespace flashvec
