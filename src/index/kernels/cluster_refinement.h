// Rounds of k-means for clusters that are nearly full.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "util/matrix.h"

namespace flashvec {

// Moves rows to clusters with nearer means. Before and after, each of `clusters` has 1 to
// `capacity` rows of `points`. Takes O(rows * clusters) time, and has the same result on every CPU.
void RefineClusters(MatrixView points, size_t capacity,
                    std::vector<std::vector<uint32_t>>& clusters);

}  // namespace flashvec
