// What the metric means for routing: the centroid and bias that stand for a set of vectors.
#pragma once

#include <cstdint>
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

// The same for each of `vectors`.
Matrix MakeRoutingQueries(Metric metric, MatrixView vectors);

// Appends to `cells` the mean and the radius of `points`, with no bias.
void AppendMeanCell(MatrixView points, Cells& cells);

// For each of some lists of one partition, the indices of its rows.
using ListRows = std::span<const std::vector<uint32_t>>;

// The next two functions return the cells by which queries rank lists. Without `entries`, they
// return those by which training queries do so, before the lists have copies.

// A hot list holds what the queries near its primaries need. Under inner product only their
// directions count, and the list scores like a row in that direction that is longer than most.
Cells MakeHotListCells(Metric metric, float max_centroid_norm, MatrixView vectors,
                       ListRows primaries, ListRows entries);

// Moves the cell of a hot `list` by `offset`, a difference of routing queries, without changing its
// score for the routing query `query`.
void MoveHotListCell(Metric metric, float max_centroid_norm, std::span<const float> offset,
                     std::span<const float> query, size_t list, Cells& cells);

// The change of a hot list's score for a unit of that offset and a unit of distance from `query`.
float GetHotListScoreGradient(Metric metric, float max_centroid_norm);

// A cold list holds little but its primaries, and its score predicts their best one. A query reads
// it if no hot list is near.
Cells MakeColdListCells(Metric metric, MatrixView vectors, ListRows primaries, ListRows entries);

// Appends to `parents` a cell whose score predicts the best score of the non-empty `children`.
void AppendParentCell(PairFunction function, const Cells& children, Cells& parents);

// Appends to `parents` a cell whose score is the weighted mean of the scores of the first
// `children`. The `weights` sum to 1.
void AppendMeanScoreCell(PairFunction function, const Cells& children,
                         std::span<const double> weights, Cells& parents);

}  // namespace flashvec
