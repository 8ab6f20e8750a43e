#include "serve/state/delta_assignment.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "catalog/readiness.h"
#include "catalog/records.h"

namespace flashvec {
namespace {

// Those that are assigned to the node, or still loaded for their grace period.
std::vector<uint32_t> ListLocalShards(const VersionData& version, const LoadedState& state) {
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < version.shard_ids().size(); ++shard) {
    const auto status = state.shards.find(version.shard_ids()[shard]);
    if (state.assignments.contains(version.shard_ids()[shard]) ||
        (status != state.shards.end() && status->second.local_shard != nullptr)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

bool LacksReplica(const VersionData& version, const LoadedState& state) {
  return std::ranges::any_of(version.shard_ids(), [&](uint64_t shard_id) {
    const auto assignment = state.assignments.find(shard_id);
    return assignment != state.assignments.end() && assignment->second.lacks_replica;
  });
}

// The placed shards of which no node satisfies `has_replica`.
std::vector<uint32_t> ListShardsWithoutReplica(
    const pb::IndexRecord& index, const VersionData& version,
    absl::FunctionRef<bool(const std::string& node_id, uint64_t shard_id)> has_replica) {
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < version.shard_ids().size(); ++shard) {
    const auto placement = index.placements().find(version.shard_ids()[shard]);
    if (placement != index.placements().end() &&
        std::ranges::none_of(ListReplicaNodes(placement->second), [&](const std::string& id) {
          return has_replica(id, placement->first);
        })) {
      shards.push_back(shard);
    }
  }
  return shards;
}

// No write is acknowledged while any node's lease covers a view without `has_writes`.
LeaseTime FindLastTimeWithoutWrites(const ServingView& view, const std::string& index_name) {
  const auto index = view.indexes.find(index_name);
  if (index == view.indexes.end() || index->second.has_writes) return LeaseTime::min();
  return std::min(GetLeaseTime(), view.lease->expiry.load());
}

}  // namespace

void AttachDeltas(DeltaLoader& loader, const Catalog& catalog, const ServingView& previous,
                  LoadedState& state) {
  const auto is_available = [&](const std::string& node_id, uint64_t /*shard_id*/) {
    return catalog.IsNodeAvailable(node_id);
  };
  const auto is_ready = [&](const std::string& node_id, uint64_t shard_id) {
    return catalog.IsNodeAvailable(node_id) && IsItemReady(*catalog.FindNode(node_id), shard_id);
  };
  std::vector<uint64_t> checksums;
  std::vector<DeltaAssignment> assignments;
  for (const auto& [checksum, entry] : state.versions) {
    if (entry.value == nullptr) continue;
    const VersionData& version = *entry.value;
    const pb::IndexRecord* index = catalog.FindIndex(version.manifest().index());
    if (index == nullptr || !index->has_writes()) continue;
    checksums.push_back(checksum);
    assignments.push_back(
        {.manifest = &version.manifest(),
         .codec = &version.codec(),
         .first_shard_id = version.shard_ids().front(),
         .local_shards = ListLocalShards(version, state),
         .empty_shards = version.empty_shards(),
         .is_serving = IsCurrentVersion(*index, version.version()),
         .lacks_replica = LacksReplica(version, state),
         .unavailable_shards = ListShardsWithoutReplica(*index, version, is_available),
         .unready_shards = ListShardsWithoutReplica(*index, version, is_ready),
         .current_time = FindLastTimeWithoutWrites(previous, index->name())});
  }
  for (size_t i = 0; const auto& [follower, error] : loader.AssignDeltas(assignments)) {
    const DeltaAssignment& assignment = assignments[i];
    const uint64_t checksum = checksums[i++];
    auto& entry = state.versions.at(checksum);
    if (follower == nullptr) {
      if (assignment.is_serving && !error.ok()) {
        state.unreadable_logs.emplace_back(assignment.manifest->index(), entry.value->version());
      }
      entry.value = nullptr;
      entry.retry = {.error = error, .failure_duration = Duration::max()};
      continue;
    }
    state.deltas[checksum] = follower;
    if (absl::Status status = follower->subscription().CheckFreshness(); !status.ok()) {
      state.stale_versions[checksum] = std::move(status);
    }
    const std::vector<uint32_t> local_shards = follower->local_shards();
    for (uint32_t shard = 0; const uint64_t shard_id : entry.value->shard_ids()) {
      const bool has_rows = std::ranges::binary_search(local_shards, shard++);
      if (const auto status = state.shards.find(shard_id);
          !has_rows && status != state.shards.end()) {
        status->second.local_shard = nullptr;
        if (!error.ok()) status->second.retry = {.error = error};
      }
    }
  }
}

bool HasFreshnessChanged(const ServingView& view) {
  for (const auto& [name, index] : view.indexes) {
    for (const auto& [number, version] : index.versions) {
      if (version.delta == nullptr) continue;
      if (version.delta->subscription().CheckFreshness().ok() == version.was_stale) return true;
    }
  }
  return false;
}

void AddDeltaStats(const ServingView& view, v1::NodeStats& stats) {
  for (const auto& [name, number] : view.unreadable_logs) {
    v1::VersionWriteStats& writes = *stats.add_version_writes();
    writes.set_index(name);
    writes.set_version(number);
    writes.set_is_stale(true);
  }
  for (const auto& [name, index] : view.indexes) {
    for (const auto& [number, version] : index.versions) {
      if (version.delta == nullptr) continue;
      v1::VersionWriteStats& writes = *stats.add_version_writes() = version.delta->GetStats();
      writes.set_index(name);
      writes.set_version(number);
    }
  }
}

}  // namespace flashvec
