#include "build/calibration/changed_region_gate.h"

#include <algorithm>
#include <numeric>

#include "build/calibration/recall_gate.h"
#include "index/recall_promise.h"

namespace flashvec {
namespace {

using Samples = std::span<const pb::QuerySample* const>;

// The share of the gate's queries that may check their answers, each with several times the reads.
constexpr double kMaxCheckedShare = 0.02;
// The standard error of fewer queries is too unreliable to raise the counts.
constexpr size_t kMinRegionQueryCount = 5;

uint64_t GetRegionBit(int region_index) { return uint64_t{1} << region_index; }

// The outcomes of the queries that are near any region of `region_mask`.
std::vector<SearchOutcome> CollectNearOutcomes(Samples samples, int curve_index,
                                               uint64_t region_mask) {
  std::vector<SearchOutcome> outcomes;
  for (const pb::QuerySample* sample : samples) {
    const pb::RecallCurve& curve = sample->curves(curve_index);
    if ((curve.near_region_mask() & region_mask) == 0) continue;
    outcomes.push_back({.recall = curve.recalls(0), .weight = sample->weight()});
  }
  return outcomes;
}

}  // namespace

bool ChooseCheckedRegions(Samples samples, std::span<const uint32_t> gate_ks,
                          pb::ProbeModel& model) {
  std::vector<int> checked_indices(model.changed_regions_size());
  std::iota(checked_indices.begin(), checked_indices.end(), 0);
  const double max_checked_count = std::max<double>(
      kMinRegionQueryCount, kMaxCheckedShare * static_cast<double>(samples.size()));
  bool changes_answers = false;
  for (int i = 0; i < std::ssize(gate_ks); ++i) {
    const auto count_near_queries = [&](uint64_t mask) {
      return static_cast<double>(CollectNearOutcomes(samples, i, mask).size());
    };
    // The regions with the fewest queries have the least evidence.
    std::ranges::stable_sort(checked_indices, {},
                             [&](int index) { return count_near_queries(GetRegionBit(index)); });
    uint64_t mask = 0;
    std::vector<int> kept_indices;
    for (const int index : checked_indices) {
      if (count_near_queries(mask | GetRegionBit(index)) > max_checked_count) {
        continue;
      }
      mask |= GetRegionBit(index);
      kept_indices.push_back(index);
      model.mutable_changed_regions(index)->set_max_checked_k(
          i + 1 < std::ssize(gate_ks) ? gate_ks[i + 1] - 1 : kMaxK);
    }
    checked_indices = std::move(kept_indices);
    changes_answers |= count_near_queries(mask) > 0;
  }
  return changes_answers;
}

std::vector<pb::RecallAtK> FindRemovedRegionShortfalls(Samples samples, const pb::ProbeModel& model,
                                                       std::span<const uint32_t> gate_ks,
                                                       double target) {
  std::vector<pb::RecallAtK> shortfalls;
  for (int i = 0; i < std::ssize(gate_ks); ++i) {
    for (int index = 0; index < model.changed_regions_size(); ++index) {
      const pb::ChangedRegion& region = model.changed_regions(index);
      if (!region.is_removed() || gate_ks[i] <= region.max_checked_k()) continue;
      const auto outcomes = CollectNearOutcomes(samples, i, GetRegionBit(index));
      if (outcomes.size() < kMinRegionQueryCount || !IsRecallIntervalBelow(target, outcomes)) {
        continue;
      }
      pb::RecallAtK& row = shortfalls.emplace_back();
      row.set_k(gate_ks[i]);
      row.set_recall_mean(ComputeWeightedRecall(outcomes).mean);
    }
  }
  return shortfalls;
}

bool HasUncheckedWrittenRegion(const pb::ProbeModel& model, uint32_t k) {
  return std::ranges::any_of(model.changed_regions(), [k](const pb::ChangedRegion& region) {
    return !region.is_removed() && k > region.max_checked_k();
  });
}

}  // namespace flashvec
