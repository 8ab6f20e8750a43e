// Chooses the IndexSpace of a new version.
#pragma once

#include "flashvec/internal/codec.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the space in which the rows are centered and their
// directions have about the second moments of the mapped queries'. Inputs that differ by an offset
// of the rows, by a scale, or by a linear map that keeps the inner products get about the same
// mapped vectors, up to a rotation and a scale. Metrics other than the inner product get the
// identity.
//
// `rows` is a uniform sample. Without `queries`, the queries are taken to be rows.
pb::IndexSpace FitIndexSpace(Metric metric, MatrixView rows, MatrixView queries);

}  // namespace flashvec
