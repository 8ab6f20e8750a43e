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

// Consecutive lists in consecutive blocks of an extent.
struct ListRun {
  ListId first_list;
  uint32_t first_block = 0;
  uint32_t list_count = 0;
};

// The groups that a shard holds of one partition.
struct LocalPartition {
  // Appends the next group of the partition, or nullopt if the shard lacks it.
  void AppendGroup(std::optional<GroupBlock> block);

  uint32_t CountLists() const {
    return runs.empty() ? 0 : runs.back().first_block + runs.back().list_count;
  }

  // The block of `lists` with the list `id`, if the shard holds it.
  std::optional<uint32_t> FindBlock(ListId id) const;

  // In group order.
  std::vector<std::optional<GroupBlock>> group_blocks;
  // Bit i is set if the shard holds group i < 64, so that a lookup need not load its block.
  uint64_t first_group_bits = 0;
  // Ascending. They have no gaps in `lists`, so the lists of a group are spread over the drives.
  std::vector<ListRun> runs;
  // The index of the first list of each group that the shard holds, and that of the group.
  std::vector<std::pair<uint32_t, uint32_t>> group_starts;
  StripedExtent lists;
  // The size of the copy of `group_blocks` that follows the runs in `lists`, or 0 without one.
  uint64_t stored_group_bytes = 0;
};

// Immutable and thread-safe. Versions with the same lists share one LocalShard.
class LocalShard {
 public:
  using PartitionMap = absl::flat_hash_map<uint32_t, std::shared_ptr<const LocalPartition>>;

  explicit LocalShard(PartitionMap partitions) : partitions_(std::move(partitions)) {}

  // These accept any id, and return nothing if it is not in this shard.
  const GroupBlock* FindGroupBlock(GroupId id) const;
  std::optional<DriveLocation> FindList(ListId id) const;
  std::optional<GroupId> FindGroupOfList(ListId id) const;

  const PartitionMap& partitions() const { return partitions_; }

 private:
  const PartitionMap partitions_;
};

}  // namespace flashvec
