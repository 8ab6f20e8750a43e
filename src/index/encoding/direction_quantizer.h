// Finds the code of each residual's direction.
#pragma once

#include <span>
#include <vector>

#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "util/matrix.h"

namespace flashvec {

// Writes the field table and the code words of `directions`, [entry count, padded dimension]
// unit or zero vectors, into the zeroed `list`, and describes the table in `header`. Returns each
// entry's gain: the factor by which its decoded code estimates its direction without bias.
// The optional `code_scales`, which are near 1, lengthen each code and so lower its gain.
std::vector<double> QuantizeDirections(const Codec& codec, MatrixView directions,
                                       ResidualHeader& header, char* list,
                                       std::span<const float> code_scales = {});

}  // namespace flashvec
