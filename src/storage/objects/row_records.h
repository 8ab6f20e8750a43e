// Looks up rows by id in the id index of a stored version.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Returns the input of DecodeRowRecord for each of `ids`, or an empty string if the version lacks
// the id or has no id index. Errors are those of version_files.h.
absl::StatusOr<std::vector<std::string>> ReadRowRecords(ObjectStore& store,
                                                        const pb::VersionManifest& manifest,
                                                        std::span<const uint64_t> ids);

}  // namespace flashvec
