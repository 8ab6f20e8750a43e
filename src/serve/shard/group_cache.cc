#include "serve/shard/group_cache.h"

#include <algorithm>
#include <mutex>

namespace flashvec {

std::shared_ptr<const GroupCache::PartitionBlocks> GroupCache::FindPartition(uint64_t list_set_id,
                                                                             uint32_t partition,
                                                                             TimePoint now) {
  const std::shared_lock lock(mutex_);
  const auto entry = entries_.find(std::pair(list_set_id, partition));
  if (entry == entries_.end()) return nullptr;
  entry->second.use_time.store(now, std::memory_order_relaxed);
  return entry->second.blocks;
}

void GroupCache::Insert(uint64_t list_set_id, GroupId id, GroupBlock block, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[{list_set_id, id.partition}];
  entry.use_time = now;
  PartitionBlocks blocks = entry.blocks != nullptr ? *entry.blocks : PartitionBlocks();
  blocks.resize(std::max(blocks.size(), size_t{id.index} + 1));
  if (blocks[id.index] != nullptr) return;
  entry.byte_count += block.GetMemoryBytes();
  byte_count_ += block.GetMemoryBytes();
  blocks[id.index] = std::make_shared<const GroupBlock>(std::move(block));
  entry.blocks = std::make_shared<const PartitionBlocks>(std::move(blocks));
  if (byte_count_ > capacity_bytes_) EvictPartitions();
}

void GroupCache::RetainListSets(const absl::flat_hash_set<uint64_t>& list_set_ids) {
  // Destroyed after the lock is released, so that queries do not wait for the deallocation.
  std::vector<std::shared_ptr<const PartitionBlocks>> removed_blocks;
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [&](const auto& element) {
    const auto& [key, entry] = element;
    if (list_set_ids.contains(key.first)) return false;
    byte_count_ -= entry.byte_count;
    removed_blocks.push_back(entry.blocks);
    return true;
  });
}

// Frees an eighth of the capacity, so that the sort is rare.
void GroupCache::EvictPartitions() {
  std::vector<std::pair<TimePoint, std::pair<uint64_t, uint32_t>>> uses;
  uses.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) uses.emplace_back(entry.use_time.load(), key);
  std::ranges::sort(uses);
  for (const auto& [use_time, key] : uses) {
    if (byte_count_ <= capacity_bytes_ - capacity_bytes_ / 8) return;
    byte_count_ -= entries_.extract(key).mapped().byte_count;
  }
}

const GroupBlock* GroupCacheReader::FindGroup(GroupId id) {
  if (cache_ == nullptr) return nullptr;
  const auto [entry, is_new] = partitions_.try_emplace(id.partition);
  auto& blocks = entry->second;
  if (is_new) blocks = cache_->FindPartition(list_set_id_, id.partition, now_);
  return blocks != nullptr && id.index < blocks->size() ? (*blocks)[id.index].get() : nullptr;
}

}  // namespace flashvec
