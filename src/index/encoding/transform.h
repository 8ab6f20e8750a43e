// The orthogonal transform under which a list's residuals are quantized.
#pragma once

#include <cstddef>
#include <span>

#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// The int16 value of a matrix element of 1.
inline constexpr float kBasisUnit = 32767;

// The matrix acts on vectors padded with zeros to whole quads. It is block-diagonal, so that its
// size and cost grow only linearly beyond 512 dimensions. Returns the size of all blocks except the
// last, which may be smaller.
size_t GetTransformBlockSize(size_t padded_dimension);

// The size of pb::Transform::basis.
size_t GetBasisBytes(size_t padded_dimension);

// A view of a pb::Transform. Thread-safe.
class Transform {
 public:
  // `proto` must outlive the result. Returns INVALID_ARGUMENT if it does not match `dimension`.
  static absl::StatusOr<Transform> Create(const pb::Transform& proto, Metric metric,
                                          size_t dimension);

  std::span<const float> center() const { return center_; }

  // Writes [vectors.row_count(), padded dimension] values to `output`, the same on every CPU.
  // Preserves distances under the metric: except for inner product, the center is the new origin.
  void Apply(MatrixView vectors, float* output) const;

 private:
  Transform(std::span<const float> center, const char* basis, bool is_centered)
      : center_(center), basis_(basis), is_centered_(is_centered) {}

  std::span<const float> center_;
  const char* basis_;
  bool is_centered_;
};

}  // namespace flashvec
