// Finds a vector file that is absent although another file refers to it.
#pragma once

#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/input_listing.h"

namespace flashvec {

// Whether Hadoop, Spark, Hive, an S3A committer or Flink keeps uncommitted output under `name`.
// A job that has committed may leave failed attempts there, so FindMissingFile ignores it.
bool IsJobStagingName(const std::string& name);

// Describes a file that the input of `listing` would include, but that exists only under a
// temporary name, in a temporary directory, as a checksum or in a manifest. Also describes a
// selected file that a manifest has removed.
absl::StatusOr<std::optional<std::string>> FindMissingFile(const InputListing& listing);

}  // namespace flashvec
