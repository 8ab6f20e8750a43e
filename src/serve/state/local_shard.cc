#include "serve/state/local_shard.h"

#include <algorithm>
#include <iterator>

#include "util/prefetch.h"
#include "util/process_memory.h"

namespace flashvec {

void LocalPartition::AppendGroup(std::optional<GroupBlock> block) {
  if (group_blocks.empty()) UseHugePagesForThreadHeap();
  if (block) {
    if (group_blocks.size() < 64) first_group_bits |= uint64_t{1} << group_blocks.size();
    const bool continues_run = !group_blocks.empty() && group_blocks.back().has_value();
    if (!continues_run) {
      runs.push_back({.first_list = block->first_list(), .first_block = CountLists()});
    }
    runs.back().list_count += block->list_count();
    group_starts.emplace_back(block->first_list().index, group_blocks.size());
  }
  group_blocks.push_back(std::move(block));
}

std::optional<uint32_t> LocalPartition::FindBlock(ListId id) const {
  const auto next_run = std::ranges::upper_bound(runs, id, {}, &ListRun::first_list);
  if (next_run == runs.begin()) return std::nullopt;
  const ListRun& run = *std::prev(next_run);
  const uint32_t offset = id.index - run.first_list.index;
  if (offset >= run.list_count) return std::nullopt;
  return run.first_block + offset;
}

const GroupBlock* LocalShard::FindGroupBlock(GroupId id) const {
  const auto entry = partitions_.find(id.partition);
  if (entry == partitions_.end() || id.index >= entry->second->group_blocks.size()) return nullptr;
  const std::optional<GroupBlock>& block = entry->second->group_blocks[id.index];
  Prefetch(&block, sizeof(block));
  const bool is_held =
      id.index < 64 ? (entry->second->first_group_bits >> id.index & 1) != 0 : block.has_value();
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
  return is_held ? &*block : nullptr;
}

std::optional<DriveLocation> LocalShard::FindList(ListId id) const {
  const auto entry = partitions_.find(id.partition);
  if (entry == partitions_.end()) return std::nullopt;
  const std::optional<uint32_t> block = entry->second->FindBlock(id);
  if (!block) return std::nullopt;
  return entry->second->lists.Locate(*block);
}

std::optional<GroupId> LocalShard::FindGroupOfList(ListId id) const {
  const auto entry = partitions_.find(id.partition);
  if (entry == partitions_.end() || !entry->second->FindBlock(id)) return std::nullopt;
  const auto& starts = entry->second->group_starts;
  const auto next_start = std::ranges::upper_bound(starts, std::pair(id.index, UINT32_MAX));
  if (next_start == starts.begin()) return std::nullopt;
  return GroupId{id.partition, std::prev(next_start)->second};
}

}  // namespace flashvec
