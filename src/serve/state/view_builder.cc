#include "serve/state/view_builder.h"

#include <algorithm>
#include <memory>
#include <string>

#include "catalog/denylist_record.h"
#include "catalog/readiness.h"
#include "catalog/records.h"
#include "catalog/replication/catalog_version.h"

namespace flashvec {
namespace {

bool IsNodeInUse(const Catalog& catalog, std::string_view node_id) {
  if (ContainsNode(catalog.cluster->members(), node_id)) return true;
  return std::ranges::any_of(catalog.indexes, [&](const auto& index) {
    const auto& placements = index.second->placements();
    return std::any_of(placements.begin(), placements.end(),
                       [&](const auto& entry) { return HasReplicaOn(entry.second, node_id); });
  });
}

bool IsEarlierRecord(const pb::NodeRecord& record, const pb::NodeRecord& other) {
  if (record.incarnation() == other.incarnation()) {
    return record.change_count() < other.change_count();
  }
  // Two processes that run with the same node id have replaced each other.
  return HasReplaced(other, record) && !HasReplaced(record, other);
}

void SetDenylist(const pb::IndexRecord& index, const ObjectLoader<Denylist>::Entries& denylists,
                 IndexView& view) {
  view.epoch = index.epoch();
  view.denylist_revision = index.denylist_revision();
  const auto stored_denylist =
      HasDenylistObject(index) ? denylists.at(GetDenylistObject(index).checksum()).value : nullptr;
  if (stored_denylist != nullptr || !HasDenylistObject(index)) {
    view.denylist = std::make_shared<const Denylist>(stored_denylist, index.recent_denied_ids());
  }
}

struct ViewBuilder {
  ServingView Build(const ServingView& previous) {
    ServingView view{.generation = previous.generation + 1, .has_catalog = true};
    view.cluster_id = GetClusterId(catalog);
    view.members = BuildMembers(previous.members);
    view.unreadable_logs = state.unreadable_logs;
    for (const auto& [name, index] : catalog.indexes) {
      if (!IsDropped(*index)) view.indexes.emplace(name, BuildIndex(*index));
    }
    for (const auto& [checksum, entry] : state.versions) {
      if (entry.value == nullptr) continue;
      const std::string& name = entry.value->manifest().index();
      if (const auto index = view.indexes.find(name); index != view.indexes.end()) {
        index->second.versions[entry.value->version()] =
            BuildVersion(*catalog.FindIndex(name), entry.value, checksum);
      }
    }
    return view;
  }

  const pb::NodeRecord* FindNode(const std::string& node_id) const {
    return node_id == local_record.id() ? &local_record : catalog.FindNode(node_id);
  }

  std::vector<Member> BuildMembers(const std::vector<Member>& previous_members) {
    std::vector<Member> members;
    const auto add_member = [&](const std::string& node_id) {
      if (!member_indices.emplace(node_id, members.size()).second) return;
      const pb::NodeRecord* node = FindNode(node_id);
      members.push_back({node_id, node != nullptr ? node->addresses().peer() : ""});
    };
    for (const Member& member : previous_members) add_member(member.id);
    for (const auto& [node_id, node] : catalog.nodes) add_member(node_id);
    return members;
  }

  IndexView BuildIndex(const pb::IndexRecord& index) const {
    IndexView view{.name = index.name(),
                   .has_writes = index.has_writes(),
                   .min_revision = index.min_revision(),
                   .last_dropped_version = index.last_dropped_version()};
    SetDenylist(index, state.denylists, view);
    for (const auto& [model_tag, tag] : index.tags()) {
      if (tag.current_version() != 0) view.current_versions[model_tag] = tag.current_version();
      const uint64_t standby_version = tag.is_rolled_back() ? 0 : tag.previous_version();
      for (const uint64_t version :
           {tag.current_version(), standby_version, tag.canary_version()}) {
        if (version != 0) view.selectable_versions[version] = model_tag;
      }
    }
    view.default_version = FindServedVersion(index, "");
    view.pending_schemas = ListPendingSchemas(index);
    return view;
  }

  LoadedVersion BuildVersion(const pb::IndexRecord& index, std::shared_ptr<const VersionData> data,
                             uint64_t manifest_checksum) const {
    LoadedVersion version{.data = std::move(data)};
    if (const auto delta = state.deltas.find(manifest_checksum); delta != state.deltas.end()) {
      version.delta = delta->second;
      version.was_stale = state.stale_versions.contains(manifest_checksum);
    }
    for (const uint64_t shard_id : version.data->shard_ids()) {
      ShardRoute& route = version.shards.emplace_back();
      if (const auto status = state.shards.find(shard_id); status != state.shards.end()) {
        route.local = status->second.local_shard;
      }
      const auto placement = index.placements().find(shard_id);
      if (placement == index.placements().end()) continue;
      for (const std::string& node_id : ListReplicaNodes(placement->second)) {
        const pb::NodeRecord* node = FindNode(node_id);
        if (node == nullptr) continue;
        const bool is_loaded =
            HasLoadedItem(*node, shard_id) && HasLoadedItem(*node, manifest_checksum);
        if (!is_loaded && (!are_node_records_stale || node == &local_record)) continue;
        const bool is_available =
            node == &local_record ? !node->is_withdrawn() : catalog.IsNodeAvailable(node_id);
        const bool is_preferred =
            is_available && CanServeShard(*node, index, manifest_checksum, shard_id);
        (is_preferred ? route.replicas : route.fallback_replicas)
            .push_back(member_indices.at(node_id));
      }
    }
    return version;
  }

