#include "serve/state/shard_replica.h"

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

#include <spdlog/spdlog.h>

#include "index/id_index/id_pages.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A step starts no further partition after this time, so that other shards and repairs get a turn.
constexpr Duration kStepDuration = std::chrono::seconds(1);
constexpr size_t kMaxStepPartitionsPerThread = 64;

}  // namespace

ShardReplica::ShardReplica(const VersionData& version, uint32_t shard,
                           PartitionExtents unverified_extents) {
  const pb::ShardManifest& manifest = version.manifest().shards(shard);
  for (int i = 0; i < manifest.partitions_size(); ++i) {
    const uint32_t partition = manifest.partitions(i);
    if (version.manifest().partitions(partition).list_count() == 0) continue;
    group_masks_[partition] = GetGroupMask(manifest, i);
  }
  for (const uint32_t partition : ListShardBuckets(version.manifest(), shard)) {
    group_masks_[partition] = kAllGroups;
  }
  for (const auto& [partition, groups] : group_masks_) {
    pending_partitions_.insert(partition);
    PartitionExtent& extent = unverified_extents[partition];
    if (extent.lists.block_bytes() == version.codec().list_bytes()) {
      if (!extent.has_lost_stripes) restorable_partitions_.insert(partition);
      unverified_extents_[partition] = std::move(extent);
    }
  }
}

void ShardReplica::AddDamagedList(ListId list_id) {
  if (local_shard_ != nullptr && local_shard_->FindList(list_id) &&
      !pending_partitions_.contains(list_id.partition) && !damaged_lists_.contains(list_id)) {
    reported_lists_.insert(list_id);
  }
}

void ShardReplica::SetFailedDrives(std::vector<uint32_t> failed_drives) {
  if (failed_drives == failed_drives_) return;
  failed_drives_ = std::move(failed_drives);
  std::erase_if(unverified_extents_,
                [this](const auto& entry) { return UsesFailedDrive(entry.second.lists); });
  std::erase_if(restorable_partitions_,
                [this](uint32_t partition) { return !unverified_extents_.contains(partition); });
  for (const auto& [partition, contents] : partitions_) {
    if (UsesFailedDrive(contents->lists)) pending_partitions_.insert(partition);
  }
  const auto is_pending = [this](ListId id) { return pending_partitions_.contains(id.partition); };
  std::erase_if(reported_lists_, is_pending);
  std::erase_if(damaged_lists_, is_pending);
}

absl::Status ShardReplica::RunStep(const VersionData& version, const ReplicaResources& resources,
                                   const std::stop_token& stop_token) {
  const PartitionCopier copier(version, resources.store, resources.drives, resources.priority,
                               stop_token);
  if (!reported_lists_.empty() || !damaged_lists_.empty()) {
    const bool was_degraded = IsDegraded();
    VerifyDamageReports(copier);
    RETURN_IF_ERROR(RepairDamagedLists(copier));
    // Reports may precede every step, so they must not suspend a scrub or a move.
    if (!was_degraded) return absl::OkStatus();
  }
  const auto load = [&](uint32_t partition) {
    return LoadPartition(partition, version, copier, resources.allocator);
  };
  if (pending_partitions_.empty()) {
    return ProcessPartitions(restored_partitions_, resources.thread_count, load);
  }
  absl::Status status;
  if (restorable_partitions_.empty()) {
    status = ProcessPartitions(pending_partitions_, resources.thread_count, load);
  } else {
    RestorePartitions(version, copier, resources);
  }
  // Queries must stop reading the old extents of the partitions that have been moved.
  if (pending_partitions_.empty() || (IsDegraded() && local_shard_->partitions() != partitions_)) {
    local_shard_ = std::make_shared<const LocalShard>(partitions_);
  }
  return status;
}

bool ShardReplica::UsesFailedDrive(const StripedExtent& extent) const {
  return std::ranges::any_of(failed_drives_,
                             [&](uint32_t drive) { return extent.UsesDrive(drive); });
}

void ShardReplica::VerifyDamageReports(const PartitionCopier& copier) {
  for (const ListId list_id : std::exchange(reported_lists_, {})) {
    if (copier.IsListIntact(*partitions_.at(list_id.partition), list_id)) continue;
    damaged_lists_.insert(list_id);
    if (++damaged_list_count_ < kDamagedListsPerScrub) continue;
    damaged_list_count_ = 0;
    damaged_lists_.clear();
    restored_partitions_.clear();
    for (const auto& [partition, contents] : partitions_) pending_partitions_.insert(partition);
    return;
  }
}

absl::Status ShardReplica::RepairDamagedLists(const PartitionCopier& copier) {
  while (!damaged_lists_.empty()) {
    const ListId list_id = *damaged_lists_.begin();
    const LocalPartition& partition = *partitions_.at(list_id.partition);
    RETURN_IF_ERROR(copier.RepairLists(partition, partition.FindBlock(list_id)));
    damaged_lists_.erase(list_id);
  }
  return absl::OkStatus();
}

