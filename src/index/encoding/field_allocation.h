// Divides the code words of a list's entries among its quads.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "index/encoding/residual_format.h"

namespace flashvec {

struct QuadStatistics {
  // Of each dimension, over the list's entries. Positive.
  float variance = 0;
  // The expected square of the query's component, which multiplies the quad's errors. Positive.
  float importance = 0;
};

// QuadStatistics::importance of a quad with this multiple of the mean variance. A query that reads
// the list is distributed partly like its entries and partly isotropically, more so under inner
// product, where it need not lie near them.
inline float GetQuadImportance(Metric metric, float relative_variance) {
  return relative_variance + (metric == kInnerProduct ? 1 : 0.3F);
}

struct FieldAllocation {
  // In chain order: by layer, then by quad. No field crosses a byte boundary, which saves a
  // quarter of the scan time and costs 0.02 bits of precision (journal/scan-kernel.md).
  std::vector<Field> fields;
  std::array<size_t, kMaxLayerCount> layer_sizes{};
  size_t max_quad_width = 0;
  // The fields' scales suit values that have been multiplied by this.
  float value_scale = 0;
};

// Greedily minimizes the sum of importance * squared error. All three sizes are positive.
FieldAllocation AllocateFields(std::span<const QuadStatistics> quads, size_t word_count,
                               size_t max_field_count);

// Of each dimension of a quad, in the units of its fields' scales.
struct QuadVariances {
  float value = 0;
  float error = 0;
};

// For a quad to which AllocateFields gave 1 to kMaxQuadWidth bits, and `first_scale` in layer 0.
QuadVariances InferQuadVariances(size_t width, float first_scale);

}  // namespace flashvec
