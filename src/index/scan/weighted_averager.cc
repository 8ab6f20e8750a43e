#include "index/scan/weighted_averager.h"

#include <algorithm>
#include <cmath>

namespace flashvec {

size_t WeightedAverager::AddId(uint64_t id) {
  const auto [entry, is_new] = indices_.try_emplace(id, ids_.size());
  if (is_new) {
    ids_.push_back(id);
    totals_.emplace_back();
  }
  return entry->second;
}

void WeightedAverager::AddEstimate(size_t index, float distance, float error) {
  Totals& totals = totals_[index];
  const double weight = 1 / (double{error} * error);
  totals.weighted_sum += weight * distance;
  totals.weight += weight;
  totals.min_distance = std::min(totals.min_distance, distance);
}

void WeightedAverager::SelectNearest(size_t limit, float max_mean, ShardResult& result) const {
  std::vector<float> means;
  means.reserve(totals_.size());
  for (const Totals& totals : totals_) {
    const auto mean = static_cast<float>(totals.weighted_sum / totals.weight);
    means.push_back(std::max(totals.min_distance, std::min(mean, max_mean)));
  }
  flashvec::SelectNearest({ids_, means}, limit, result);
  for (const uint64_t id : result.ids) {
    result.errors.push_back(
        std::max(std::numeric_limits<float>::min(),
                 static_cast<float>(1 / std::sqrt(totals_[indices_.at(id)].weight))));
  }
}

}  // namespace flashvec
