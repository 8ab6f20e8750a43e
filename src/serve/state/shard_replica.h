// The state of one shard on this node's drives, from the first download to its last repair.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "serve/state/layout_directory.h"
#include "serve/state/local_shard.h"
#include "serve/state/partition_copier.h"
#include "serve/state/version_data.h"

namespace flashvec {

struct ReplicaResources {
  ObjectStore& store;
  DriveArray& drives;
  ExtentAllocator& allocator;
  size_t thread_count = 1;
  // The bytes of a shard's lists that are verified after a restart before the shard is served.
  uint64_t restart_sample_bytes = 0;
  TransferPriority priority = TransferPriority::kBackground;
};

// Not thread-safe.
class ShardReplica {
 public:
  // This many damaged lists suggest that more are damaged than queries have found.
  static constexpr size_t kDamagedListsPerScrub = 8;

  // `unverified_extents` may hold the shard from before a restart. If their centroids and a sample
  // of their lists are intact, the shard is served while the other lists are verified, since every
  // read by a query is verified too. Otherwise all lists are verified first.
  ShardReplica(const VersionData& version, uint32_t shard, PartitionExtents unverified_extents);

  // Null until every partition has been loaded or restored. Moving partitions off a failed drive
  // creates new objects, and the extents of the old ones last until their readers are done.
  const std::shared_ptr<const LocalShard>& local_shard() const { return local_shard_; }
  const LocalShard::PartitionMap& partitions() const { return partitions_; }

  bool HasWork() const { return HasUrgentWork() || !restored_partitions_.empty(); }
  // Any work but the verification after a restart.
  bool HasUrgentWork() const {
    return !pending_partitions_.empty() || !reported_lists_.empty() || !damaged_lists_.empty();
  }
  bool HasUnverifiedExtents() const { return !unverified_extents_.empty(); }
  // Whether the urgent work restores lists that this node has held, also before a restart.
  bool IsRepairing() const {
    return HasUrgentWork() && (local_shard_ != nullptr || HasUnverifiedExtents());
  }
  // Loaded, but being scrubbed or moved off a failed drive.
  bool IsDegraded() const { return local_shard_ != nullptr && !pending_partitions_.empty(); }

  // The report may concern a list's former extent or another shard's copy, so it is verified first.
  void AddDamagedList(ListId list_id);
  // Schedules a move of the lists that are on one of `failed_drives`.
  void SetFailedDrives(std::vector<uint32_t> failed_drives);

  // Repairs the reported lists, and loads, scrubs or moves some partitions. `version` is
  // any version with this shard. Work that fails stays pending.
  absl::Status RunStep(const VersionData& version, const ReplicaResources& resources,
                       const std::stop_token& stop_token);

 private:
  using PartitionResult = absl::StatusOr<std::shared_ptr<const LocalPartition>>;

  bool UsesFailedDrive(const StripedExtent& extent) const;
  void VerifyDamageReports(const PartitionCopier& copier);
  absl::Status RepairDamagedLists(const PartitionCopier& copier);
  absl::Status ProcessPartitions(std::set<uint32_t>& queue, size_t thread_count,
                                 absl::FunctionRef<PartitionResult(uint32_t)> process);
  void RestorePartitions(const VersionData& version, const PartitionCopier& copier,
                         const ReplicaResources& resources);
  PartitionResult LoadPartition(uint32_t partition, const VersionData& version,
                                const PartitionCopier& copier, ExtentAllocator& allocator) const;

  std::map<uint32_t, GroupMask> group_masks_;  // By partition.
  std::set<uint32_t> pending_partitions_;
  PartitionExtents unverified_extents_;
  // Pending partitions that have an unverified extent, until one of those proves damaged.
  std::set<uint32_t> restorable_partitions_;
  // Partitions of which only a sample has been verified since the restart.
  std::set<uint32_t> restored_partitions_;
  LocalShard::PartitionMap partitions_;
  std::shared_ptr<const LocalShard> local_shard_;

  // Before and after their verification.
  std::set<ListId> reported_lists_;
  std::set<ListId> damaged_lists_;
  // Since the last scrub began.
  size_t damaged_list_count_ = 0;
  std::vector<uint32_t> failed_drives_;
};

}  // namespace flashvec
