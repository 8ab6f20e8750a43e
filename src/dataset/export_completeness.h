// Recognizes an export that is still being written, that failed, or that was copied in part.
#pragma once

#include <absl/status/status.h>

#include "dataset/input_listing.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the directories of the input hold uncommitted output, lack a numbered
// part, or lack a file that another one records. A subset of a complete export is valid. With
// `has_expected_row_count`, so is an export whose missing files may be those of tasks without rows.
absl::Status CheckExportIsComplete(InputListing& listing, bool has_expected_row_count);

}  // namespace flashvec
