// Tells JSON files that hold rows of vectors from metadata. A row is an object that is a line, or
// an element of an array that is a line or the whole file. Malformed lines are ignored.
#pragma once

#include <cstddef>
#include <string_view>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Returns the number of rows with a field that is a list of numbers, up to `max_count`.
absl::StatusOr<size_t> CountJsonRowsWithNumberList(const ByteSource& source, size_t max_count);

// Whether a row has a list of `dimension` numbers, or a list or null in `embedding_field`. With a
// `dimension` of 0, any list of numbers counts. One row of statistics does not. Also true if
// ScanForVectorRows is.
absl::StatusOr<bool> ContainsJsonVectors(const ByteSource& source, std::string_view embedding_field,
                                         size_t dimension);

// Whether the file, or each of its lines, is valid JSON without a list of `dimension` numbers at
// any depth. None of several lines, and at most one element of an array, may have
// `embedding_field`.
absl::StatusOr<bool> IsJsonMetadata(const ByteSource& source, std::string_view embedding_field,
                                    size_t dimension);

}  // namespace flashvec