  const Catalog& catalog;
  const LoadedState& state;
  const pb::NodeRecord& local_record;
  const bool are_node_records_stale;
  absl::flat_hash_map<std::string, MemberIndex> member_indices;
};

}  // namespace

bool IsCurrentVersion(const pb::IndexRecord& index, uint64_t version) {
  return std::any_of(index.tags().begin(), index.tags().end(),
                     [&](const auto& tag) { return tag.second.current_version() == version; });
}

Catalog MergeCatalogs(const Catalog& previous, Catalog update, const CatalogRecords& records) {
  static_cast<CatalogRecords&>(update) = records;
  for (const auto& [node_id, node] : previous.nodes) {
    const pb::NodeRecord* updated = update.FindNode(node_id);
    if (updated == nullptr ? IsNodeInUse(update, node_id) : IsEarlierRecord(*updated, *node)) {
      update.nodes[node_id] = node;
    }
  }
  return update;
}

std::vector<pb::ObjectRef> ListRequiredDenylists(const Catalog& catalog) {
  std::vector<pb::ObjectRef> refs;
  for (const auto& [name, index] : catalog.indexes) {
    if (HasDenylistObject(*index)) refs.push_back(GetDenylistObject(*index));
    if (index->has_staged_denylist()) refs.push_back(index->staged_denylist());
  }
  return refs;
}

std::vector<pb::ObjectRef> ListRequiredManifests(const Catalog& catalog) {
  std::vector<pb::ObjectRef> refs;
  for (const bool is_current : {true, false}) {
    for (const auto& [name, index] : catalog.indexes) {
      for (const uint64_t version : ListLoadedVersions(*index)) {
        if (IsCurrentVersion(*index, version) != is_current) continue;
        refs.push_back(GetManifestRef(index->versions().at(version)));
      }
    }
  }
  return refs;
}

ShardAssignments ListAssignedShards(const Catalog& catalog, std::string_view node_id,
                                    const ObjectLoader<VersionData>::Entries& versions) {
  ShardAssignments assignments;
  for (const auto& [name, index] : catalog.indexes) {
    for (const uint64_t version : ListLoadedVersions(*index)) {
      const pb::VersionRecord& record = index->versions().at(version);
      for (int shard = 0; shard < record.shards_size(); ++shard) {
        const auto placement = index->placements().find(record.shards(shard).id());
        if (placement == index->placements().end() || !HasReplicaOn(placement->second, node_id)) {
          continue;
        }
        // Of the versions that share a shard, the most urgent comes first.
        const auto [entry, is_new] = assignments.try_emplace(placement->first);
        ShardAssignment& assignment = entry->second;
        assignment.shard = shard;
        assignment.is_serving |= IsCurrentVersion(*index, version);
        const uint64_t manifest_id = record.summary().manifest_checksum();
        const auto holds_shard = [&](const std::string& id) {
          return catalog.IsNodeAvailable(id) &&
                 HoldsShard(*catalog.FindNode(id), *index, manifest_id, placement->first);
        };
        if (is_new) {
          assignment.lacks_replica =
              std::ranges::none_of(ListReplicaNodes(placement->second), holds_shard);
        }
        const auto& data = versions.at(manifest_id).value;
        if (assignment.version == nullptr) {
          assignment.version = data;
        } else if (data != nullptr) {
          assignment.fallback_versions.push_back(data);
        }
      }
    }
  }
  return assignments;
}

void RecordLoadedState(const LoadedState& state, Duration persistent_failure_time,
                       pb::NodeRecord& record) {
  const auto record_item = [&](uint64_t item_id, bool is_loaded, const RetryState& retry) {
    if (is_loaded) record.add_loaded_items(item_id);
    if (retry.error.ok()) return;
    pb::LoadFailure& failure = *record.add_failures();
    failure.set_item_id(item_id);
    *failure.mutable_error() = ToErrorRecord(retry.error);
    failure.set_is_persistent(!absl::IsUnavailable(retry.error) &&
                              retry.failure_duration >= persistent_failure_time);
  };
  const auto record_objects = [&](const auto& entries) {
    for (const auto& [checksum, entry] : entries) {
      if (!entry.unload_time) record_item(checksum, entry.value != nullptr, entry.retry);
    }
  };
  record_objects(state.denylists);
  record_objects(state.versions);
  for (const auto& [checksum, error] : state.stale_versions) {
    if (state.versions.at(checksum).unload_time) continue;
    record.add_stale_manifests(checksum);
    record_item(checksum, /*is_loaded=*/false, {.error = error});
  }
  for (const auto& [shard_id, status] : state.shards) {
    if (!state.assignments.contains(shard_id)) continue;
    record_item(shard_id, status.local_shard != nullptr, status.retry);
    if (status.is_degraded) record.add_degraded_shards(shard_id);
  }
  std::ranges::sort(*record.mutable_loaded_items());
}

ServingView ApplyRecentDenials(ServingView view, std::span<const pb::IndexRecord* const> indexes,
                               const ObjectLoader<Denylist>::Entries& denylists) {
  ++view.generation;
  for (const pb::IndexRecord* index : indexes) {
    if (!IsDropped(*index)) SetDenylist(*index, denylists, view.indexes.at(index->name()));
  }
  return view;
}

ServingView BuildView(const ServingView& previous, const Catalog& catalog, const LoadedState& state,
                      const pb::NodeRecord& local_record, bool are_node_records_stale) {
  return ViewBuilder{catalog, state, local_record, are_node_records_stale}.Build(previous);
}

}  // namespace flashvec
