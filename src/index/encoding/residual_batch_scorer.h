// Estimates the distances from several queries to the entries of residual-encoded lists. It decodes
// a list once for all, and prepares their weights in the lanes of one SIMD vector.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "util/matrix.h"

namespace flashvec {

// Not thread-safe. Allocates only while its buffers grow.
class ResidualBatchScorer {
 public:
  // The buffers that scoring one list overwrites. The arrays of queries have `lane_count` columns.
  struct Scratch {
    size_t lane_count = 0;
    std::vector<float> reference;
    // [padded dimension, lane]
    std::vector<float> query_residuals;
    // [lane]
    std::vector<float> reference_distances;
    std::vector<float> radial_components;
    std::vector<float> product_scales;
    std::vector<int32_t> weight_sums;
    // [field, lane, kQuadSize]
    std::vector<int8_t> weights;
    // [field, entry of a tile]
    std::vector<uint32_t> levels;
  };

  // Its weights have 8 bits.
  static bool CanScoreList(const Codec& codec, const ListHeader& header) {
    return codec.encoding() == kResidualEncoding && header.residual.needs_wide_weights == 0;
  }

  // `codec` must stay alive until the last call. `queries` are like that of ResidualScorer::Reset.
  void Reset(const Codec& codec, Matrix queries);

  // Writes the estimates of ResidualScorer::ScoreList, to within the rounding of the weights and
  // the same on every CPU. `distances` is [query, entry count rounded up to kMaxLaneCount].
  void ScoreList(const ListHeader& header, const char* list, float* distances);

 private:
  const Codec* codec_ = nullptr;
  Matrix queries_;
  // By transform: [padded dimension, lane], or empty until its first use.
  std::vector<std::vector<float>> transformed_queries_;
  Scratch scratch_;
};

}  // namespace flashvec
