// Keeps a delta for each loaded version of an index with writes, within the node's memory budget.
#pragma once

#include <atomic>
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
  // Null until it has caught up with the log. After a change of the assignment, it has the previous
  // shards until its replacement has caught up.
  std::shared_ptr<const DeltaFollower> follower;
  // Why it does not catch up.
  absl::Status error;
};

// Thread-safe.
class DeltaLoader {
 public:
  // `log` may be null while nothing is assigned. It must outlive the loader, and the loader its
  // followers. `on_change` must not block, and is called when AssignDeltas would return something
  // else.
  DeltaLoader(LogFollower* log, uint64_t memory_limit_bytes, std::function<void()> on_change);
  ~DeltaLoader();

  // Replaces the assigned deltas, and returns the status of each. Does not wait.
  std::vector<DeltaStatus> AssignDeltas(std::span<const DeltaAssignment> assignments);

  // Includes the deltas that are catching up or being unloaded.
  uint64_t GetMemoryBytes() const { return memory_bytes_; }

 private:
  // The index, the model tag, the first shard id and the base revision. Versions that
  // differ only in their calibration share a delta.
  using DeltaKey = std::tuple<std::string, std::string, uint64_t, uint64_t>;

  struct Entry {
    std::shared_ptr<DeltaFollower> active;
    // Replaces `active` once it has caught up.
    std::shared_ptr<DeltaFollower> pending;
    bool is_serving = false;
    // It alone has exceeded the budget while it was catching up.
    bool is_too_large = false;
  };

  void UpdateEntry(const DeltaAssignment& assignment, Entry& entry);
  void RetireFollower(std::shared_ptr<DeltaFollower>& follower);
  void ReleaseMemory();
  bool ExceedsShare(uint64_t index_bytes) const;
  void EnforceBudget();

  LogFollower* const log_;
  const uint64_t memory_limit_bytes_;
  const std::function<void()> on_change_;
  std::atomic<uint64_t> memory_bytes_ = 0;

  std::mutex mutex_;
  std::set<std::string> refused_indexes_;
  std::map<DeltaKey, Entry> entries_;
  // They keep following the log while queries can reach them.
  std::vector<std::shared_ptr<DeltaFollower>> retired_followers_;
  std::optional<PeriodicThread> maintenance_thread_;
};

}  // namespace flashvec
