// Whether the float32 distances of a scan can order a version's rows for a query; see
// journal/distance-ties.md.
#pragma once

#include <span>
#include <vector>

#include <absl/status/status.h>

#include "index/encoding/codec.h"
#include "index/kernels/exact_neighbor.h"
#include "util/matrix.h"

namespace flashvec {

// Immutable and thread-safe.
class DistanceResolution {
 public:
  // `sample` has canonical rows of the version of `codec`. Without two different rows, every query
  // is accepted.
  DistanceResolution(const pb::Codec& codec, MatrixView sample);

  // Returns INVALID_ARGUMENT, naming the norms, if the distances from the canonical `query` to
  // different rows would tie because they are too large or underflow, or if the
  // normalization of nearly parallel rows has changed their order.
  absl::Status CheckQuery(std::span<const float> query) const;

 private:
  Metric metric_;
  std::vector<float> center_;
  // The distance from `center_` within which nearly all rows are, or 0 if those are duplicates.
  double radius_ = 0;
  // Whether inner products are relative to pb::Codec::center.
  bool has_distance_origin_;
};

// Subtracts the distance between `query` and the `center` of `codec`, if it has one, as a scan of
// raw lists does. A RecallScorer would otherwise count rows as ties that such a scan can order.
void SubtractOriginDistance(const pb::Codec& codec, std::span<const float> query,
                            std::span<ExactNeighbor> neighbors);

}  // namespace flashvec
