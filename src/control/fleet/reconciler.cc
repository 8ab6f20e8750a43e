#include "control/fleet/reconciler.h"

#include <algorithm>
#include <set>

#include <absl/strings/str_cat.h>

#include "catalog/readiness.h"
#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "control/fleet/drive_quota.h"
#include "control/fleet/publication.h"
#include "control/fleet/replica_retirement.h"
#include "control/fleet/retention.h"
#include "control/fleet/standby_space.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Balancing would otherwise return a replica to a node as soon as it has left for lack of space.
constexpr std::chrono::minutes kFullNodeBackoff(30);
// After a rollback, the version must still tolerate the failure of a node.
constexpr uint32_t kMinStandbyReplicaCount = 2;
// The wait for a majority, as a multiple of that for stragglers. A node with queries loads in 5% of
// its drives' time, and so at least 20 times as long as an idle one.
constexpr int kMajorityTimeoutFactor = 40;

std::set<uint64_t> ListShardsWithoutSpace(const pb::NodeRecord& node) {
  std::set<uint64_t> shard_ids;
  for (const pb::LoadFailure& failure : node.failures()) {
    if (failure.is_persistent() && absl::IsResourceExhausted(FromErrorRecord(failure.error()))) {
      shard_ids.insert(failure.item_id());
    }
  }
  return shard_ids;
}

std::vector<uint64_t> ListShardIds(const pb::IndexRecord& index, uint64_t version) {
  std::vector<uint64_t> shard_ids;
  for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
    if (shard.list_bytes() != 0) shard_ids.push_back(shard.id());
  }
  return shard_ids;
}

// Returns an empty vector unless every shard of `version` has a placement.
std::vector<pb::ShardPlacement*> FindPlacements(pb::IndexRecord& index, uint64_t version) {
  std::vector<pb::ShardPlacement*> placements;
  for (const uint64_t shard_id : ListShardIds(index, version)) {
    if (!index.placements().contains(shard_id)) return {};
    placements.push_back(&index.mutable_placements()->at(shard_id));
  }
  return placements;
}

absl::Status PlaceVersion(pb::IndexRecord& index, uint64_t version, Placer& placer) {
  std::map<uint64_t, pb::ShardPlacement> placements;
  std::vector<pb::ShardPlacement*> shards;
  for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
    if (shard.list_bytes() == 0) continue;
    shards.push_back(&placements[shard.id()]);
    shards.back()->set_list_bytes(shard.list_bytes());
    shards.back()->set_min_replica_count(shard.min_replica_count());
  }
  RETURN_IF_ERROR(placer.PlaceShards(shards));
  index.mutable_placements()->insert(placements.begin(), placements.end());
  return absl::OkStatus();
}

void DeleteUnusedPlacements(pb::IndexRecord& index) {
  std::set<uint64_t> used_ids;
  for (const uint64_t version : ListLoadedVersions(index)) {
    for (const uint64_t shard_id : ListShardIds(index, version)) used_ids.insert(shard_id);
  }
  auto& placements = *index.mutable_placements();
  for (auto entry = placements.begin(); entry != placements.end();) {
    entry = used_ids.contains(entry->first) ? std::next(entry) : placements.erase(entry);
  }
}

// Like PlaceVersion, in the drive space that is free once `index` is replaced by `reduced_index`,
// which has fewer loaded versions. An error leaves `index` and `nodes` unchanged.
absl::Status PlaceAfterUnloading(pb::IndexRecord reduced_index, uint64_t version,
                                 uint32_t replica_count, pb::IndexRecord& index,
                                 PlacementNodes& nodes) {
  DeleteUnusedPlacements(reduced_index);
  PlacementNodes reduced_nodes = nodes;
  for (const auto& [shard_id, shard] : index.placements()) {
    if (reduced_index.placements().contains(shard_id)) continue;
    for (auto& [node_id, node] : reduced_nodes) {
      if (ContainsNode(shard.nodes(), node_id)) node.assigned_bytes -= shard.list_bytes();
      if (ContainsNode(shard.retiring_nodes(), node_id)) node.retiring_bytes -= shard.list_bytes();
    }
  }
  Placer placer(replica_count, reduced_nodes);
  RETURN_IF_ERROR(PlaceVersion(reduced_index, version, placer));
  index = std::move(reduced_index);
  nodes = std::move(reduced_nodes);
  return absl::OkStatus();
}

