// Allocates a list's bits to its quads and finds the code of each residual's direction.
#pragma once

#include <vector>

#include "index/codec.h"
#include "util/matrix.h"

namespace flashvec {

// Writes the quad descriptors and the code words of `directions`, [entry count, padded dimension]
// unit or zero vectors, into the zeroed `list`. Returns each entry's gain: the factor by which its
// decoded code estimates its direction without bias.
std::vector<double> QuantizeDirections(const Codec& codec, MatrixView directions, char* list);

}  // namespace flashvec
