#include "index/query/deep_probe.h"

#include <algorithm>
#include <limits>

#include <absl/container/flat_hash_set.h>

namespace flashvec {
namespace {

constexpr size_t kDepthFactor = 3;

// Misses fall about in proportion to the lists read, so a deep probe finds only 1 - 1/kDepthFactor
// of the neighbors that an answer lacks.
constexpr double kMissesPerLostOverlap = kDepthFactor / (kDepthFactor - 1.0);

uint32_t ScaleCount(size_t count) {
  return std::clamp<size_t>(kDepthFactor * count, 1, std::numeric_limits<uint32_t>::max());
}

}  // namespace

ProbeModel CreateDeepProbeModel(const ProbeModel& model, size_t k, size_t list_count) {
  // Within the same home, a deep probe could not find the neighbors that the home lacks.
  return model.CopyWithFixedCounts(ScaleCount(model.GetGroupCount(k)), ScaleCount(list_count))
      .CopyWithoutHomeSkipping();
}

double ComputeOverlap(std::span<const uint64_t> ids, std::span<const uint64_t> deep_ids) {
  if (deep_ids.empty()) return 1;
  const absl::flat_hash_set<uint64_t> id_set(ids.begin(), ids.end());
  const auto shared_count =
      std::ranges::count_if(deep_ids, [&](uint64_t id) { return id_set.contains(id); });
  return static_cast<double>(shared_count) / static_cast<double>(deep_ids.size());
}

double EstimateRecall(const pb::RecallReport& report, size_t k, double overlap) {
  double recall = overlap;
  double nearest_ratio = std::numeric_limits<double>::infinity();
  for (const pb::RecallAtK& result : report.results()) {
    const double ratio =
        std::max(static_cast<double>(k) / result.k(), result.k() / static_cast<double>(k));
    if (!result.has_deep_overlap_mean() || ratio >= nearest_ratio) continue;
    nearest_ratio = ratio;
    recall = result.recall_mean() + kMissesPerLostOverlap * (overlap - result.deep_overlap_mean());
  }
  return recall;
}

}  // namespace flashvec
