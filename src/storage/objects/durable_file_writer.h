#pragma once

#include <filesystem>
#include <memory>

#include <absl/status/statusor.h>

#include "storage/objects/object_store.h"

namespace flashvec {

// Creates the missing directories of `path` and writes a temporary file beside it. Commit syncs the
// file, renames it to `path` and syncs every directory up to `root`, an ancestor of `path`.
absl::StatusOr<std::unique_ptr<ObjectWriter>> CreateDurableFile(const std::filesystem::path& root,
                                                                const std::filesystem::path& path);

}  // namespace flashvec
