#pragma once

#include <memory>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Returns an Arrow filesystem whose paths are "bucket/key". Returns INVALID_ARGUMENT, naming the
// option, if one is missing or conflicts with another. Does not contact the endpoint.
absl::StatusOr<std::shared_ptr<arrow::fs::FileSystem>> MakeS3FileSystem(const S3Options& options);

}  // namespace flashvec