// Unloads other replicas only if the pending `version` then fits. `index` is one of `indexes`.
absl::Status PlacePendingVersion(std::span<pb::IndexRecord> indexes, pb::IndexRecord& index,
                                 uint64_t version, const Catalog& catalog, uint32_t replica_count,
                                 PlacementNodes& nodes) {
  const size_t node_count =
      std::ranges::count_if(nodes, [](const auto& node) { return node.second.AcceptsReplicas(); });
  RETURN_IF_ERROR(CheckWithinQuota(index, version, std::min<size_t>(replica_count, node_count)));
  const auto try_placement = [&](uint32_t standby_replica_count) {
    absl::Status status;
    for (const bool displaces_canary : {false, true}) {
      const auto place_version = [&] {
        pb::IndexRecord reduced_index = index;
        UnloadDiscardedVersion(reduced_index, version);
        if (displaces_canary && !UnloadDisplacedCanary(reduced_index, version)) return status;
        return PlaceAfterUnloading(std::move(reduced_index), version, replica_count, index, nodes);
      };
      status = place_version();
      if (!absl::IsResourceExhausted(status)) break;
      status = PlaceInStandbySpace(catalog, standby_replica_count, indexes, nodes, place_version);
      if (!absl::IsResourceExhausted(status)) break;
    }
    return status;
  };
  absl::Status status = try_placement(replica_count);
  if (!absl::IsResourceExhausted(status) || replica_count <= kMinStandbyReplicaCount) return status;
  // A version above its index's present share shrinks only by a publication, so a refusal would be
  // permanent.
  return try_placement(kMinStandbyReplicaCount);
}

// Calls `move_replicas` with a placer that chooses only nodes that have finished loading.
absl::Status MoveToFinishedNodes(const LoadingProgress& progress, uint32_t replica_count,
                                 PlacementNodes& nodes,
                                 absl::FunctionRef<absl::Status(Placer&)> move_replicas) {
  PlacementNodes target_nodes = nodes;
  for (const auto& [node_id, error] : progress.unfinished_nodes) {
    target_nodes.at(node_id).is_available = false;
  }
  Placer placer(replica_count, target_nodes);
  RETURN_IF_ERROR(move_replicas(placer));
  for (auto& [node_id, node] : target_nodes) node.is_available = nodes.at(node_id).is_available;
  nodes = std::move(target_nodes);
  return absl::OkStatus();
}

// Moves one replica of each missing shard to a node that has finished loading. The first replica
// continues, since its node may only be slow. Returns an error for a shard that fits nowhere else
// and whose nodes all report errors.
absl::Status MoveMissingShards(pb::IndexRecord& index, uint64_t version,
                               const LoadingProgress& progress, Placer& placer) {
  const std::vector<pb::ShardPlacement*> shards = FindPlacements(index, version);
  for (const uint64_t shard_id : progress.missing_shard_ids) {
    pb::ShardPlacement& shard = index.mutable_placements()->at(shard_id);
    if (shard.nodes().empty()) continue;
    const std::string source_id = *shard.nodes().rbegin();
    placer.ReplaceReplica(shards, shard, source_id);
    if (!ContainsNode(shard.nodes(), source_id)) continue;
    absl::Status failure;
    bool may_finish = false;
    for (const auto& [node_id, error] : progress.unfinished_nodes) {
      if (!ContainsNode(shard.nodes(), node_id)) continue;
      failure.Update(error);
      may_finish |= error.ok();
    }
    if (may_finish || failure.ok()) continue;
    return absl::FailedPreconditionError(
        absl::StrCat("the nodes of a shard cannot load it, and no other node has the drive space: ",
                     failure.message()));
  }
  return absl::OkStatus();
}

std::vector<std::string> ListReadyReplicas(const pb::IndexRecord& index, uint64_t version,
                                           uint64_t shard_id, const Catalog& catalog) {
  const auto placement = index.placements().find(shard_id);
  if (placement == index.placements().end()) return {};
  std::vector<std::string> node_ids = ListReplicaNodes(placement->second);
  std::erase_if(node_ids, [&](const std::string& node_id) {
    return !catalog.IsReplicaReady(node_id, index, GetManifestId(index, version), shard_id);
  });
  return node_ids;
}

