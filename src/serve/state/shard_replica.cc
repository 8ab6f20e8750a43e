#include "serve/state/shard_replica.h"

#include <algorithm>
#include <utility>

#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {

ShardReplica::ShardReplica(const VersionData& version, uint32_t shard,
                           PartitionExtents unverified_extents) {
  const pb::ShardManifest& manifest = version.manifest().shards(shard);
  for (int i = 0; i < manifest.partitions_size(); ++i) {
    const uint32_t partition = manifest.partitions(i);
    if (version.manifest().partitions(partition).list_count() == 0) continue;
    group_masks_[partition] = GetGroupMask(manifest, i);
    pending_partitions_.insert(partition);
    StripedExtent& extent = unverified_extents[partition];
    if (extent.block_bytes() == version.codec().list_bytes()) {
      unverified_extents_[partition] = std::move(extent);
    }
  }
}

void ShardReplica::AddDamagedList(ListId list_id) {
  if (local_shard_ == nullptr || !local_shard_->FindList(list_id) ||
      pending_partitions_.contains(list_id.partition) || !damaged_lists_.insert(list_id).second) {
    return;
  }
  if (++damaged_list_count_ < kDamagedListsPerScrub) return;
  damaged_list_count_ = 0;
  damaged_lists_.clear();
  for (const auto& [partition, contents] : partitions_) pending_partitions_.insert(partition);
}

void ShardReplica::SetFailedDrives(std::vector<uint32_t> failed_drives) {
  if (failed_drives == failed_drives_) return;
  failed_drives_ = std::move(failed_drives);
  std::erase_if(unverified_extents_,
                [this](const auto& entry) { return UsesFailedDrive(entry.second); });
  for (const auto& [partition, contents] : partitions_) {
    if (UsesFailedDrive(contents->lists)) pending_partitions_.insert(partition);
  }
  std::erase_if(damaged_lists_,
                [this](ListId list_id) { return pending_partitions_.contains(list_id.partition); });
}

absl::Status ShardReplica::RunStep(const VersionData& version, const ReplicaResources& resources,
                                   const std::stop_token& stop_token) {
  const PartitionCopier copier(version, resources.store, resources.drives, stop_token);
  if (!damaged_lists_.empty()) return RepairDamagedLists(copier);
  const absl::Status status = ProcessPartitions(version, copier, resources);
  if (pending_partitions_.empty()) local_shard_ = std::make_shared<const LocalShard>(partitions_);
  return status;
}

bool ShardReplica::UsesFailedDrive(const StripedExtent& extent) const {
  return std::ranges::any_of(failed_drives_,
                             [&](uint32_t drive) { return extent.UsesDrive(drive); });
}

absl::Status ShardReplica::RepairDamagedLists(const PartitionCopier& copier) {
  while (!damaged_lists_.empty()) {
    const ListId list_id = *damaged_lists_.begin();
    const LocalPartition& partition = *partitions_.at(list_id.partition);
    if (const std::optional<ListRun> run = partition.FindList(list_id)) {
      RETURN_IF_ERROR(copier.RepairLists({&*run, 1}, partition.lists));
    }
    damaged_lists_.erase(list_id);
  }
  return absl::OkStatus();
}

absl::Status ShardReplica::ProcessPartitions(const VersionData& version,
                                             const PartitionCopier& copier,
                                             const ReplicaResources& resources) {
  std::vector<uint32_t> batch(std::min(resources.thread_count, pending_partitions_.size()));
  std::copy_n(pending_partitions_.begin(), batch.size(), batch.begin());
  std::vector<absl::StatusOr<std::shared_ptr<const LocalPartition>>> results(batch.size());
  RunInParallel(batch.size(), resources.thread_count, [&](size_t position) {
    results[position] = ProcessPartition(batch[position], version, copier, resources.allocator);
  });
  absl::Status status;
  for (size_t position = 0; position < batch.size(); ++position) {
    status.Update(results[position].status());
    if (!results[position].ok()) continue;
    partitions_[batch[position]] = *std::move(results[position]);
    pending_partitions_.erase(batch[position]);
    unverified_extents_.erase(batch[position]);
  }
  return status;
}

// Runs concurrently for distinct partitions, so it must not change the structure of any member.
absl::StatusOr<std::shared_ptr<const LocalPartition>> ShardReplica::ProcessPartition(
    uint32_t partition, const VersionData& version, const PartitionCopier& copier,
    ExtentAllocator& allocator) {
  const auto loaded = partitions_.find(partition);
  if (loaded != partitions_.end() && !UsesFailedDrive(loaded->second->lists)) {
    RETURN_IF_ERROR(copier.RepairLists(loaded->second->runs, loaded->second->lists));
    return loaded->second;
  }
  if (loaded != partitions_.end()) {
    auto relocated = std::make_shared<LocalPartition>(*loaded->second);
    ASSIGN_OR_RETURN(relocated->lists, allocator.Relocate(loaded->second->lists));
    RETURN_IF_ERROR(copier.CopyRelocatedLists(*relocated, loaded->second->lists));
    return relocated;
  }
  auto contents = std::make_shared<LocalPartition>();
  ASSIGN_OR_RETURN(*contents, copier.LoadGroups(partition, group_masks_.at(partition)));
  const uint32_t list_count = contents->CountLists();
  if (const auto extent = unverified_extents_.find(partition);
      extent != unverified_extents_.end() && extent->second.block_count() == list_count) {
    RETURN_IF_ERROR(copier.RepairLists(contents->runs, extent->second));
    contents->lists = std::move(extent->second);
  } else {
    ASSIGN_OR_RETURN(contents->lists, allocator.Allocate(list_count, version.codec().list_bytes()));
    RETURN_IF_ERROR(copier.CopyLists(*contents));
  }
  return contents;
}

}  // namespace flashvec
