// Finds a vector file that is absent although another file refers to it.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/input_listing.h"

namespace flashvec {

// A copy may write a marker or checksum before the parts. An older one is that of an earlier job.
inline constexpr auto kMaxMarkerLeadTime = std::chrono::minutes(30);

// Hadoop, Spark, Hive, the S3A committers and Flink keep uncommitted output under these names.
bool IsJobStagingName(const std::string& name);

// Describes a file that the input of `listing` would include, but that exists only as a
// temporary file, as a checksum or in a manifest. Also describes a selected file that a manifest
// has removed.
absl::StatusOr<std::optional<std::string>> FindMissingFile(const InputListing& listing);

}  // namespace flashvec
