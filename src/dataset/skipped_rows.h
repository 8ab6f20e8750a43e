// Compares the vectors in a skipped text or tar file with those of the selected files.
#pragma once

#include <span>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "dataset/vector_reader.h"

namespace flashvec {

// Whether `skipped_file` is delimited text, JSON with one field for each component or a tar file,
// and has vectors of `schema.dimension` that are not found in `selected_paths`. Those are on its
// filesystem, and are opened with `options`. Only a sample of the vectors is compared.
absl::StatusOr<bool> HasUnselectedRows(const InputFile& skipped_file, const VectorSchema& schema,
                                       std::span<const std::string> selected_paths,
                                       const VectorReaderOptions& options);

}  // namespace flashvec
