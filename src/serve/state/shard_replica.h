// The state of one shard on this node's drives, from the first download to its last repair.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <vector>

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
};

// Not thread-safe.
class ShardReplica {
 public:
  // This many damaged lists suggest that more are damaged than queries have found.
  static constexpr size_t kDamagedListsPerScrub = 8;

  // `unverified_extents` may hold the shard's lists from before a restart.
  ShardReplica(const VersionData& version, uint32_t shard, PartitionExtents unverified_extents);

  // Null until every partition has been verified once. Moving partitions off a failed drive creates
  // new objects, and the extents of the old ones last until their readers are done.
  const std::shared_ptr<const LocalShard>& local_shard() const { return local_shard_; }
  const LocalShard::PartitionMap& partitions() const { return partitions_; }

  bool HasWork() const { return !pending_partitions_.empty() || !damaged_lists_.empty(); }
  bool HasUnverifiedExtents() const { return !unverified_extents_.empty(); }
  // Loaded, but being scrubbed or moved off a failed drive.
  bool IsDegraded() const { return local_shard_ != nullptr && !pending_partitions_.empty(); }

  void AddDamagedList(ListId list_id);
  // Schedules a move of the lists that are on one of `failed_drives`.
  void SetFailedDrives(std::vector<uint32_t> failed_drives);

  // Repairs the reported lists, or loads, scrubs or moves `thread_count` partitions. `version` is
  // any version with this shard. Work that fails stays pending.
  absl::Status RunStep(const VersionData& version, const ReplicaResources& resources,
                       const std::stop_token& stop_token);

 private:
  bool UsesFailedDrive(const StripedExtent& extent) const;
  absl::Status RepairDamagedLists(const PartitionCopier& copier);
  absl::Status ProcessPartitions(const VersionData& version, const PartitionCopier& copier,
                                 const ReplicaResources& resources);
  absl::StatusOr<std::shared_ptr<const LocalPartition>> ProcessPartition(
      uint32_t partition, const VersionData& version, const PartitionCopier& copier,
      ExtentAllocator& allocator);

  std::map<uint32_t, GroupMask> group_masks_;  // By partition.
  std::set<uint32_t> pending_partitions_;
  PartitionExtents unverified_extents_;
  LocalShard::PartitionMap partitions_;
  std::shared_ptr<const LocalShard> local_shard_;

  std::set<ListId> damaged_lists_;
  // Since the last scrub began.
  size_t damaged_list_count_ = 0;
  std::vector<uint32_t> failed_drives_;
};

}  // namespace flashvec
