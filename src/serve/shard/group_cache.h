#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <set>
#include <shared_mutex>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/routing/group_block.h"
#include "index/routing/router.h"

namespace flashvec {

// The group blocks of one task.
struct GroupSet {
  void AddCopy(std::shared_ptr<const GroupBlock> block) {
    blocks.push_back(copies.emplace_back(std::move(block)).get());
  }

  // Valid while this object and the pinned version exist.
  std::vector<const GroupBlock*> blocks;
  std::vector<GroupId> missing_ids;
  std::vector<std::shared_ptr<const GroupBlock>> copies;
};

// Group blocks that were copied from other nodes. A query scores hundreds of them, so they are kept
// parsed. Blocks are immutable, and the oldest are evicted first. Each `list_set_id` must identify
// their bytes, as VersionData::contents_id does. Thread-safe.
class GroupCache {
 public:
  explicit GroupCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Replaces the cached ones among `groups.missing_ids` with their blocks.
  void FindGroups(uint64_t list_set_id, GroupSet& groups);
  void Insert(uint64_t list_set_id, GroupId id, const std::shared_ptr<const GroupBlock>& block);
  // Frees the blocks of all other list sets, unless `list_set_ids` are those of the previous call.
  void RetainListSets(std::set<uint64_t> list_set_ids);

 private:
  using Key = std::pair<uint64_t, uint64_t>;

  const size_t capacity_bytes_;
  std::shared_mutex mutex_;
  absl::flat_hash_map<Key, std::shared_ptr<const GroupBlock>> blocks_;
  std::deque<Key> insertion_order_;
  std::set<uint64_t> retained_list_set_ids_;
  size_t byte_count_ = 0;
};

}  // namespace flashvec
