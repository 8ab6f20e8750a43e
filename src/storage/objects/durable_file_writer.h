#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "storage/objects/object_store.h"

namespace flashvec {

// Creates the missing directories of `path` and writes a temporary file beside it. Commit syncs the
// file, renames it to `path` and syncs every directory up to `root`, an ancestor of `path`. Without
// `may_replace`, it returns ALREADY_EXISTS if `path` exists.
absl::StatusOr<std::unique_ptr<ObjectWriter>> CreateDurableFile(const std::filesystem::path& root,
                                                                const std::filesystem::path& path,
                                                                bool may_replace = true);

// Replaces `path` atomically, and syncs the file and its directory.
absl::Status WriteDurableFile(const std::filesystem::path& path, std::string_view bytes);

// ObjectStore::ListAfter among such files. Keys are relative to `root`.
absl::StatusOr<std::vector<ObjectInfo>> ListDurableFiles(const std::filesystem::path& root,
                                                         const std::string& prefix,
                                                         std::string_view after_key,
                                                         size_t max_count);

}  // namespace flashvec
