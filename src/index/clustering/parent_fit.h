// Trains the cells of groups and partitions. Routing should find those whose best list scores well
// for a query, so such a cell is the mean of its lists, each weighted by how often it is the best
// for the queries that come near, and its bias makes up for the mean gap to the best list.
#pragma once

#include <span>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/spill_kernels.h"
#include "index/routing/centroid_block.h"

namespace flashvec {

// `lists` begins with those of `model`. The score of one of `queries` for a list is negative if it
// may read the list.
pb::ParentFits FitParents(const pb::ListModel& model, const ByteVectors& lists,
                          const ByteVectors& queries, std::span<const float> query_weights);

// Appends to `parents` the cell for `fit`, whose weights are those of the first of `lists`. Without
// weights, appends the AppendParentCell of `children`.
void AppendFittedCell(PairFunction function, const pb::ParentFit& fit, const Cells& lists,
                      const Cells& children, Cells& parents);

}  // namespace flashvec
