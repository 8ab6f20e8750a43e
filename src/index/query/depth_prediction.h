// Predicts from the first batch of a request how deep its exact answer is among the nearest rows of
// each vector. See journal/request-plan.md.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "index/query/request_merge.h"

namespace flashvec {

// The eligible rows of one vector as a function of the radius, including those that its scans have
// missed or omitted.
class DepthCurve {
 public:
  // The scans of `vector` have the lists of `k`. Its `results` must outlive this object.
  DepthCurve(const VectorResults& vector, size_t k);

  // Nondecreasing. `radius` includes VectorResults::distance_offset.
  double EstimateDepth(double radius) const;
  // The distances of the first and the last result, or an empty range.
  double min_radius() const { return min_radius_; }
  double max_radius() const { return max_radius_; }

 private:
  std::span<const float> distances_;
  double offset_;
  double min_radius_;
  double max_radius_;
  // The scans miss few of this many first rows. After them, the depth doubles with each
  // `doubling_distance_`, unless that is 0.
  size_t anchor_count_ = 0;
  double doubling_distance_ = 0;
};

// The sum of all depths once `answer`, whose depths sum to `total_depth`, has `k` rows.
double PredictTotalDepth(size_t k, const RequestAnswer& answer, double total_depth);

// Returns the depth of each of `curves` at the radius where these sum to `total_depth`.
std::vector<double> SplitDepth(std::span<const DepthCurve> curves, double total_depth);

}  // namespace flashvec
