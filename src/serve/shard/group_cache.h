// Group blocks that were copied from other nodes. A query scores hundreds of them, so they are kept
// parsed, and looked up and evicted by partition; see journal/hot-spots.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <shared_mutex>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "index/routing/group_block.h"
#include "index/routing/router.h"
#include "util/clock.h"

namespace flashvec {

// Evicts the least recently used partitions. Thread-safe.
class GroupCache {
 public:
  // Indexed by group; an element is null for a group that is not cached.
  using PartitionBlocks = std::vector<std::shared_ptr<const GroupBlock>>;

  explicit GroupCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns a snapshot, or null.
  std::shared_ptr<const PartitionBlocks> FindPartition(uint64_t list_set_id, uint32_t partition,
                                                       TimePoint now);

  void Insert(uint64_t list_set_id, GroupId id, GroupBlock block, TimePoint now);

  // Frees the blocks of every list set that is not in `list_set_ids`.
  void RetainListSets(const absl::flat_hash_set<uint64_t>& list_set_ids);

 private:
  struct Entry {
    std::shared_ptr<const PartitionBlocks> blocks;
    size_t byte_count = 0;
    std::atomic<TimePoint> use_time;
  };

  void EvictPartitions();

  const size_t capacity_bytes_;
  std::shared_mutex mutex_;
  // By list_set_id and partition.
  absl::node_hash_map<std::pair<uint64_t, uint32_t>, Entry> entries_;
  size_t byte_count_ = 0;
};

// Looks up each partition once, and keeps its blocks alive. Not thread-safe.
class GroupCacheReader {
 public:
  // `cache` may be null.
  GroupCacheReader(GroupCache* cache, uint64_t list_set_id, TimePoint now)
      : cache_(cache), list_set_id_(list_set_id), now_(now) {}

  // Returns null if the block was not cached at the first call for its partition.
  const GroupBlock* FindGroup(GroupId id);

 private:
  GroupCache* const cache_;
  const uint64_t list_set_id_;
  const TimePoint now_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<const GroupCache::PartitionBlocks>> partitions_;
};

}  // namespace flashvec
