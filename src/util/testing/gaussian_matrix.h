#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "util/matrix.h"
#include "util/random.h"

namespace flashvec {

// Returns vectors with standard normal components.
inline Matrix MakeGaussianMatrix(size_t row_count, size_t dimension, uint64_t seed = 1) {
  Random random(seed);
  Matrix matrix(row_count, dimension);
  std::generate_n(matrix.data(), row_count * dimension, [&] { return random.NextGaussian(); });
  return matrix;
}

}  // namespace flashvec
