// What the metric means for routing: the centroid and bias that stand for a set of vectors.
#pragma once

#include <span>
#include <vector>

#include "index/metric.h"
#include "index/routing/centroid_block.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the canonical `query` in the form in which it is compared with cells: unchanged, or for
// inner product scaled to unit length in `buffer`.
std::span<const float> PrepareRoutingQuery(Metric metric, std::span<const float> query,
                                           std::vector<float>& buffer);

// Appends to `cells` the cell of a list that has only its `primaries` so far, at least one.
void AppendPrimaryCell(PairFunction function, MatrixView primaries, Cells& cells);

// Appends to `cells` the cell of a finished list. `entries` include the non-empty `primaries`.
void AppendListCell(PairFunction function, MatrixView primaries, MatrixView entries, Cells& cells);

// Appends to `parents` a cell whose score predicts the best score of the non-empty `children`.
void AppendParentCell(PairFunction function, const Cells& children, Cells& parents);

}  // namespace flashvec
