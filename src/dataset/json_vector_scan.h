// Finds vectors in JSON without parsing it, so that the layout of the rows, their size, the text
// encoding and syntax errors do not matter.
#pragma once

#include <cstddef>
#include <string_view>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Whether `source` has a vector of `dimension` in `embedding_field` at any depth, or more vectors
// than statistics have: those are few, and have distinct names such as "mean" and "std". A vector
// is a sequence of numbers, also inside strings, or in `embedding_field` base64.
absl::StatusOr<bool> ScanForVectorRows(const ByteSource& source, std::string_view embedding_field,
                                       size_t dimension);

}  // namespace flashvec
