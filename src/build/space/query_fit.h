// Detects queries that are from another embedding space than a set of rows. Queries need not be
// distributed like the rows, so each function compares them with an alternative. All matrices are
// random samples of one dimension, and both functions return false if one is too small.
#pragma once

#include "util/matrix.h"

namespace flashvec {

// Whether `queries` match `rows` no better than randomly rotated queries do. False if either is
// close to isotropic: a rotation then changes neither the match nor the recall.
bool AreQueriesUnrelated(MatrixView queries, MatrixView rows);

// Whether `queries` match `other_rows`, and clearly better than they match `rows`.
bool DoQueriesPreferOtherRows(MatrixView queries, MatrixView rows, MatrixView other_rows);

}  // namespace flashvec
