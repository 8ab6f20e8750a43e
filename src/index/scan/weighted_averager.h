#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/scan/merge.h"

namespace flashvec {

// Averages the estimates of each id's distance with the inverses of their variances as weights. It
// is slower than a CopyAverager, and more precise if some copies are in distant lists. Sums are in
// the order of addition. Not thread-safe.
class WeightedAverager {
 public:
  explicit WeightedAverager(size_t expected_id_count) : indices_(expected_id_count) {}

  // Both return the index of `id`. Adding it again changes nothing.
  size_t AddId(uint64_t id);
  std::optional<size_t> FindId(uint64_t id) const {
    const auto entry = indices_.find(id);
    return entry == indices_.end() ? std::nullopt : std::optional<size_t>(entry->second);
  }

  // Every id needs one. `error` is the positive standard error of `distance`.
  void AddEstimate(size_t index, float distance, float error);

  // Like the function SelectNearest, and also sets the `errors` of `result`. A mean above
  // `max_mean` is lowered to it, but not below the smallest estimate of its id.
  void SelectNearest(size_t limit, float max_mean, ShardResult& result) const;

 private:
  struct Totals {
    double weighted_sum = 0;
    double weight = 0;
    float min_distance = std::numeric_limits<float>::infinity();
  };

  absl::flat_hash_map<uint64_t, size_t> indices_;
  std::vector<uint64_t> ids_;
  std::vector<Totals> totals_;
};

}  // namespace flashvec
