// Draws more training queries from the distribution of a few logged ones.
#pragma once

#include <cstddef>

#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns `count` routing queries. Each is correlated with one of `logged_queries`, and together
// they keep the mean and the covariance of each cluster of those. Where a cluster is too small to
// have a covariance, that of the nearby `stand_ins` completes it. Both inputs are routing queries
// in random order, and `logged_queries` may be empty only if `count` is 0.
Matrix SynthesizeQueries(Metric metric, MatrixView logged_queries, MatrixView stand_ins,
                         size_t count);

}  // namespace flashvec