// The version whose queries a switch to the pending `version` takes over, or 0.
uint64_t FindReplacedVersion(const pb::IndexRecord& index, uint64_t version) {
  const pb::TagRecord& tag = index.tags().at(index.versions().at(version).summary().model_tag());
  return tag.is_pending_canary() ? 0 : tag.current_version();
}

// The shards of the pending `version` that have a single ready replica, if the served version has
// no such shard.
std::vector<uint64_t> ListSingleReplicaShards(const pb::IndexRecord& index, uint64_t version,
                                              const Catalog& catalog) {
  const auto list_shards = [&](uint64_t listed_version) {
    std::vector<uint64_t> shard_ids = ListShardIds(index, listed_version);
    std::erase_if(shard_ids, [&](uint64_t shard_id) {
      return ListReadyReplicas(index, listed_version, shard_id, catalog).size() > 1;
    });
    return shard_ids;
  };
  const uint64_t served_version = FindReplacedVersion(index, version);
  if (served_version == 0 || !list_shards(served_version).empty()) return {};
  return list_shards(version);
}

// Moves one replica of each of `shard_ids` that is not ready. Fails if none could be moved.
absl::Status MoveUnreadyReplicas(pb::IndexRecord& index, uint64_t version,
                                 std::span<const uint64_t> shard_ids, const Catalog& catalog,
                                 Placer& placer) {
  const std::vector<pb::ShardPlacement*> shards = FindPlacements(index, version);
  bool has_moved = false;
  for (const uint64_t shard_id : shard_ids) {
    pb::ShardPlacement& shard = index.mutable_placements()->at(shard_id);
    const auto source = std::ranges::find_if(shard.nodes(), [&](const std::string& node_id) {
      return !catalog.IsReplicaReady(node_id, index, GetManifestId(index, version), shard_id);
    });
    if (source == shard.nodes().end()) continue;
    const NodeIdList previous_nodes = shard.nodes();
    placer.ReplaceReplica(shards, shard, std::string(*source));
    has_moved |= !std::ranges::equal(shard.nodes(), previous_nodes);
  }
  return has_moved ? absl::OkStatus() : absl::ResourceExhaustedError("no node can take a replica");
}

// The nodes that answer queries of `version` from at least one shard.
size_t CountServingNodes(const pb::IndexRecord& index, uint64_t version, const Catalog& catalog) {
  std::set<std::string> node_ids;
  for (const uint64_t shard_id : ListShardIds(index, version)) {
    const std::vector<std::string> replicas = ListReadyReplicas(index, version, shard_id, catalog);
    node_ids.insert(replicas.begin(), replicas.end());
  }
  return node_ids.size();
}

// The available nodes that have shards of `version` and have loaded all of them.
size_t CountReadyNodes(const pb::IndexRecord& index, uint64_t version, const Catalog& catalog) {
  return std::ranges::count_if(catalog.nodes, [&](const auto& entry) {
    return catalog.IsNodeAvailable(entry.first) &&
           !ListAssignedShardIds(index, version, entry.first).empty() &&
           AreItemsReady(*entry.second, ListRequiredItems(index, version, entry.first));
  });
}

// Whether a switch to the pending `version` would move the queries to fewer nodes, and more than a
// single node or a minority is unfinished.
bool MustWaitForMajority(const pb::IndexRecord& index, uint64_t version,
                         const LoadingProgress& progress, const Catalog& catalog) {
  const uint64_t served_version = FindReplacedVersion(index, version);
  if (served_version == 0) return false;
  const size_t available_count = std::ranges::count_if(
      catalog.nodes, [&](const auto& entry) { return catalog.IsNodeAvailable(entry.first); });
  const size_t unfinished_count = progress.unfinished_nodes.size();
  return unfinished_count > 1 && 2 * unfinished_count >= available_count &&
         CountReadyNodes(index, version, catalog) <
             CountServingNodes(index, served_version, catalog);
}

