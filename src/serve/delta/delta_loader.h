// Keeps a delta for each loaded version of an index with writes, within the node's memory budget.
//
// Queries come first, then what is being loaded, and writes last: a served version always loads,
// anything else only while it fits, and writes are refused once the used and the reserved RAM
// approach the budget. See docs/internals/write-log.md.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "serve/delta/delta_follower.h"
#include "util/periodic_thread.h"

namespace flashvec {

struct DeltaStatus {
  // Null until it has caught up with the log. It lacks newly assigned shards until those have.
  std::shared_ptr<const DeltaFollower> follower;
  // Why it does not catch up.
  absl::Status error;
};

// Thread-safe.
class DeltaLoader final : public WriteMemoryBudget {
 public:
  // For how long a version that does not fit waits for a compaction to free RAM, before it fails.
  static constexpr Duration kMemoryTimeout = std::chrono::seconds(15);
  // For how long the rows of another node's shard stay after it has become ready, because the
  // connections to that node may still be waiting for their next attempt.
  static constexpr Duration kTakeoverGracePeriod = std::chrono::seconds(2);

  // `log` may be null while nothing is assigned. It must outlive the loader, and the loader its
  // followers. `on_change` must not block, and is called when AssignDeltas would return something
  // else.
  DeltaLoader(LogFollower* log, uint64_t memory_limit_bytes, std::function<void()> on_change);
  ~DeltaLoader() override;

  // Replaces the assigned deltas, and returns the status of each. Does not wait.
  std::vector<DeltaStatus> AssignDeltas(std::span<const DeltaAssignment> assignments);

  // Includes the deltas that are catching up or being unloaded, and the reservations.
  uint64_t GetMemoryBytes() const { return memory_bytes_ + reserved_bytes_; }

  void AddMemoryLimits(pb::FollowerLoad& load) override;
  void ReserveMemory(const pb::RunningCompactions& compactions) override;

 private:
  // The index, the model tag, the first shard id, the base revision, the space id and the joined
  // ones. Versions that differ only in their calibration share a delta.
  using DeltaKey =
      std::tuple<std::string, std::string, uint64_t, uint64_t, uint64_t, std::vector<uint64_t>>;

  struct Entry {
    std::shared_ptr<DeltaFollower> active;
    // Becomes `active` once it has caught up. If that exists, it replays only the missing shards.
    std::shared_ptr<DeltaFollower> pending;
    // The share of the upserted rows that belongs to the shards of `pending`, or that is reserved
    // without it.
    double pending_row_share = 0;
    std::set<uint64_t> versions;
    // By shard that has been unavailable: until when `active` keeps its rows.
    std::map<uint32_t, TimePoint> takeover_end_times;
    // Queries fail until `pending` has caught up, so it is not stopped for lack of RAM.
    bool is_required = false;
    // If not 0, `pending` was stopped at this size, and starts again once more than that is free.
    uint64_t stopped_bytes = 0;
    TimePoint stop_time;
    // It no longer reserves RAM.
    bool has_failed = false;
  };

  struct IndexUsage {
    // Used and reserved.
    uint64_t byte_count = 0;
    uint64_t max_delta_bytes = 0;
    uint32_t delta_count = 0;
    double row_share = 0;
    uint64_t free_bytes = 0;
  };

  void ReleaseMemory();

  // These require `mutex_`.
  void UpdateEntry(const DeltaAssignment& assignment, Entry& entry);
  // Returns the shards whose rows `entry.active` keeps, in ascending order.
  static std::vector<uint32_t> UpdateTakeovers(const DeltaAssignment& assignment, Entry& entry);
  bool HasTakeoverEnded() const;
  void RetireFollower(std::shared_ptr<DeltaFollower>& follower);
  // Returns the active follower of the tag that has the most writes after `base_revision`, or null.
  const DeltaFollower* FindLargestDelta(const std::string& index, const std::string& model_tag,
                                        uint64_t base_revision) const;
  uint64_t EstimatePendingBytes(const DeltaKey& key, const Entry& entry) const;
  void StopOrResumeLoading();
  std::map<std::string, IndexUsage> MeasureUsage();
  // Returns the usage on which it has based the refusals.
  std::map<std::string, IndexUsage> EnforceBudget();

  LogFollower* const log_;
  const uint64_t memory_limit_bytes_;
  const std::function<void()> on_change_;
  std::atomic<uint64_t> memory_bytes_ = 0;
  std::atomic<uint64_t> reserved_bytes_ = 0;

  std::mutex mutex_;
  std::set<std::string> refused_indexes_;
  std::map<DeltaKey, Entry> entries_;
  pb::RunningCompactions compactions_;
  // They keep following the log while queries can reach them.
  std::vector<std::shared_ptr<DeltaFollower>> retired_followers_;
  std::optional<PeriodicThread> maintenance_thread_;
};

}  // namespace flashvec
