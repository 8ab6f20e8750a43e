// Reads delimited text through Arrow.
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
// semicolon, tab or '|'. Blank rows and lines that start with "# " are skipped.
absl::Status ReadCsvRows(const ByteSource& source, absl::FunctionRef<absl::Status(CsvRow)> consume);

}  // namespace flashvec
