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

// Appends to `cells` the mean and the radius of the non-empty `points`, with no bias.
void AppendMeanCell(MatrixView points, Cells& cells);

// In the next two functions, `primaries` and `entries` have the AppendMeanCell of each list of one
// partition: that of its primaries, and that of all its entries.

// Returns the cells by which the build assumes that queries will rank the lists when it places
// copies.
Cells MakeTrainingCells(PairFunction function, const Cells& primaries);

// Returns the cells by which queries rank the finished lists.
Cells MakeListCells(PairFunction function, const Cells& primaries, const Cells& entries);

// Appends to `parents` a cell whose score predicts the best score of the non-empty `children`.
void AppendParentCell(PairFunction function, const Cells& children, Cells& parents);

}  // namespace flashvec
