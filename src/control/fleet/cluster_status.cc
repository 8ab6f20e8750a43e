#include "control/fleet/cluster_status.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>

#include "catalog/denylist_record.h"
#include "catalog/readiness.h"
#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/fleet/publication.h"
#include "control/fleet/replica_retirement.h"
#include "util/status.h"

namespace flashvec {
namespace {

v1::VersionState GetVersionState(const pb::IndexRecord& index, uint64_t version) {
  for (const auto& [model_tag, tag] : index.tags()) {
    if (version == tag.current_version()) return v1::VERSION_STATE_SERVING;
    if (version == tag.pending_version()) return v1::VERSION_STATE_LOADING;
    const bool is_previous = version == tag.previous_version();
    if (is_previous && !tag.is_rolled_back()) return v1::VERSION_STATE_STANDBY;
    if (version == tag.canary_version()) return v1::VERSION_STATE_CANARY;
    if (is_previous) return v1::VERSION_STATE_ROLLED_BACK;
  }
  return v1::VERSION_STATE_STORED;
}

v1::ShardInfo DescribeShard(const pb::IndexRecord& index, uint64_t version,
                            const pb::ShardRecord& shard, const Catalog& catalog) {
  v1::ShardInfo info;
  info.set_list_bytes(shard.list_bytes());
  const auto placement = index.placements().find(shard.id());
  if (placement == index.placements().end()) return info;
  *info.mutable_assigned_nodes() = placement->second.nodes();
  for (const std::string& node_id : ListReplicaNodes(placement->second)) {
    if (catalog.IsReplicaReady(node_id, index, GetManifestId(index, version), shard.id())) {
      info.add_ready_nodes(node_id);
    }
  }
  return info;
}

bool HasLoadedEverything(const pb::NodeRecord& node, const pb::IndexRecord& index) {
  if (HasDenylistObject(index) && !IsItemReady(node, GetDenylistObject(index).checksum())) {
    return false;
  }
  return std::ranges::all_of(ListLoadedVersions(index), [&](uint64_t version) {
    return AreItemsReady(node, ListRequiredItems(index, version, node.id()));
  });
}

// A shard that several versions share counts once, for the most urgent one.
uint32_t CountReadyShards(const std::string& node_id, const pb::IndexRecord& index,
                          const Catalog& catalog) {
  uint32_t ready_count = 0;
  std::set<uint64_t> visited_ids;
  for (const uint64_t version : ListLoadedVersions(index)) {
    for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
      const auto placement = index.placements().find(shard.id());
      ready_count +=
          placement != index.placements().end() && HasReplicaOn(placement->second, node_id) &&
          visited_ids.insert(shard.id()).second &&
          catalog.IsReplicaReady(node_id, index, GetManifestId(index, version), shard.id());
    }
  }
  return ready_count;
}

bool IsUnreachable(const pb::NodeRecord& node, const Catalog& catalog) {
  return catalog.IsNodeRunning(node.id()) && !catalog.IsNodeAvailable(node.id()) &&
         catalog.silent_nodes.contains(node.id());
}

// Returns why the shard stays on its retiring nodes, unless it is only being loaded.
absl::Status FindReplicaFailure(const pb::IndexRecord& index, uint64_t manifest_id,
                                uint64_t shard_id, const pb::ShardPlacement& placement,
                                const Catalog& catalog) {
  std::string down_node_id;
  bool is_loading = false;
  std::vector<uint64_t> item_ids = ListVersionItems(index, manifest_id);
  item_ids.push_back(shard_id);
  for (const std::string& node_id : placement.nodes()) {
    if (catalog.IsReplicaReady(node_id, index, manifest_id, shard_id)) continue;
    if (!catalog.IsNodeAvailable(node_id)) {
      down_node_id = node_id;
      continue;
    }
    is_loading = true;
    for (const pb::LoadFailure& failure : catalog.FindNode(node_id)->failures()) {
      const absl::Status error = FromErrorRecord(failure.error());
      if (std::ranges::count(item_ids, failure.item_id()) != 0 &&
          (failure.is_persistent() || absl::IsUnavailable(error))) {
        return AddContext(error, "node " + node_id);
      }
    }
  }
  if (is_loading || down_node_id.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(
      "node ", down_node_id,
      " is down, so a shard would have too few replicas until it is started or removed"));
}

// Returns a failure that keeps a replica on the draining node `node_id`.
absl::Status CheckReplacements(const std::string& node_id, const Catalog& catalog) {
  absl::Status status;
  if (!catalog.IsNodeDraining(node_id)) return status;
  for (const auto& [name, index] : catalog.indexes) {
    for (const uint64_t version : ListLoadedVersions(*index)) {
      const pb::VersionRecord& record = index->versions().at(version);
      for (const pb::ShardRecord& shard : record.shards()) {
        const auto placement = index->placements().find(shard.id());
        if (placement == index->placements().end() ||
            !ContainsNode(placement->second.retiring_nodes(), node_id) ||
            !MustAwaitReplacements(*index, version, placement->second, catalog)) {
          continue;
        }
        const absl::Status failure = FindReplicaFailure(
            *index, record.summary().manifest_checksum(), shard.id(), placement->second, catalog);
        if (failure.ok()) continue;
        status.Update(AddContext(failure, absl::StrCat("version ", version, " of index ", name)));
      }
    }
  }
  return status;
}

v1::NodeState GetNodeState(const pb::NodeRecord& node, const Catalog& catalog, bool has_replicas) {
  if (!catalog.IsNodeRunning(node.id()) || IsUnreachable(node, catalog)) return v1::NODE_STATE_DOWN;
  if (catalog.IsNodeDraining(node.id())) {
    return has_replicas ? v1::NODE_STATE_DRAINING : v1::NODE_STATE_DRAINED;
  }
  const bool is_ready = catalog.IsNodeAvailable(node.id()) && node.degraded_shards().empty() &&
                        std::ranges::all_of(catalog.indexes, [&](const auto& index) {
                          return HasLoadedEverything(node, *index.second);
                        });
  return is_ready ? v1::NODE_STATE_READY : v1::NODE_STATE_LOADING;
}

}  // namespace

