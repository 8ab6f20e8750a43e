#include "index/query/repetition_check.h"

#include <algorithm>
#include <utility>

#include "index/query/convergence_check.h"

namespace flashvec {
namespace {

// Twice the lists divide the number of missed rows by about this.
constexpr double kMissRatioPerDoubling = 2.8;
// The limits of the share of the promise's miss rate that unread lists may cause. Between them, it
// is what the codes leave of kMaxTotalMissShare.
constexpr double kMinRoutingMissShare = 0.15;
constexpr double kMaxRoutingMissShare = 0.5;
constexpr double kMaxTotalMissShare = 0.9;

// The second term matters for a small k: no new id only shows that under about one was missing.
double EstimateMissCount(double new_id_count, double previous_miss_count) {
  return new_id_count / (kMissRatioPerDoubling - 1) +
         std::min(1.0, previous_miss_count) / kMissRatioPerDoubling;
}

}  // namespace

size_t GetMinCheckedK(const pb::RecallPromise& promise) {
  return std::max<size_t>(promise.min_k(), GetMinSampleSize(promise));
}

bool RepetitionCheck::AddScans(const Inputs& inputs) {
  const auto& [promise, scans, nearest, k, min_k, probe_k, exclude_ids, code_miss_rate] = inputs;
  const size_t sample_size = std::max(k, GetMinSampleSize(promise));
  const size_t result_count = std::min(nearest.ids.size(), comparable_count_);
  const bool is_truncated =
      std::ranges::any_of(scans, [](const ShardTask& scan) { return scan.result.is_truncated; });
  comparable_count_ = is_truncated ? nearest.ids.size() : sample_size;
  double new_id_count = 0;
  double max_prefix_miss_rate = 0;
  // Results at the last distance are interchangeable.
  for (size_t i = 0; i < result_count && nearest.distances[i] < nearest.distances.back(); ++i) {
    if (!found_ids_.contains(nearest.ids[i])) ++new_id_count;
    if (!min_k || i + 1 < *min_k) continue;
    max_prefix_miss_rate =
        std::max(max_prefix_miss_rate, EstimateMissCount(new_id_count, /*previous_miss_count=*/1) /
                                           static_cast<double>(i + 1));
  }
  new_id_count *= static_cast<double>(k) / static_cast<double>(std::max<size_t>(result_count, 1));
  // Excluded ids are usually earlier pages, and every row that those missed is among the nearest k.
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; const uint64_t id : scan.result.ids) {
      const bool is_nearer = scan.result.distances[i++] < nearest.distances.back();
      if (found_ids_.insert(id).second && is_nearer && exclude_ids.contains(id)) ++new_id_count;
    }
  }

  const double miss_rate = GetMissRate(promise);
  if (!std::exchange(has_scans_, true)) {
    const auto count = static_cast<double>(std::min(nearest.excluded_count, exclude_ids.size()));
    expected_miss_count_ = miss_rate * count * count / static_cast<double>(probe_k);
    return false;
  }
  expected_miss_count_ = EstimateMissCount(new_id_count, min_k ? 1 : expected_miss_count_);
  const double routing_share = std::clamp(kMaxTotalMissShare - code_miss_rate / miss_rate,
                                          kMinRoutingMissShare, kMaxRoutingMissShare);
  // The few eligible rows of the lists in a denied region are copies from far away.
  return (is_truncated || nearest.ids.size() >= sample_size) &&
         std::max(max_prefix_miss_rate, expected_miss_count_ / static_cast<double>(k)) <=
             routing_share * miss_rate;
}

}  // namespace flashvec