bool HaveUnfinishedNodesFailed(const pb::IndexRecord& index, uint64_t version,
                               const LoadingProgress& progress, const Catalog& catalog) {
  return std::ranges::none_of(progress.unfinished_nodes, [&](const auto& entry) {
    const std::vector<uint64_t> item_ids = ListRequiredItems(index, version, entry.first);
    return FindPersistentFailure(*catalog.FindNode(entry.first), item_ids).ok();
  });
}

absl::Status CreateUnfinishedNodesError(const LoadingProgress& progress) {
  NodeIdSet node_ids;
  absl::Status first_error;
  for (const auto& [node_id, error] : progress.unfinished_nodes) {
    node_ids.insert(node_id);
    first_error.Update(error);
  }
  return absl::FailedPreconditionError(absl::StrCat(
      FormatNodeIds(node_ids), " have not loaded it, so too few nodes would answer its queries",
      first_error.ok() ? "" : ": ", first_error.message()));
}

// The loaded versions that have the same shards as `version`.
std::vector<uint64_t> ListSharingVersions(const pb::IndexRecord& index, uint64_t version) {
  const std::vector<uint64_t> shard_ids = ListShardIds(index, version);
  std::vector<uint64_t> versions = ListLoadedVersions(index);
  std::erase_if(versions, [&](uint64_t other) { return ListShardIds(index, other) != shard_ids; });
  return versions;
}

// Ends the retirement of the replicas of the shard whose replacements are ready for each of
// `versions` that needs them. Returns whether all assigned replicas are.
bool RemoveReplacedReplicas(pb::IndexRecord& index, std::span<const uint64_t> versions,
                            uint64_t shard_id, const Catalog& catalog, uint32_t replica_count) {
  pb::ShardPlacement& placement = index.mutable_placements()->at(shard_id);
  uint32_t ready_count = 0;
  for (const std::string& node_id : placement.nodes()) {
    if (!catalog.IsNodeAvailable(node_id)) continue;
    for (const uint64_t version : versions) {
      if (!catalog.IsReplicaReady(node_id, index, GetManifestId(index, version), shard_id) &&
          MustAwaitReplacements(index, version, placement, catalog)) {
        return false;
      }
    }
    ++ready_count;
  }
  if (ready_count > 0 && std::cmp_equal(ready_count, placement.nodes_size())) {
    placement.clear_retiring_nodes();
    return true;
  }
  // Only down nodes lack the shard.
  if (ready_count < replica_count) return false;
  for (const std::string& node_id : catalog.cluster->draining_nodes()) {
    EraseNode(*placement.mutable_retiring_nodes(), node_id);
  }
  return false;
}

}  // namespace

Reconciler::Reconciler(const FleetOptions& options)
    : options_(options),
      load_tracker_({.averaging_time = options.load_averaging_time,
                     .min_lists_per_second = options.min_balanced_lists_per_second,
                     .replica_count = options.replica_count}) {}

std::vector<pb::IndexRecord> Reconciler::ReconcileIndexes(const Catalog& catalog, TimePoint now,
                                                          const absl::Status& quorum_status) {
  std::vector<pb::IndexRecord> indexes;
  PlacementNodes nodes = CollectNodes(catalog, now);
  for (const auto& [name, entry] : catalog.indexes) {
    pb::IndexRecord& index = indexes.emplace_back(*entry);
    DeleteUnusedPlacements(index);
    AddReplicaBytes(index, nodes);
  }

  Placer placer(options_.replica_count, nodes);
  std::erase_if(publication_timers_, [&](const auto& timer) {
    const pb::IndexRecord* index = catalog.FindIndex(timer.first.first);
    return index == nullptr || !IsPending(*index, timer.first.second);
  });
  for (auto entry = indexes.begin(); entry != indexes.end(); ++entry) {
    pb::IndexRecord& index = *entry;
    bool has_placed_version = false;
    for (const uint64_t version : ListLoadedVersions(index)) {
      MaintainReplicas(index, version, catalog, nodes, placer);
      if (!IsPending(index, version)) continue;
      const std::pair key(index.name(), version);
      PublicationTimer& timer =
          publication_timers_.try_emplace(key, PublicationTimer{.start_time = now}).first->second;
      has_placed_version |=
          AdvancePublication(indexes, index, version, catalog, quorum_status, nodes, timer, now);
    }
    DeleteUnusedPlacements(index);
    ExpireVersions(index, options_.stored_version_count);
    if (!has_placed_version) continue;
    // Its write must follow those of the records that gave it space, and starts the next pass.
    std::rotate(entry, entry + 1, indexes.end());
    break;
  }
  return indexes;
}

