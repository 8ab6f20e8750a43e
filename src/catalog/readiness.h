// The one definition of what a node can answer, from its record. Routing, placement, publication,
// the cluster's status and the readiness probe all use it.
//
// An item id is a shard id, or the checksum of a manifest or denylist.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// True if the item is loaded, and neither a degraded shard nor a stale manifest.
bool IsItemReady(const pb::NodeRecord& node, uint64_t item_id);
bool AreItemsReady(const pb::NodeRecord& node, std::span<const uint64_t> item_ids);

// The first failure of `node` among `item_ids`, or OK.
absl::Status FindLoadFailure(const pb::NodeRecord& node, std::span<const uint64_t> item_ids,
                             bool must_be_persistent = false);
inline absl::Status FindPersistentFailure(const pb::NodeRecord& node,
                                          std::span<const uint64_t> item_ids) {
  return FindLoadFailure(node, item_ids, /*must_be_persistent=*/true);
}

uint64_t GetManifestId(const pb::IndexRecord& index, uint64_t version);

// What every node needs for a query of a version: its manifest, and the denylist if there is one.
std::vector<uint64_t> ListVersionItems(const pb::IndexRecord& index, uint64_t manifest_id);

// The shards of `version` whose `nodes` include `node_id`.
std::vector<uint64_t> ListAssignedShardIds(const pb::IndexRecord& index, uint64_t version,
                                           std::string_view node_id);

// Both lists together.
std::vector<uint64_t> ListRequiredItems(const pb::IndexRecord& index, uint64_t version,
                                        std::string_view node_id);

// True if the shard is intact and the items of its version are loaded. The writes may be stale,
// which ends without loading anything again.
bool HoldsShard(const pb::NodeRecord& node, const pb::IndexRecord& index, uint64_t manifest_id,
                uint64_t shard_id);

// True if the shard and the items of its version are ready.
bool CanServeShard(const pb::NodeRecord& node, const pb::IndexRecord& index, uint64_t manifest_id,
                   uint64_t shard_id);

}  // namespace flashvec
