// Recognizes an export that is still being written, that failed, or that was copied in part.
#pragma once

#include <absl/status/status.h>

#include "dataset/input_listing.h"
#include "dataset/vector_reader.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the directories of the input hold uncommitted output, lack a numbered
// part, or have data files that would be skipped. A subset of a complete export is valid.
absl::Status CheckExportIsComplete(InputListing& listing);

// A JSON file next to other vector files, also a rotated or gzip-compressed one, is metadata unless
// it has vectors like theirs, which `schema` describes. Returns INVALID_ARGUMENT if `skipped_file`
// has, or if it is compressed and has data that the decompressed file beside it lacks.
absl::Status CheckHoldsNoVectors(const InputFile& skipped_file, const VectorSchema& schema);

}  // namespace flashvec
