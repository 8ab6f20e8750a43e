// One shard on this node: its group blocks in RAM and its lists on the drives.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "index/types.h"
#include "storage/drives/extent_allocator.h"

namespace flashvec {

struct LocalPartition {
  // In group order.
  std::vector<GroupBlock> group_blocks;
  // Block i is list i, so the lists of a group are spread over the drives.
  StripedExtent lists;
};

// Immutable and thread-safe. Versions with the same lists share one LocalShard.
class LocalShard {
 public:
  using PartitionMap = absl::flat_hash_map<uint32_t, std::shared_ptr<const LocalPartition>>;

  explicit LocalShard(PartitionMap partitions) : partitions_(std::move(partitions)) {}

  // Both accept any id, and return nothing if it is not in this shard.
  const GroupBlock* FindGroupBlock(GroupId id) const {
    const auto entry = partitions_.find(id.partition);
    if (entry == partitions_.end() || id.index >= entry->second->group_blocks.size()) {
      return nullptr;
    }
    return &entry->second->group_blocks[id.index];
  }
  std::optional<DriveLocation> FindList(ListId id) const {
    const auto entry = partitions_.find(id.partition);
    if (entry == partitions_.end() || id.index >= entry->second->lists.block_count()) {
      return std::nullopt;
    }
    return entry->second->lists.Locate(id.index);
  }

  const PartitionMap& partitions() const { return partitions_; }

 private:
  const PartitionMap partitions_;
};

}  // namespace flashvec
