#include "serve/shard/group_cache.h"

#include <mutex>

namespace flashvec {

void GroupCache::FindGroups(uint64_t list_set_id, GroupSet& groups) {
  const std::shared_lock lock(mutex_);
  std::erase_if(groups.missing_ids, [&](GroupId id) {
    const auto entry = blocks_.find(Key(list_set_id, id.Pack()));
    if (entry != blocks_.end()) groups.AddCopy(entry->second);
    return entry != blocks_.end();
  });
}

void GroupCache::Insert(uint64_t list_set_id, GroupId id,
                        const std::shared_ptr<const GroupBlock>& block) {
  const std::lock_guard lock(mutex_);
  if (!blocks_.emplace(Key(list_set_id, id.Pack()), block).second) return;
  insertion_order_.emplace_back(list_set_id, id.Pack());
  byte_count_ += block->GetMemoryBytes();
  for (; byte_count_ > capacity_bytes_; insertion_order_.pop_front()) {
    byte_count_ -= blocks_.extract(insertion_order_.front()).mapped()->GetMemoryBytes();
  }
}

void GroupCache::RetainListSets(std::set<uint64_t> list_set_ids) {
  // Destroyed after the lock is released, since queries wait for it.
  std::vector<std::shared_ptr<const GroupBlock>> removed_blocks;
  const std::lock_guard lock(mutex_);
  if (list_set_ids == retained_list_set_ids_) return;
  retained_list_set_ids_ = std::move(list_set_ids);
  std::erase_if(insertion_order_, [&](const Key& key) {
    if (retained_list_set_ids_.contains(key.first)) return false;
    removed_blocks.push_back(std::move(blocks_.extract(key).mapped()));
    byte_count_ -= removed_blocks.back()->GetMemoryBytes();
    return true;
  });
}

}  // namespace flashvec
