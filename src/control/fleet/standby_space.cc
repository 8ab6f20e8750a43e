#include "control/fleet/standby_space.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "catalog/readiness.h"

namespace flashvec {
namespace {

struct RemovedReplica {
  pb::IndexRecord* index;
  uint64_t shard_id;
  std::string node_id;
};

// Maps shard ids to manifest ids. A recalibration shares the shards of its source.
std::map<uint64_t, uint64_t> ListStandbyShards(const pb::IndexRecord& index) {
  std::map<uint64_t, uint64_t> standby_ids;
  std::map<uint64_t, uint64_t> other_ids;
  const auto add_shard_ids = [&](uint64_t version, std::map<uint64_t, uint64_t>& ids) {
    if (version == 0) return;
    for (const auto& shard : index.versions().at(version).shards()) {
      ids[shard.id()] = GetManifestId(index, version);
    }
  };
  for (const auto& [model_tag, tag] : index.tags()) {
    add_shard_ids(tag.previous_version(), standby_ids);
    add_shard_ids(tag.current_version(), other_ids);
    add_shard_ids(tag.pending_version(), other_ids);
    add_shard_ids(tag.canary_version(), other_ids);
  }
  std::erase_if(standby_ids, [&](const auto& entry) {
    return other_ids.contains(entry.first) || !index.placements().contains(entry.first);
  });
  return standby_ids;
}

}  // namespace

absl::Status PlaceInStandbySpace(const Catalog& catalog, uint32_t replica_count,
                                 std::span<pb::IndexRecord> indexes, PlacementNodes& nodes,
                                 absl::FunctionRef<absl::Status()> place_version) {
  std::vector<pb::IndexRecord> original_indexes(indexes.begin(), indexes.end());
  PlacementNodes original_nodes = nodes;
  Placer placer(replica_count, nodes);
  std::vector<RemovedReplica> removed_replicas;
  for (pb::IndexRecord& index : indexes) {
    for (const auto& [shard_id, manifest_id] : ListStandbyShards(index)) {
      pb::ShardPlacement& shard = index.mutable_placements()->at(shard_id);
      const auto is_ready = [&](const std::string& node_id) {
        return catalog.IsReplicaReady(node_id, index, manifest_id, shard_id);
      };
      while (std::cmp_greater(shard.nodes_size(), replica_count)) {
        removed_replicas.push_back({&index, shard_id, placer.RemoveReplica(shard, is_ready)});
      }
    }
  }
  if (absl::Status status = place_version(); !status.ok()) {
    std::ranges::move(original_indexes, indexes.begin());
    nodes = std::move(original_nodes);
    return status;
  }
  for (const auto& [index, shard_id, node_id] : std::views::reverse(removed_replicas)) {
    if (!index->placements().contains(shard_id)) continue;
    placer.ReturnReplica(index->mutable_placements()->at(shard_id), node_id);
  }
  return absl::OkStatus();
}

}  // namespace flashvec
