// Finds vectors in JSON without parsing it, so that the layout of the rows, their size, the text
// encoding and syntax errors do not matter.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

inline constexpr size_t kMaxStatisticsVectorCount = 16;

// True of names such as "mean", "std" and "item_max".
bool IsStatisticName(const std::string& name);

// Whether `source` has a vector of `dimension` in `embedding_field` at any depth, or other vectors
// than statistics: those are few, and their names are distinct or like "mean" and "std". A vector
// is a sequence of numbers, also inside strings. Integers and base64 count only in
// `embedding_field`.
absl::StatusOr<bool> ScanForVectorRows(const ByteSource& source, std::string_view embedding_field,
                                       size_t dimension);

}  // namespace flashvec
