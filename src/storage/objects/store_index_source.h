// Searches a version directly in the object store, without loading it onto drives.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/query/local_searcher.h"
#include "storage/objects/object_store.h"
#include "storage/objects/paged_router.h"

namespace flashvec {

// Reads pages of the router, group blocks and lists on demand and caches them. Errors are those of
// version_files.h. Not thread-safe.
class StoreIndexSource final : public IndexSource {
 public:
  static constexpr size_t kDefaultCacheBytes = size_t{768} << 20;

  // `store` and `manifest` must outlive the source. The manifest needs no probe model. The caches
  // exceed `cache_bytes` by at most 1/32 and the data of one call. In a small index, each
  // partition is read once, with one request; otherwise a request covers a run of nearby lists.
  static absl::StatusOr<std::unique_ptr<StoreIndexSource>> Open(
      ObjectStore& store, const pb::VersionManifest& manifest,
      size_t cache_bytes = kDefaultCacheBytes);

  // A searcher over this source, which must outlive it.
  LocalSearcher CreateSearcher() { return CreateSearcher(*this); }
  // The same with the blocks and lists of `source`.
  LocalSearcher CreateSearcher(IndexSource& source);

  absl::StatusOr<std::vector<const GroupBlock*>> GetGroupBlocks(
      std::span<const GroupId> groups) override;
  absl::StatusOr<std::vector<std::string_view>> GetLists(std::span<const ListId> lists) override;

 private:
  StoreIndexSource(ObjectStore& store, const pb::VersionManifest& manifest, Codec codec,
                   std::unique_ptr<PagedRouter> router, ShardMap shard_map, size_t cache_bytes);

  struct ListRun {
    ListId first_list;
    uint32_t list_count = 0;
  };

  absl::Status LoadGroupBlocks(std::span<const GroupId> groups);
  absl::Status CacheGroupBlocks(uint32_t partition, std::span<const std::string> serialized_blocks);
  // `lists` are ascending.
  absl::Status LoadLists(std::span<const ListId> lists);
  std::vector<ListRun> PlanListRuns(std::span<const ListId> lists) const;
  void CacheListRun(ListRun run, std::string bytes);

  ObjectStore& store_;
  const pb::VersionManifest& manifest_;
  const Codec codec_;
  const std::unique_ptr<PagedRouter> router_;
  const ShardMap shard_map_;
  const size_t max_list_bytes_;
  const size_t max_block_bytes_;
  bool all_lists_fit_ = false;

  absl::flat_hash_map<uint32_t, std::vector<GroupBlock>> blocks_by_partition_;
  size_t block_bytes_ = 0;
  std::deque<std::string> list_runs_;
  absl::flat_hash_map<ListId, std::string_view> lists_;  // Point into `list_runs_`.
  size_t list_bytes_ = 0;
};

}  // namespace flashvec