// Calls `process` concurrently for the first partitions of `queue`, and removes those that succeed.
absl::Status ShardReplica::ProcessPartitions(std::set<uint32_t>& queue, size_t thread_count,
                                             absl::FunctionRef<PartitionResult(uint32_t)> process) {
  std::vector<uint32_t> batch(std::min(thread_count * kMaxStepPartitionsPerThread, queue.size()));
  std::copy_n(queue.begin(), batch.size(), batch.begin());
  std::vector<std::optional<PartitionResult>> results(batch.size());
  const TimePoint end_time = Clock::now() + kStepDuration;
  std::atomic<bool> has_failed = false;
  RunInParallel(batch.size(), thread_count, [&](size_t position) {
    if (position >= thread_count && (has_failed || Clock::now() > end_time)) return;
    if (!results[position].emplace(process(batch[position])).ok()) has_failed = true;
  });
  absl::Status status;
  for (size_t position = 0; position < batch.size(); ++position) {
    const std::optional<PartitionResult>& result = results[position];
    if (!result) continue;
    status.Update(result->status());
    if (!result->ok()) continue;
    partitions_[batch[position]] = **result;
    queue.erase(batch[position]);
    unverified_extents_.erase(batch[position]);
  }
  return status;
}

void ShardReplica::RestorePartitions(const VersionData& version, const PartitionCopier& copier,
                                     const ReplicaResources& resources) {
  const uint32_t sample_list_count =
      1 + resources.restart_sample_bytes / version.codec().list_bytes() / group_masks_.size();
  const absl::Status status = ProcessPartitions(
      restorable_partitions_, resources.thread_count, [&](uint32_t partition) -> PartitionResult {
        ASSIGN_OR_RETURN(LocalPartition contents,
                         copier.RestoreGroups(partition, group_masks_.at(partition),
                                              unverified_extents_.at(partition)));
        RETURN_IF_ERROR(copier.VerifyLists(contents, sample_list_count));
        return std::make_shared<const LocalPartition>(std::move(contents));
      });
  if (!status.ok()) {
    // The partitions that were restored so far are still pending.
    spdlog::warn("verifying a whole shard of version {} of index {} before serving it: {}",
                 version.version(), version.manifest().index(), status.message());
    restorable_partitions_.clear();
  } else if (restorable_partitions_.empty()) {
    for (const auto& [partition, contents] : partitions_) {
      if (UsesFailedDrive(contents->lists)) continue;
      pending_partitions_.erase(partition);
      if (contents->CountLists() > sample_list_count) restored_partitions_.insert(partition);
    }
  }
}

// Returns `partition` with every list verified, on drives that have not failed.
ShardReplica::PartitionResult ShardReplica::LoadPartition(uint32_t partition,
                                                          const VersionData& version,
                                                          const PartitionCopier& copier,
                                                          ExtentAllocator& allocator) const {
  const GroupMask groups = group_masks_.at(partition);
  const auto loaded = partitions_.find(partition);
  if (loaded != partitions_.end() && !UsesFailedDrive(loaded->second->lists)) {
    const LocalPartition& contents = *loaded->second;
    RETURN_IF_ERROR(copier.RepairLists(contents));
    if (!copier.RestoreGroups(partition, groups, {contents.lists, contents.stored_group_bytes})
             .ok()) {
      RETURN_IF_ERROR(copier.WriteGroups(partition, groups, contents, /*old_extent=*/nullptr));
    }
    return loaded->second;
  }
  LocalPartition contents;
  if (loaded != partitions_.end()) {
    contents = *loaded->second;
    ASSIGN_OR_RETURN(contents.lists, allocator.Relocate(loaded->second->lists));
    RETURN_IF_ERROR(copier.CopyLists(contents, &loaded->second->lists));
  } else {
    ASSIGN_OR_RETURN(contents, copier.DownloadGroups(partition, groups));
    const auto extent = unverified_extents_.find(partition);
    const uint64_t old_block_count =
        extent == unverified_extents_.end() ? 0 : extent->second.lists.block_count();
    // An extent from before format 3 has no room for the groups.
    if (old_block_count == contents.CountLists() && old_block_count > 0) {
      contents.stored_group_bytes = 0;
    }
    if (old_block_count == copier.CountBlocks(contents)) {
      contents.lists = extent->second.lists;
      RETURN_IF_ERROR(copier.RepairLists(contents));
    } else {
      ASSIGN_OR_RETURN(contents.lists, allocator.Allocate(copier.CountBlocks(contents),
                                                          version.codec().list_bytes()));
      RETURN_IF_ERROR(copier.CopyLists(contents, /*old_extent=*/nullptr));
    }
  }
  RETURN_IF_ERROR(copier.WriteGroups(
      partition, groups, contents, loaded == partitions_.end() ? nullptr : &loaded->second->lists));
  return std::make_shared<const LocalPartition>(std::move(contents));
}

}  // namespace flashvec
