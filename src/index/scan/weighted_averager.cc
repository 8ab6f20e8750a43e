#include "index/scan/weighted_averager.h"

#include <algorithm>
#include <cmath>

namespace flashvec {

void WeightedAverager::AddEstimate(uint64_t id, float distance, float error) {
  Totals& totals = totals_[id];
  const double weight = 1 / (double{error} * error);
  totals.weighted_sum += weight * distance;
  totals.weight += weight;
  totals.min_distance = std::min(totals.min_distance, distance);
}

void WeightedAverager::SelectNearest(size_t limit, float max_mean, ShardResult& result) const {
  ShardResult entries;
  for (const auto& [id, totals] : totals_) {
    const auto mean = static_cast<float>(totals.weighted_sum / totals.weight);
    entries.ids.push_back(id);
    entries.distances.push_back(std::max(totals.min_distance, std::min(mean, max_mean)));
  }
  flashvec::SelectNearest(ShardResultView::FromResult(entries), limit, result);
  for (const uint64_t id : result.ids) {
    result.errors.push_back(std::max(std::numeric_limits<float>::min(),
                                     static_cast<float>(1 / std::sqrt(totals_.at(id).weight))));
  }
}

}  // namespace flashvec
