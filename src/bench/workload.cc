#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "util/hash.h"

namespace flashvec {

Workload::Workload(MatrixView queries, const WorkloadOptions& options)
    : queries_(queries), options_(options), cumulative_weights_(queries.row_count()) {
  CHECK_GT(queries.row_count(), 0U);
  CHECK_LE(options.min_k, options.max_k);
  double total_weight = 0;
  for (size_t rank = 0; rank < cumulative_weights_.size(); ++rank) {
    total_weight += std::pow(static_cast<double>(rank + 1), -options.zipf_exponent);
    cumulative_weights_[rank] = total_weight;
  }
}

BenchRequest Workload::DrawRequest(Duration offset, Random& random) const {
  BenchRequest request{.offset = offset};
  request.k = options_.min_k + random.NextBelow(uint64_t{options_.max_k} - options_.min_k + 1);
  if (DrawHotItem(offset, random, request.query_index)) {
    request.perturbation_seed = random.NextBits() | 1;
  } else {
    request.query_index = DrawPopularQuery(offset, random);
  }
  return request;
}

uint32_t Workload::DrawPopularQuery(Duration offset, Random& random) const {
  const uint64_t query_count = queries_.row_count();
  const double weight = random.NextUniform() * cumulative_weights_.back();
  const uint64_t rank =
      std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();

  // Each second has its own random affine permutation of the ranks, which needs no shared state.
  const auto second = std::chrono::floor<std::chrono::seconds>(offset).count();
  Random permutation(CombineHashes(options_.seed, second));
  const uint64_t shift = permutation.NextBelow(query_count);
  uint64_t stride = permutation.NextBelow(query_count);
  while (std::gcd(stride, query_count) != 1) stride = permutation.NextBelow(query_count);
  return (rank * stride + shift) % query_count;
}

bool Workload::DrawHotItem(Duration offset, Random& random, uint32_t& query_index) const {
  const HotSpotOptions& hot_spot = options_.hot_spot;
  if (hot_spot.item_count == 0 || offset < hot_spot.start ||
      random.NextUniform() >= hot_spot.traffic_share) {
    return false;
  }
  int64_t move_index = (offset - hot_spot.start) / hot_spot.period;
  const Duration time_since_move = (offset - hot_spot.start) % hot_spot.period;
  if (random.NextUniform() * ToSeconds(hot_spot.ramp) > ToSeconds(time_since_move)) --move_index;
  if (move_index < 0) return false;

  const uint64_t item = move_index * hot_spot.item_count + random.NextBelow(hot_spot.item_count);
  query_index = CombineHashes(~options_.seed, item) % queries_.row_count();
  return true;
}

absl::StatusOr<std::vector<BenchRequest>> Workload::DrawSchedule(double rate_qps,
                                                                 Duration duration) const {
  if (rate_qps * ToSeconds(duration) > kMaxRequestCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%g queries/s for %g s exceed the limit of %d requests per run", rate_qps,
                        ToSeconds(duration), kMaxRequestCount));
  }
  Random random(options_.seed + MixBits(options_.generator_index));
  std::vector<BenchRequest> schedule;
  for (double seconds = 0;;) {
    seconds -= std::log1p(-random.NextUniform()) / rate_qps;
    if (seconds >= ToSeconds(duration)) return schedule;
    schedule.push_back(DrawRequest(FromSeconds(seconds), random));
  }
}

std::span<const float> Workload::GetVector(const BenchRequest& request,
                                           std::vector<float>& buffer) const {
  const std::span<const float> query = queries_.row(request.query_index);
  if (request.perturbation_seed == 0) return query;

  const float squared_norm = std::inner_product(query.begin(), query.end(), query.begin(), 0.0F);
  const float sigma = options_.hot_spot.spread * std::sqrt(squared_norm / query.size());
  Random random(request.perturbation_seed);
  buffer.assign(query.begin(), query.end());
  for (float& component : buffer) component += sigma * random.NextGaussian();
  return buffer;
}

}  // namespace flashvec
