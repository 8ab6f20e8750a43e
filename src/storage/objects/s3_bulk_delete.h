#pragma once

#include <string_view>

#include <absl/status/status.h>

#include "dataset/input_file.h"

namespace flashvec {

// Deletes every object below `path` ("bucket/prefix"), with the settings of a `filesystem` from
// MakeS3FileSystem. Arrow's DeleteDir sends no Content-MD5, which some S3 services require. Any
// failure is UNAVAILABLE.
absl::Status DeleteS3Prefix(const arrow::fs::FileSystem& filesystem, std::string_view path);

}  // namespace flashvec
