// Recognizes an export that is still being written, that failed, or that was copied in part.
#pragma once

#include <span>
#include <string>

#include <absl/status/status.h>

#include "dataset/input_listing.h"
#include "dataset/vector_reader.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the directories of the input hold uncommitted output, lack a numbered
// part, or have data files that would be skipped. A subset of a complete export is valid.
absl::Status CheckExportIsComplete(InputListing& listing);

// Returns INVALID_ARGUMENT if `skipped_file` is JSON, delimited text, extensionless, a tar file or
// a compressed vector file, and may have rows that no other file has. `schema` describes the
// vectors of the selected files, which are opened with `options`. `selected_paths` has those on the
// filesystem of `skipped_file`.
absl::Status CheckHoldsNoVectors(const InputFile& skipped_file, const VectorSchema& schema,
                                 std::span<const std::string> selected_paths = {},
                                 const VectorReaderOptions& options = {});

}  // namespace flashvec
