#include "catalog/readiness.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "util/status.h"

namespace flashvec {

bool IsItemReady(const pb::NodeRecord& node, uint64_t item_id) {
  return HasLoadedItem(node, item_id) &&
         !std::ranges::binary_search(node.degraded_shards(), item_id) &&
         !std::ranges::binary_search(node.stale_manifests(), item_id);
}

bool AreItemsReady(const pb::NodeRecord& node, std::span<const uint64_t> item_ids) {
  return std::ranges::all_of(item_ids, [&](uint64_t id) { return IsItemReady(node, id); });
}

absl::Status FindLoadFailure(const pb::NodeRecord& node, std::span<const uint64_t> item_ids,
                             bool must_be_persistent) {
  for (const pb::LoadFailure& failure : node.failures()) {
    if ((failure.is_persistent() || !must_be_persistent) &&
        std::ranges::count(item_ids, failure.item_id()) != 0) {
      return AddContext(FromErrorRecord(failure.error()), absl::StrCat("node ", node.id()));
    }
  }
  return absl::OkStatus();
}

uint64_t GetManifestId(const pb::IndexRecord& index, uint64_t version) {
  return index.versions().at(version).summary().manifest_checksum();
}

std::vector<uint64_t> ListVersionItems(const pb::IndexRecord& index, uint64_t manifest_id) {
  if (!HasDenylistObject(index)) return {manifest_id};
  return {manifest_id, GetDenylistObject(index).checksum()};
}

std::vector<uint64_t> ListAssignedShardIds(const pb::IndexRecord& index, uint64_t version,
                                           std::string_view node_id) {
  std::vector<uint64_t> shard_ids;
  for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
    const auto placement = index.placements().find(shard.id());
    if (placement != index.placements().end() && ContainsNode(placement->second.nodes(), node_id)) {
      shard_ids.push_back(shard.id());
    }
  }
  return shard_ids;
}

std::vector<uint64_t> ListRequiredItems(const pb::IndexRecord& index, uint64_t version,
                                        std::string_view node_id) {
  std::vector<uint64_t> item_ids = ListVersionItems(index, GetManifestId(index, version));
  const std::vector<uint64_t> shard_ids = ListAssignedShardIds(index, version, node_id);
  item_ids.insert(item_ids.end(), shard_ids.begin(), shard_ids.end());
  return item_ids;
}

bool HoldsShard(const pb::NodeRecord& node, const pb::IndexRecord& index, uint64_t manifest_id,
                uint64_t shard_id) {
  return IsItemReady(node, shard_id) &&
         std::ranges::all_of(ListVersionItems(index, manifest_id),
                             [&](uint64_t id) { return HasLoadedItem(node, id); });
}

bool CanServeShard(const pb::NodeRecord& node, const pb::IndexRecord& index, uint64_t manifest_id,
                   uint64_t shard_id) {
  return IsItemReady(node, shard_id) && AreItemsReady(node, ListVersionItems(index, manifest_id));
}

}  // namespace flashvec
