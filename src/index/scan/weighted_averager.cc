#include "index/scan/weighted_averager.h"

#include <algorithm>
#include <cmath>

namespace flashvec {

void WeightedAverager::AddEstimate(size_t index, float distance, DistanceError error) {
  Totals& totals = totals_[index];
  const double weight = 1 / (double{error.total} * error.total);
  const double weighted_shared_error = weight * error.shared;
  totals.shared_sum += weighted_shared_error;
  totals.shared_square_sum += weighted_shared_error * weighted_shared_error;
  totals.weighted_sum += weight * distance;
  totals.weight += weight;
  totals.min_distance = std::min(totals.min_distance, distance);
}

void WeightedAverager::SelectNearest(size_t limit, float max_mean, ShardResult& result) const {
  std::vector<float> means;
  means.reserve(id_table_.size());
  for (const Totals& totals : std::span(totals_).first(id_table_.size())) {
    const auto mean = static_cast<float>(totals.weighted_sum / totals.weight);
    means.push_back(std::max(totals.min_distance, std::min(mean, max_mean)));
  }
  flashvec::SelectNearest({id_table_.ids(), means}, limit, result);
  const auto get_id = [&result](size_t i) { return result.ids[i]; };
  id_table_.FindIds(result.ids.size(), get_id, [&](size_t, size_t index) {
    const Totals& totals = totals_[index];
    const double covariance = totals.shared_sum * totals.shared_sum - totals.shared_square_sum;
    const double error = std::sqrt(totals.weight + std::max(0.0, covariance)) / totals.weight;
    result.errors.push_back(std::max(std::numeric_limits<float>::min(), static_cast<float>(error)));
  });
}

}  // namespace flashvec
