#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "flashvec/internal/codec.pb.h"
#include "util/matrix.h"

namespace flashvec {

// Clusters the non-empty `sample` and fits one transform to each cluster: its principal axes in
// order of descending variance, mixed within each quad. Local axes save about 0.2 bits per
// dimension over global ones (journal/residual-codes.md). The result depends neither on
// `thread_count` nor on the CPU.
std::vector<pb::Transform> TrainTransforms(MatrixView sample, uint64_t seed, size_t thread_count);

}  // namespace flashvec