v1::NodeInfo DescribeNode(const pb::NodeRecord& node, const Catalog& catalog) {
  v1::NodeInfo info;
  info.set_id(node.id());
  info.set_pid(node.pid());
  *info.mutable_addresses() = node.addresses();
  info.set_drive_capacity_bytes(node.drive_capacity_bytes() - node.overcommitted_bytes());
  *info.mutable_failed_drives() = node.failed_drives();
  if (IsUnreachable(node, catalog)) {
    info.add_errors("the node is running, but does not answer the controller at " +
                    node.addresses().grpc());
  }
  if (!node.catalog_error().empty()) info.add_errors(node.catalog_error());
  info.mutable_errors()->MergeFrom(node.storage_errors());
  for (const pb::LoadFailure& failure : node.failures()) info.add_errors(failure.error().message());
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [shard_id, placement] : index->placements()) {
      if (!HasReplicaOn(placement, node.id())) continue;
      info.set_assigned_shard_count(info.assigned_shard_count() + 1);
      info.set_drive_assigned_bytes(info.drive_assigned_bytes() + placement.list_bytes());
      if (catalog.IsNodeDraining(node.id()) && ContainsNode(placement.nodes(), node.id())) {
        info.set_unmoved_shard_count(info.unmoved_shard_count() + 1);
      }
    }
    info.set_ready_shard_count(info.ready_shard_count() +
                               CountReadyShards(node.id(), *index, catalog));
  }
  if (info.unmoved_shard_count() > 0) {
    info.add_errors(
        absl::StrCat(info.unmoved_shard_count(),
                     " shards wait for another available node with enough drive space"));
    for (const auto& [other_id, other] : catalog.nodes) {
      if (catalog.IsNodeAvailable(other_id) || catalog.IsNodeDraining(other_id)) continue;
      info.add_errors(absl::StrCat(
          "node ", other_id, " is down; start it, or run `flashvec remove-node` if it is lost"));
    }
  }
  if (const absl::Status status = CheckReplacements(node.id(), catalog); !status.ok()) {
    info.set_has_failed_replacement(true);
    info.add_errors(status.message());
  }
  info.set_state(GetNodeState(node, catalog, info.assigned_shard_count() > 0));
  return info;
}

v1::IndexInfo DescribeIndex(const pb::IndexRecord& index, const Catalog& catalog) {
  v1::IndexInfo info;
  info.set_name(index.name());
  info.set_epoch(index.epoch());
  info.set_is_publication_held(index.is_publication_held() || !index.held_model_tags().empty());
  info.set_default_version(FindServedVersion(index, ""));
  if (index.default_tag_state() == pb::IndexRecord::DEFAULT_TAG_STATE_SET) {
    info.set_default_model_tag(index.default_model_tag());
  }
  info.set_last_dropped_version(index.last_dropped_version());
  info.set_has_writes(index.has_writes());
  info.set_drive_quota_bytes(index.drive_quota_bytes());
  info.set_trimmed_revision(index.trimmed_revision());
  info.set_denylist_revision(index.denylist_revision());
  info.set_denied_id_count(GetDenylistObject(index).size() / sizeof(uint64_t) +
                           index.recent_denied_ids_size());
  std::set<uint64_t> versions;
  for (const auto& [version, record] : index.versions()) versions.insert(version);
  for (const uint64_t version : versions) {
    const pb::VersionRecord& record = index.versions().at(version);
    v1::VersionInfo& version_info = *info.add_versions();
    version_info.set_version(version);
    version_info.set_state(GetVersionState(index, version));
    version_info.set_is_publication_held(IsPublicationHeld(index, record.summary().model_tag()));
    version_info.set_refusal(
        (record.has_refusal() ? record.refusal() : record.load_refusal()).message());
    version_info.set_compacted_version(record.compacted_version());
    for (const uint64_t replaced_version : ListReplacedVersions(index, version)) {
      version_info.add_replaced_versions(replaced_version);
    }
    *version_info.mutable_summary() = record.summary();
    version_info.mutable_summary()->set_input_version(GetInputVersion(record));
    if (version_info.state() == v1::VERSION_STATE_STORED) continue;
    for (const pb::ShardRecord& shard : record.shards()) {
      *version_info.add_shards() = DescribeShard(index, version, shard, catalog);
    }
  }
  return info;
}

v1::ClusterStatus DescribeCluster(const Catalog& catalog) {
  v1::ClusterStatus status;
  for (const auto& [node_id, node] : catalog.nodes) {
    *status.add_nodes() = DescribeNode(*node, catalog);
  }
  for (const auto& [name, index] : catalog.indexes) {
    if (!IsDropped(*index)) *status.add_indexes() = DescribeIndex(*index, catalog);
  }
  return status;
}

}  // namespace flashvec
