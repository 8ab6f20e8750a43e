// Recognizes an export that is still being written, that failed, or that was copied in part.
#pragma once

#include <string_view>

#include <absl/status/status.h>

#include "dataset/input_listing.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the directories of the input hold uncommitted output, lack a numbered
// part, or have data files that would be skipped. A subset of a complete export is valid.
absl::Status CheckExportIsComplete(InputListing& listing);

// The error for a skipped file that seems to hold vectors.
absl::Status MakeSkippedDataError(std::string_view file_path);

}  // namespace flashvec