PlacementNodes Reconciler::CollectNodes(const Catalog& catalog, TimePoint now) {
  std::set<std::string> node_ids;
  for (const auto& [node_id, node] : catalog.nodes) node_ids.insert(node_id);
  // After a restore, placements name nodes that have not yet registered again.
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [shard_id, placement] : index->placements()) {
      node_ids.insert(placement.nodes().begin(), placement.nodes().end());
    }
  }
  std::erase_if(down_times_, [&](const auto& entry) {
    return catalog.IsNodeAvailable(entry.first) || !node_ids.contains(entry.first);
  });
  // The replacement delay does not run while no node is available. Otherwise the first nodes to
  // return would receive the replicas of all others.
  if (outage_pass_time_) {
    for (auto& [node_id, down_time] : down_times_) down_time += now - *outage_pass_time_;
  }
  const auto is_available = [&](const std::string& id) { return catalog.IsNodeAvailable(id); };
  outage_pass_time_ =
      std::ranges::any_of(node_ids, is_available) ? std::nullopt : std::optional(now);

  PlacementNodes nodes;
  for (const std::string& node_id : node_ids) {
    PlacementNode& node = nodes[node_id];
    node.is_available = catalog.IsNodeAvailable(node_id);
    node.is_leaving = catalog.IsNodeDraining(node_id);
    if (const auto* record = catalog.FindNode(node_id)) node.zone = record->zone();
    if (node.is_available) {
      node.capacity_bytes = catalog.FindNode(node_id)->drive_capacity_bytes();
      node.overcommitted_bytes = catalog.FindNode(node_id)->overcommitted_bytes();
      if (!ListShardsWithoutSpace(*catalog.FindNode(node_id)).empty()) full_times_[node_id] = now;
      node.is_full = full_times_.contains(node_id) && now - full_times_[node_id] < kFullNodeBackoff;
    } else {
      const Duration recorded_duration = GetDownDuration(*catalog.cluster, node_id);
      const TimePoint down_time =
          down_times_.try_emplace(node_id, now - recorded_duration).first->second;
      node.is_lost = !node.is_leaving && now - down_time >= options_.node_replacement_delay;
      node.is_leaving |= node.is_lost;
      node.is_answering = node.is_lost && catalog.FindNode(node_id) != nullptr &&
                          !catalog.leased_nodes.contains(node_id) &&
                          !catalog.silent_nodes.contains(node_id);
    }
  }
  return nodes;
}

bool Reconciler::AdvancePublication(std::span<pb::IndexRecord> indexes, pb::IndexRecord& index,
                                    uint64_t version, const Catalog& catalog,
                                    const absl::Status& quorum_status, PlacementNodes& nodes,
                                    PublicationTimer& timer, TimePoint now) const {
  const pb::VersionRecord& record = index.versions().at(version);
  absl::Status format_status = catalog.CheckNodesReadFormat(record.format_version());
  if (record.space_id() != 0) {
    format_status.Update(catalog.CheckNodesAreUpgraded("write to another embedding space"));
  }
  if (!format_status.ok()) {
    RefusePublication(index, version, format_status);
    return false;
  }
  if (!FindPlacements(index, version).empty()) {
    AdvanceLoading(index, version, catalog, quorum_status, nodes, timer, now);
    return false;
  }
  const absl::Status status =
      PlacePendingVersion(indexes, index, version, catalog, options_.replica_count, nodes);
  if (absl::IsResourceExhausted(status)) {
    RefusePublication(index, version, status);
  } else if (!status.ok() && now - timer.start_time >= options_.straggler_timeout) {
    RefusePublication(index, version, absl::FailedPreconditionError(status.message()));
  }
  return status.ok();
}

