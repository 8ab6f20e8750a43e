// Reads the objects of a stored version; see docs/internals/format.md. Every function checks what
// it reads and returns DATA_LOSS, naming the object, for missing, truncated or corrupt bytes.
// UNAVAILABLE means that the store failed. All functions block and are thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/encoding/codec.h"
#include "index/types.h"
#include "storage/objects/object_ref.h"
#include "storage/objects/object_store.h"

namespace flashvec {

class Router;

inline constexpr uint32_t kFormatVersion = 5;

// Returns DATA_LOSS unless the shards are valid and the size of each partition's lists agrees with
// its list count.
absl::Status ValidateManifest(const pb::VersionManifest& manifest);

// Returns FAILED_PRECONDITION for a later format version. Applies ValidateManifest.
absl::StatusOr<pb::VersionManifest> ReadManifest(ObjectStore& store, const pb::ObjectRef& ref);

absl::StatusOr<Router> ReadRouter(ObjectStore& store, const pb::VersionManifest& manifest);

// The blocks of `partition` in group order.
absl::StatusOr<std::vector<std::string>> ReadGroupBlocks(ObjectStore& store,
                                                         const pb::VersionManifest& manifest,
                                                         uint32_t partition);

// Reads `list_count` consecutive lists of one partition with one request and applies VerifyList to
// each. The result is [list_count, codec.list_bytes()]. A whole partition is about 25 MB.
absl::StatusOr<std::string> ReadLists(ObjectStore& store, const pb::VersionManifest& manifest,
                                      const Codec& codec, ListId first_list, uint32_t list_count);

// The sorted, distinct keys that `manifest` refers to. Together with the manifest's own key they
// are all that a finished build needs; its other objects are garbage.
std::vector<std::string> ListVersionKeys(const pb::VersionManifest& manifest);

}  // namespace flashvec
