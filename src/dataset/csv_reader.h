// Reads delimited text. Arrow's parser has no comments, and accepts a quote that is never closed.
#pragma once

#include <span>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Fields without their quotes and surrounding whitespace.
using CsvRow = std::span<const std::string_view>;

// Passes each row, including any header, to `consume`, and returns the first error with its row
// number (counted from 1). The first row determines the field count and the delimiter: a comma,
// semicolon, tab or '|'. Blank rows and lines that start with "# " are skipped. A double
// quote that is not closed, or whose field would contain further rows, is INVALID_ARGUMENT.
absl::Status ReadCsvRows(const ByteSource& source, absl::FunctionRef<absl::Status(CsvRow)> consume);

}  // namespace flashvec