void Reconciler::AdvanceLoading(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                                const absl::Status& quorum_status, PlacementNodes& nodes,
                                PublicationTimer& timer, TimePoint now) const {
  UnloadDiscardedVersion(index, version);
  const LoadingProgress progress = GetLoadingProgress(index, version, catalog);
  const TimePoint straggler_deadline =
      now + std::max(options_.straggler_timeout, now - timer.start_time);
  if (!progress.failure.ok()) {
    RefusePublication(index, version, progress.failure);
  } else if (progress.has_every_shard && quorum_status.ok() &&
             MustWaitForMajority(index, version, progress, catalog)) {
    timer.deadline = TimePoint::max();
    timer.awaited_nodes.clear();
    for (const auto& [node_id, error] : progress.unfinished_nodes) {
      timer.awaited_nodes.push_back(node_id);
    }
    timer.majority_deadline = std::min(timer.majority_deadline,
                                       now + kMajorityTimeoutFactor * (straggler_deadline - now));
    if (now >= timer.majority_deadline ||
        HaveUnfinishedNodesFailed(index, version, progress, catalog)) {
      RefusePublication(index, version, CreateUnfinishedNodesError(progress));
    }
  } else if (progress.has_every_shard) {
    timer.deadline = std::min(timer.deadline, straggler_deadline);
    if (!quorum_status.ok()) {
      if (now >= timer.deadline) RefusePublication(index, version, quorum_status);
      return;
    }
    const auto is_available = [&](const std::string& id) { return catalog.IsNodeAvailable(id); };
    const bool has_every_node =
        progress.has_every_node && std::ranges::all_of(timer.awaited_nodes, is_available);
    if (!has_every_node && now < timer.deadline) return;
    const std::vector<uint64_t> shard_ids = ListSingleReplicaShards(index, version, catalog);
    if (!shard_ids.empty() && !timer.second_replica_deadline) {
      const absl::Status status =
          MoveToFinishedNodes(progress, options_.replica_count, nodes, [&](Placer& placer) {
            return MoveUnreadyReplicas(index, version, shard_ids, catalog, placer);
          });
      timer.second_replica_deadline = status.ok() ? straggler_deadline : now;
    }
    if (shard_ids.empty() || now >= *timer.second_replica_deadline) {
      CompletePublication(index, version);
    }
  } else if (progress.has_finished_majority) {
    timer.move_deadline = std::min(timer.move_deadline, straggler_deadline);
    if (now < timer.move_deadline) return;
    timer.move_deadline = straggler_deadline;
    // The switch does not wait for the same nodes again.
    timer.deadline = now;
    const absl::Status status = MoveToFinishedNodes(
        progress, options_.replica_count, nodes,
        [&](Placer& placer) { return MoveMissingShards(index, version, progress, placer); });
    if (!status.ok()) RefusePublication(index, version, status);
  }
}

void Reconciler::MaintainReplicas(pb::IndexRecord& index, uint64_t version, const Catalog& catalog,
                                  const PlacementNodes& nodes, Placer& placer) const {
  const std::vector<pb::ShardPlacement*> shards = FindPlacements(index, version);
  if (shards.empty()) return;
  const size_t node_count =
      std::ranges::count_if(nodes, [](const auto& node) { return !node.second.is_leaving; });
  load_tracker_.UpdatePlacements(index, version, node_count);

  // Only a version with shards of its own may add replicas for the sake of its publication.
  const std::string& model_tag = index.versions().at(version).summary().model_tag();
  const uint64_t current_version = index.tags().at(model_tag).current_version();
  const bool is_loading = IsPending(index, version) &&
                          (current_version == 0 ||
                           ListShardIds(index, current_version) != ListShardIds(index, version));
  placer.RestoreReplicas(shards, is_loading);
  for (const auto& [node_id, node] : catalog.nodes) {
    for (const uint64_t shard_id : ListShardsWithoutSpace(*node)) {
      if (std::ranges::count(ListShardIds(index, version), shard_id) == 0) continue;
      placer.ReplaceReplica(shards, index.mutable_placements()->at(shard_id), node_id);
    }
  }

  const std::vector<uint64_t> sharing_versions = ListSharingVersions(index, version);
  bool is_settled = true;
  for (const uint64_t shard_id : ListShardIds(index, version)) {
    is_settled &=
        RemoveReplacedReplicas(index, sharing_versions, shard_id, catalog, options_.replica_count);
  }
  if (is_settled && !IsPending(index, version)) placer.BalanceReplicas(shards);
}

}  // namespace flashvec
