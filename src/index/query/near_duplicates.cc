#include "index/query/near_duplicates.h"

#include <algorithm>

#include "index/query/miss_estimate.h"

namespace flashvec {
namespace {

// Chance seldom makes the misses at the cutoff this multiple of those that the density predicts.
constexpr double kMinMissRatio = 4;

}  // namespace

bool EndsAmongNearDuplicates(const MergedResult& sample, size_t k, double allowed_miss_rate) {
  if (sample.errors.size() <= k) return false;
  const double cutoff = (double{sample.distances[k - 1]} + sample.distances[k]) / 2;
  // A miss needs a crossing in each direction.
  double result_crossing_count = 0;
  double further_crossing_count = 0;
  for (size_t i = 0; i < sample.errors.size(); ++i) {
    if (!(sample.errors[i] > 0)) continue;
    (i < k ? result_crossing_count : further_crossing_count) +=
        EstimateCrossingProbability(sample.distances[i] - cutoff, sample.errors[i]);
  }
  const double miss_rate =
      std::min(result_crossing_count, further_crossing_count) / static_cast<double>(k);
  return miss_rate > std::max(allowed_miss_rate, kMinMissRatio * EstimateCodeMissRate(sample, k));
}

}  // namespace flashvec
