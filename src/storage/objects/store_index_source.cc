#include "storage/objects/store_index_source.h"

#include <algorithm>
#include <utility>

#include <absl/memory/memory.h>
#include <absl/strings/str_cat.h>

#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A request to a remote store costs milliseconds, which threads overlap. A local one costs about as
// much as starting a thread.
size_t GetReadThreadCount(const ObjectStore& store) { return store.is_remote() ? 16 : 1; }

// Reading this many unneeded lists between two needed ones is cheaper than another request.
uint32_t GetMaxListGap(const ObjectStore& store) { return store.is_remote() ? 16 : 2; }

// Different queries share few lists, so with a local store, a cache beyond the lists of one deep
// query costs more in page faults than it saves in reads.
size_t GetMaxListBytes(const ObjectStore& store, size_t cache_bytes, size_t list_bytes) {
  constexpr size_t kDeepQueryListCount = 8192;
  return store.is_remote() ? cache_bytes / 8 * 7
                           : std::min(cache_bytes / 2, kDeepQueryListCount * list_bytes);
}

}  // namespace

absl::StatusOr<std::unique_ptr<StoreIndexSource>> StoreIndexSource::Open(
    ObjectStore& store, const pb::VersionManifest& manifest, size_t cache_bytes) {
  ASSIGN_OR_RETURN(Codec codec, Codec::FromProto(manifest.codec()));
  ASSIGN_OR_RETURN(auto router, PagedRouter::Open(store, manifest, cache_bytes / 32));
  ASSIGN_OR_RETURN(ShardMap shard_map,
                   ShardMap::Create(manifest, router->router().partition_count()));
  return absl::WrapUnique(new StoreIndexSource(store, manifest, std::move(codec), std::move(router),
                                               std::move(shard_map), cache_bytes));
}

StoreIndexSource::StoreIndexSource(ObjectStore& store, const pb::VersionManifest& manifest,
                                   Codec codec, std::unique_ptr<PagedRouter> router,
                                   ShardMap shard_map, size_t cache_bytes)
    : store_(store),
      manifest_(manifest),
      codec_(std::move(codec)),
      router_(std::move(router)),
      shard_map_(std::move(shard_map)),
      max_list_bytes_(GetMaxListBytes(store, cache_bytes, codec_.list_bytes())),
      max_block_bytes_(cache_bytes - max_list_bytes_) {
  uint64_t total_bytes = 0;
  for (const pb::PartitionManifest& partition : manifest.partitions()) {
    total_bytes += partition.lists().size();
  }
  all_lists_fit_ = total_bytes <= max_list_bytes_;
}

LocalSearcher StoreIndexSource::CreateSearcher(IndexSource& source) {
  RoutingData routing = CreateRoutingData(manifest_, codec_);
  routing.router = &router_->router();
  routing.shard_map = &shard_map_;
  return {codec_, routing, source};
}

absl::StatusOr<std::vector<const GroupBlock*>> StoreIndexSource::GetGroupBlocks(
    std::span<const GroupId> groups) {
  // Every search asks for the blocks of the groups that the router has found.
  RETURN_IF_ERROR(router_->status());
  if (block_bytes_ > max_block_bytes_) {
    blocks_by_partition_.clear();
    block_bytes_ = 0;
  }
  RETURN_IF_ERROR(LoadGroupBlocks(groups));
  std::vector<const GroupBlock*> blocks;
  blocks.reserve(groups.size());
  for (const GroupId& group : groups) {
    blocks.push_back(&blocks_by_partition_.at(group.partition)[group.index]);
  }
  return blocks;
}

absl::Status StoreIndexSource::LoadGroupBlocks(std::span<const GroupId> groups) {
  std::vector<uint32_t> partitions;
  for (const GroupId& group : groups) {
    if (!blocks_by_partition_.contains(group.partition)) partitions.push_back(group.partition);
  }
  std::ranges::sort(partitions);
  partitions.erase(std::ranges::unique(partitions).begin(), partitions.end());
  std::vector<absl::StatusOr<std::vector<std::string>>> contents(partitions.size());
  RunInParallel(partitions.size(), GetReadThreadCount(store_),
                [&](size_t i) { contents[i] = ReadGroupBlocks(store_, manifest_, partitions[i]); });
  for (size_t i = 0; i < partitions.size(); ++i) {
    RETURN_IF_ERROR(contents[i].status());
    RETURN_IF_ERROR(CacheGroupBlocks(partitions[i], *contents[i]));
  }
  return absl::OkStatus();
}

absl::Status StoreIndexSource::CacheGroupBlocks(uint32_t partition,
                                                std::span<const std::string> serialized_blocks) {
  // The router lacks the groups of any value lists.
  if (serialized_blocks.size() < router_->router().GetGroupCount(partition)) {
    return absl::DataLossError(absl::StrCat("partition ", partition, " has ",
                                            serialized_blocks.size(), " group blocks instead of ",
                                            router_->router().GetGroupCount(partition)));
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
  const std::vector<ListRun> runs = PlanListRuns(lists);
  std::vector<absl::StatusOr<std::string>> contents(runs.size());
  RunInParallel(runs.size(), GetReadThreadCount(store_), [&](size_t i) {
    contents[i] = ReadLists(store_, manifest_, codec_, runs[i].first_list, runs[i].list_count);
  });
  for (size_t i = 0; i < runs.size(); ++i) {
    RETURN_IF_ERROR(contents[i].status());
    CacheListRun(runs[i], *std::move(contents[i]));
  }
  return absl::OkStatus();
}

std::vector<StoreIndexSource::ListRun> StoreIndexSource::PlanListRuns(
    std::span<const ListId> lists) const {
  std::vector<ListRun> runs;
  for (const ListId list : lists) {
    const bool is_same_partition =
        !runs.empty() && runs.back().first_list.partition == list.partition;
    if (all_lists_fit_) {
      if (is_same_partition) continue;
      runs.push_back({{list.partition, 0}, manifest_.partitions(list.partition).list_count()});
    } else if (is_same_partition && list.index <= runs.back().first_list.index +
                                                      runs.back().list_count +
                                                      GetMaxListGap(store_)) {
      runs.back().list_count = list.index - runs.back().first_list.index + 1;
    } else {
      runs.push_back({list, 1});
    }
  }
  return runs;
}

void StoreIndexSource::CacheListRun(ListRun run, std::string bytes) {
  const std::string_view lists = list_runs_.emplace_back(std::move(bytes));
  list_bytes_ += lists.size();
  for (uint32_t i = 0; i < run.list_count; ++i) {
    lists_.emplace(ListId{run.first_list.partition, run.first_list.index + i},
                   lists.substr(i * codec_.list_bytes(), codec_.list_bytes()));
  }
}

}  // namespace flashvec
