// Estimates the distances from one query to the entries of residual-encoded lists.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"

namespace flashvec {

// Not thread-safe. Allocates only while its buffers grow.
class ResidualScorer {
 public:
  // The buffers that scoring one list overwrites.
  struct Scratch {
    std::vector<float> query_residual;
    // The query's distance to the reference point and, under the inner product, its component
    // along that point.
    float reference_distance = 0;
    float radial_component = 0;
    // For each field: the offset of its column from the first code word, the arguments of its
    // TrellisDecoder, its first dimension and its scale.
    std::vector<uint32_t> column_offsets;
    std::vector<uint32_t> shift_indices;
    std::vector<uint32_t> width_indices;
    std::vector<uint32_t> first_dimensions;
    std::vector<float> scales;
    // For each dimension of each field.
    std::vector<float> weights;
    std::vector<int8_t> high_weights;
    std::vector<int8_t> low_weights;
  };

  // `codec` and the canonical `query` must stay alive until the last call of ScoreList.
  void Reset(const Codec& codec, std::span<const float> query);

  // Writes an estimate for each entry of the verified `list`, the same on every CPU. May overwrite
  // `distances` up to the next multiple of kMaxLaneCount. Prefetches `next_data` meanwhile.
  void ScoreList(const ListHeader& header, const char* list, std::span<const char> next_data,
                 float* distances);

  // That of the last ScoreList call for a list with entries.
  const Scratch& scratch() const { return scratch_; }

 private:
  // Transforms the query on first use. A query's lists use only a few of the transforms.
  const float* GetTransformedQuery(size_t transform_index);

  const Codec* codec_ = nullptr;
  std::span<const float> query_;
  std::vector<bool> is_transformed_;
  std::vector<float> transformed_queries_;  // [transform count, padded dimension]
  Scratch scratch_;
};

}  // namespace flashvec
