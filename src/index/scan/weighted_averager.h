#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

#include "index/encoding/residual_error.h"
#include "index/scan/id_table.h"
#include "index/scan/merge.h"

namespace flashvec {

// Averages the estimates of each id's distance with the inverses of their variances as weights. It
// is slower than a CopyAverager, and more precise if some copies are in distant lists. Sums are in
// the order of addition. Not thread-safe.
class WeightedAverager {
 public:
  void Reset(size_t max_id_count) {
    id_table_.Reset(max_id_count);
    totals_.assign(max_id_count, {});
  }

  // Numbers the ids. The caller inserts them.
  IdTable& id_table() { return id_table_; }

  // Every id needs one. `error` is that of `distance`.
  void AddEstimate(size_t index, float distance, DistanceError error);

  // Like the function SelectNearest, and also sets the `errors` of `result`. A mean above
  // `max_mean` is lowered to it, but not below the smallest estimate of its id.
  void SelectNearest(size_t limit, float max_mean, ShardResult& result) const;

 private:
  struct Totals {
    double weighted_sum = 0;
    double weight = 0;
    // Over the estimates, with the weight w and the shared error s: the sums of w s and (w s)^2.
    double shared_sum = 0;
    double shared_square_sum = 0;
    float min_distance = std::numeric_limits<float>::infinity();
  };

  IdTable id_table_;
  std::vector<Totals> totals_;
};

}  // namespace flashvec
