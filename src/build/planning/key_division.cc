#include "build/planning/key_division.h"

#include <algorithm>
#include <numeric>

#include "build/task/task_limits.h"

namespace flashvec {

size_t GetMaxKeyedTaskCount(uint64_t vector_count) {
  return std::clamp<uint64_t>(vector_count / 350'000, 768, GetMaxStageTaskCount(vector_count));
}

std::vector<uint64_t> EstimateKeyCosts(uint32_t key_count, BlobSpan blobs) {
  // A task samples the queries of a partition that has very many.
  constexpr uint64_t kMaxRelativeBytes = 12;
  std::vector<uint64_t> costs(key_count);
  for (const pb::Blob& blob : blobs) {
    if (blob.key() < key_count) costs[blob.key()] += GetBlobBytes(blob);
  }
  const uint64_t mean_bytes = 1 + SumBlobBytes(blobs) / std::max(key_count, 1U);
  for (uint64_t& cost : costs) {
    cost = mean_bytes + 2 * std::min(cost, kMaxRelativeBytes * mean_bytes);
  }
  return costs;
}

// Guided self-scheduling. With T = `max_task_count`, the tasks of the full cost and of the least
// each number at most T/4, and those between them T/4 * ln(6) < T/2.
std::vector<uint32_t> DivideKeys(std::span<const uint64_t> key_costs, size_t max_task_count) {
  if (key_costs.size() <= max_task_count) return std::vector<uint32_t>(key_costs.size(), 1);
  uint64_t remaining_cost = std::reduce(key_costs.begin(), key_costs.end());
  const uint64_t max_cost = DivideRoundingUp(2 * remaining_cost, max_task_count);
  std::vector<uint32_t> sizes;
  while (!key_costs.empty()) {
    const uint64_t target_cost = std::clamp(DivideRoundingUp(4 * remaining_cost, max_task_count),
                                            DivideRoundingUp(max_cost, 6), max_cost);
    uint32_t size = 0;
    uint64_t cost = 0;
    while (size < key_costs.size() && cost < target_cost) cost += key_costs[size++];
    sizes.push_back(size);
    remaining_cost -= cost;
    key_costs = key_costs.subspan(size);
  }
  return sizes;
}

}  // namespace flashvec
