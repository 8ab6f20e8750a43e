// What the metric means for clustering and routing.
#pragma once

#include <span>
#include <vector>

#include "index/centroid_block.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the canonical `query` in the form in which it is compared with cells: unchanged, or for
// inner product scaled to unit length in `buffer`.
std::span<const float> PrepareRoutingQuery(Metric metric, std::span<const float> query,
                                           std::vector<float>& buffer);

// Appends to `cells` the cell of a list with the non-empty `entries`.
void AppendListCell(PairFunction function, MatrixView entries, Cells& cells);

// Appends to `parents` a cell whose score predicts the best score of the non-empty `children`.
void AppendParentCell(PairFunction function, const Cells& children, Cells& parents);

}  // namespace flashvec
