#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include <absl/container/flat_hash_map.h>

#include "index/scan/merge.h"

namespace flashvec {

// Averages the estimates of each id's distance with the inverses of their variances as weights. It
// is slower than a CopyAverager, and more precise if some copies are in distant lists. Sums are in
// the order of addition. Not thread-safe.
class WeightedAverager {
 public:
  explicit WeightedAverager(size_t expected_id_count) : totals_(expected_id_count) {}

  // `error` is the positive standard error of `distance`.
  void AddEstimate(uint64_t id, float distance, float error);
  bool ContainsId(uint64_t id) const { return totals_.contains(id); }

  // Like the function SelectNearest, and also sets the `errors` of `result`. A mean above
  // `max_mean` is lowered to it, but not below the smallest estimate of its id.
  void SelectNearest(size_t limit, float max_mean, ShardResult& result) const;

 private:
  struct Totals {
    double weighted_sum = 0;
    double weight = 0;
    float min_distance = std::numeric_limits<float>::infinity();
  };

  absl::flat_hash_map<uint64_t, Totals> totals_;
};

}  // namespace flashvec
