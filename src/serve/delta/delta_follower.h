#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "flashvec/v1/node_service.pb.h"
#include "serve/delta/cost_history.h"
#include "serve/delta/version_delta.h"
#include "writelog/log_follower.h"

namespace flashvec {

struct DeltaAssignment {
  // Both are used only during the call that receives them.
  const pb::VersionManifest* manifest = nullptr;
  const Codec* codec = nullptr;
  uint64_t first_shard_id = 0;
  // Ascending shard numbers.
  std::vector<uint32_t> local_shards;
  // The shards without lists, which no node holds.
  std::vector<uint32_t> empty_shards;
  bool is_serving = false;
  // One of `local_shards` is not ready on any node.
  bool lacks_replica = false;
  // Every query needs the upserted rows of all shards. So every node loads those of a shard whose
  // nodes are all down, and keeps them while the shard has no ready replica. Both ascend, and the
  // second includes the first.
  std::vector<uint32_t> unavailable_shards;
  std::vector<uint32_t> unready_shards;
  // See SubscriptionOptions.
  LeaseTime current_time = LeaseTime::min();
};

// Applies the write log to the delta of one version. Thread-safe. Destruction waits for the record
// that is being applied.
class DeltaFollower {
 public:
  struct Callbacks {
    // Receives each change of GetMemoryBytes, which falls to 0 in the destructor.
    std::function<void(int64_t)> on_memory_change;
    // See SubscriptionOptions.
    std::function<void()> on_state_change;
  };

  // With a `target` of the same version, it replays only the rows of its local shards, and moves
  // them to `target` once both are at the same revision. It then has no shards.
  DeltaFollower(LogFollower& log, const DeltaAssignment& assignment, Callbacks callbacks,
                std::shared_ptr<DeltaFollower> target = nullptr);
  ~DeltaFollower();

  // Ascending.
  std::vector<uint32_t> local_shards() const;
  // Removes the local shards that are not among the ascending `shards`. Does not wait.
  void RetainShards(std::span<const uint32_t> shards);
  // Frees their rows, and moves those that are ready to the target. May wait for the target.
  void UpdateShards();

  VersionDelta& delta() { return delta_; }
  const VersionDelta& delta() const { return delta_; }
  const LogSubscription& subscription() const { return *subscription_; }
  size_t GetMemoryBytes() const { return reported_bytes_; }
  // The share of the upserted rows that belong to the local shards.
  double GetRowShare() const;
  // Predicts from this delta's RAM that of `delta_count` deltas with the writes after
  // `base_revision`; see WriteCost::GetBytes. Earlier writes than its own do not count.
  uint64_t EstimateMemoryBytes(uint64_t base_revision, double row_share, double delta_count) const;
  // The RAM that further shards will add, which GetStats includes.
  void SetPendingBytes(uint64_t byte_count) { pending_bytes_ = byte_count; }

  // Returns the snapshot for a new query, or UNAVAILABLE if it may be over 10 s behind the log.
  //
  // The other shards of the query, and the client's later queries on any node, need that revision
  // too. So a query that could wait for it only for a short `max_wait` gets a slightly older one.
  absl::StatusOr<std::shared_ptr<const DeltaSnapshot>> PinSnapshot(uint64_t min_revision,
                                                                   Duration max_wait) const;

  // Counts what queries have added to DeltaSnapshot::row_cache since the last write.
  void RefreshMemoryBytes();

  // Lacks the names of the version.
  v1::VersionWriteStats GetStats() const;

 private:
  void ApplyRecords(std::span<const pb::WriteRecord* const> records);
  TimePoint ChooseLowPriorityDeadline() const;
  // Requires `writer_mutex_`. Returns whether the target has the rows.
  bool TryMoveShards();
  void FinishChange(std::unique_lock<std::mutex> writer_lock);
  void ReportMemory(size_t byte_count);

  const LogFollower& log_;
  const WriteSchema schema_;
  const uint32_t shard_count_;
  const Callbacks callbacks_;
  const std::shared_ptr<DeltaFollower> target_;

  // Held only briefly, and after any other.
  mutable std::mutex mutex_;
  std::vector<uint32_t> local_shards_;
  std::atomic<bool> has_removed_shards_ = false;
  CostHistory costs_;

  // Held for changes of `delta_`, and before that of the target. No callback runs under it.
  std::mutex writer_mutex_;
  VersionDelta delta_;
  bool has_moved_shards_ = false;
  std::atomic<uint64_t> pending_bytes_ = 0;
  std::atomic<size_t> reported_bytes_ = 0;
  // For ApplyRecords, which may run before the constructor has returned.
  std::atomic<const LogSubscription*> published_subscription_ = nullptr;
  std::atomic<bool> is_stopped_ = false;
  std::unique_ptr<LogSubscription> subscription_;
};

}  // namespace flashvec
