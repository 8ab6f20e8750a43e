#include "storage/store_index_source.h"

#include <algorithm>
#include <utility>

#include <absl/memory/memory.h>
#include <absl/strings/str_cat.h>

#include "storage/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Reading this many unneeded lists between two needed ones is cheaper than another request.
constexpr uint32_t kMaxListGap = 4;

// Holds the lists of one deep query. Different queries share few lists, so a larger cache costs
// more in page faults than it saves in reads.
constexpr size_t kMaxListCacheBytes = size_t{64} << 20;

}  // namespace

absl::StatusOr<std::unique_ptr<StoreIndexSource>> StoreIndexSource::Open(
    ObjectStore& store, const pb::VersionManifest& manifest, size_t cache_bytes) {
  ASSIGN_OR_RETURN(Codec codec, Codec::FromProto(manifest.codec()));
  ASSIGN_OR_RETURN(Router router, ReadRouter(store, manifest));
  return absl::WrapUnique(
      new StoreIndexSource(store, manifest, std::move(codec), std::move(router), cache_bytes));
}

StoreIndexSource::StoreIndexSource(ObjectStore& store, const pb::VersionManifest& manifest,
                                   Codec codec, Router router, size_t cache_bytes)
    : store_(store),
      manifest_(manifest),
      codec_(std::move(codec)),
      router_(std::move(router)),
      max_list_bytes_(std::min(cache_bytes / 2, kMaxListCacheBytes)),
      max_block_bytes_(cache_bytes - max_list_bytes_),
      partition_shards_(manifest.partitions_size()) {
  for (int shard = 0; shard < manifest.shards_size(); ++shard) {
    for (const uint32_t partition : manifest.shards(shard).partitions()) {
      partition_shards_[partition] = shard;
    }
  }
  uint64_t total_bytes = 0;
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    total_bytes += partition.lists().size();
  }
  all_lists_fit_ = total_bytes <= max_list_bytes_;
}

LocalSearcher StoreIndexSource::CreateSearcher() {
  return {codec_, router_, partition_shards_, manifest_.vector_count(), *this};
}

absl::StatusOr<std::vector<const GroupBlock*>> StoreIndexSource::GetGroupBlocks(
    std::span<const GroupId> groups) {
  if (block_bytes_ > max_block_bytes_) {
    blocks_by_partition_.clear();
    block_bytes_ = 0;
  }
  std::vector<const GroupBlock*> blocks;
  blocks.reserve(groups.size());
  for (const GroupId& group : groups) {
    if (!blocks_by_partition_.contains(group.partition)) {
      RETURN_IF_ERROR(LoadGroupBlocks(group.partition));
    }
    blocks.push_back(&blocks_by_partition_.at(group.partition)[group.index]);
  }
  return blocks;
}

absl::Status StoreIndexSource::LoadGroupBlocks(uint32_t partition) {
  ASSIGN_OR_RETURN(const auto serialized_blocks, ReadGroupBlocks(store_, manifest_, partition));
  if (serialized_blocks.size() != router_.GetGroupCount(partition)) {
    return absl::DataLossError(absl::StrCat("partition ", partition, " has ",
                                            serialized_blocks.size(), " group blocks instead of ",
                                            router_.GetGroupCount(partition)));
  }
  std::vector<GroupBlock> blocks;
  for (const std::string& bytes : serialized_blocks) {
    ASSIGN_OR_RETURN(GroupBlock block, GroupBlock::Parse(codec_.dimension(), bytes));
    block_bytes_ += block.GetMemoryBytes();
    blocks.push_back(std::move(block));
  }
  blocks_by_partition_.emplace(partition, std::move(blocks));
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string_view>> StoreIndexSource::GetLists(
    std::span<const ListId> lists) {
  if (list_bytes_ > max_list_bytes_) {
    lists_.clear();
    list_runs_.clear();
    list_bytes_ = 0;
  }
  std::vector<ListId> missing_lists;
  std::ranges::copy_if(lists, std::back_inserter(missing_lists),
                       [this](ListId list) { return !lists_.contains(list); });
  std::ranges::sort(missing_lists);
  RETURN_IF_ERROR(LoadLists(missing_lists));

  std::vector<std::string_view> contents;
  contents.reserve(lists.size());
  for (const ListId list : lists) contents.push_back(lists_.at(list));
  return contents;
}

absl::Status StoreIndexSource::LoadLists(std::span<const ListId> lists) {
  while (!lists.empty()) {
    const ListId first = lists.front();
    size_t run_length = 1;
    while (run_length < lists.size() && lists[run_length].partition == first.partition &&
           (all_lists_fit_ ||
            lists[run_length].index - lists[run_length - 1].index <= kMaxListGap + 1)) {
      ++run_length;
    }
    RETURN_IF_ERROR(
        all_lists_fit_
            ? LoadListRun({first.partition, 0}, manifest_.partitions(first.partition).list_count())
            : LoadListRun(first, lists[run_length - 1].index - first.index + 1));
    lists = lists.subspan(run_length);
  }
  return absl::OkStatus();
}

absl::Status StoreIndexSource::LoadListRun(ListId first_list, uint32_t list_count) {
  ASSIGN_OR_RETURN(std::string bytes, ReadLists(store_, manifest_, codec_, first_list, list_count));
  const std::string_view run = list_runs_.emplace_back(std::move(bytes));
  list_bytes_ += run.size();
  for (uint32_t i = 0; i < list_count; ++i) {
    lists_.emplace(ListId{first_list.partition, first_list.index + i},
                   run.substr(i * codec_.list_bytes(), codec_.list_bytes()));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
