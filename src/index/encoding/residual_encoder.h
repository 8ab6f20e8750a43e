#pragma once

#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "util/matrix.h"

namespace flashvec {

// Writes the codes, factors, reference point and field table for 1 to codec.list_capacity()
// `rows` into the zeroed `list`, and returns their header. See residual_format.h.
ResidualHeader EncodeResidualEntries(const Codec& codec, MatrixView rows, char* list);

}  // namespace flashvec
