#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <vector>

#include "util/matrix.h"
#include "util/random.h"

namespace flashvec {

// Returns min(max_row_count, rows.row_count()) distinct rows in random order.
inline Matrix SampleRows(MatrixView rows, size_t max_row_count, uint64_t seed) {
  std::vector<size_t> indices(rows.row_count());
  std::iota(indices.begin(), indices.end(), 0);
  Random(seed).Shuffle(indices);
  indices.resize(std::min(indices.size(), max_row_count));
  return GatherRows(rows, indices);
}

}  // namespace flashvec
