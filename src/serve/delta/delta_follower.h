#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "flashvec/v1/node_service.pb.h"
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

  DeltaFollower(LogFollower& log, const DeltaAssignment& assignment, Callbacks callbacks);
  ~DeltaFollower();

  const std::vector<uint32_t>& local_shards() const { return local_shards_; }
  VersionDelta& delta() { return delta_; }
  const VersionDelta& delta() const { return delta_; }
  const LogSubscription& subscription() const { return *subscription_; }
  size_t GetMemoryBytes() const { return reported_bytes_; }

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
  void ReportMemory(size_t byte_count);

  const WriteSchema schema_;
  const std::vector<uint32_t> local_shards_;
  const Callbacks callbacks_;
  VersionDelta delta_;
  std::atomic<size_t> reported_bytes_ = 0;
  // For ApplyRecords, which may run before the constructor has returned.
  std::atomic<const LogSubscription*> published_subscription_ = nullptr;
  std::atomic<bool> is_stopped_ = false;
  std::unique_ptr<LogSubscription> subscription_;
};

}  // namespace flashvec
