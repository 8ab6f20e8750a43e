// Brings the drives in line with the shards that the placement assigns to this node.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include "serve/state/layout_directory.h"
#include "serve/state/retry_state.h"
#include "serve/state/shard_replica.h"
#include "serve/state/wake_signal.h"

namespace flashvec {

struct ShardAssignment {
  // Null while the manifest is not loaded; the shard's extents are then only kept.
  std::shared_ptr<const VersionData> version;
  uint32_t shard = 0;
  // Shards of current versions are loaded before all others, which also yield the CPU to queries.
  bool is_serving = false;
  // Further versions with this shard, whose objects are tried after a failure.
  std::vector<std::shared_ptr<const VersionData>> fallback_versions;
  // No available node has the shard, so its queries fail until one has loaded it.
  bool lacks_replica = false;
};

struct ShardStatus {
  bool operator==(const ShardStatus&) const = default;

  // Null until the shard is loaded.
  std::shared_ptr<const LocalShard> local_shard;
  bool is_degraded = false;
  RetryState retry;
};

// Both by shard id.
using ShardAssignments = std::map<uint64_t, ShardAssignment>;
using ShardStatuses = std::map<uint64_t, ShardStatus>;

// One background thread does all I/O, a few partitions at a time, so that a repair or a small index
// never waits for a large download. Thread-safe.
class ShardLoader {
 public:
  struct Options {
    // An existing directory.
    std::filesystem::path layout_directory;
    Duration unload_grace_period;
    size_t thread_count = 1;
    // See ReplicaResources.
    uint64_t restart_sample_bytes = uint64_t{64} << 20;
  };

  // `change_signal` is notified when a status changes. The references must outlive the loader.
  ShardLoader(const Options& options, ObjectStore& store, DriveArray& drives,
              WakeSignal& change_signal);

  // Replaces the assignments, and returns the statuses of the assigned shards that have been
  // started and of the loaded shards within their grace period. Nothing on the drives is released
  // before the first call.
  ShardStatuses AssignShards(ShardAssignments assignments);

  void SetFailedDrives(std::vector<uint32_t> failed_drives);
  void ReportDamagedList(uint64_t shard_id, ListId list_id);
  std::vector<DriveAllocation> GetDriveAllocations() const { return allocator_.GetAllocations(); }

 private:
  // Everything but `unverified_extents` is empty until the shard is assigned with its version.
  struct Slot {
    PartitionExtents unverified_extents;
    std::optional<ShardReplica> replica;
    ShardAssignment assignment;
    std::optional<TimePoint> unload_time;
    TimePoint last_step_time;
    TimePoint last_save_time;
    bool has_save_failed = false;
    RetryState retry;
    // Selects one of the versions of `assignment` in turn.
    size_t failed_step_count = 0;
  };

  void RunUntilStopped(const std::stop_token& stop_token);
  void ApplyRequests();
  void ApplyAssignments(const ShardAssignments& assignments);
  void PublishStatuses();
  std::optional<uint64_t> ChooseNextShard() const;
  void SaveLayout(uint64_t shard_id, Slot& slot);
  void RunStep(uint64_t shard_id, const std::stop_token& stop_token);

  const Duration unload_grace_period_;
  WakeSignal& change_signal_;
  WakeSignal work_signal_;

  ExtentAllocator allocator_;

  // Used only by the thread.
  const ReplicaResources resources_;
  const LayoutDirectory layouts_;
  std::map<uint64_t, Slot> slots_;

  std::mutex mutex_;
  std::optional<ShardAssignments> assignments_;
  std::vector<uint32_t> failed_drives_;
  ShardStatuses statuses_;

  // Separate, because serving threads take it.
  std::mutex damage_mutex_;
  std::set<std::pair<uint64_t, ListId>> damage_reports_;

  std::jthread thread_;
};

}  // namespace flashvec
