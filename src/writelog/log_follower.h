// Delivers the write logs to a node: from the leading controller, or else from the object store.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include <absl/status/status.h>

#include "catalog/replication/lease_clock.h"
#include "flashvec/internal/log_service.pb.h"

namespace flashvec {

struct SubscriptionOptions {
  // Must have IndexRecord.has_writes.
  std::string index;
  uint64_t after_revision = 0;
  // A time before which no write above `after_revision` was acknowledged, if the caller knows one.
  LeaseTime current_time = LeaseTime::min();
  // Receives each later record once, in order. The calls of one subscription do not overlap. They
  // run on the follower's threads and may compute for long; the leader delays writes while they
  // fall behind. Queries must see the records once it returns.
  std::function<void(std::span<const pb::WriteRecord* const> records)> apply;
  // Optional. Called on those threads when HasCaughtUp or GetError changes. It must not block.
  std::function<void()> on_state_change;
};

// Thread-safe. Destruction waits for a running callback, and must precede that of the follower.
class LogSubscription {
 public:
  virtual ~LogSubscription() = default;

  // Returns UNAVAILABLE unless every write that was acknowledged over 10 s ago has been applied.
  // Call it for each query, before choosing the revision. Takes no lock if it succeeds.
  virtual absl::Status CheckFreshness() const = 0;

  // Whether the subscription has ever reached the end of the log.
  virtual bool HasCaughtUp() const = 0;

  // The highest revision that is known to exist, applied or not.
  virtual uint64_t GetHeadRevision() const = 0;

  // A request waits for `revision`, which may not exist. Unless the leader sends it soon, the
  // follower reads the store. Does not block.
  virtual void RequestRevision(uint64_t revision) const = 0;

  virtual uint64_t GetAppliedRecordCount() const = 0;

  // Why the next record cannot be read, as in log_reader.h; the follower keeps trying. ABORTED is
  // permanent: the applied records are no longer those of the log, so discard them and subscribe
  // again.
  virtual absl::Status GetError() const = 0;
};

// The RAM that the subscriptions of a node apply their records to. Called on one thread.
class WriteMemoryBudget {
 public:
  virtual ~WriteMemoryBudget() = default;

  // Sets `free_bytes`, `delta_count` and `row_share` for the indexes of `load`.
  virtual void AddMemoryLimits(pb::FollowerLoad& load) = 0;
  // Replaces the earlier ones.
  virtual void ReserveMemory(const pb::RunningCompactions& compactions) = 0;
};

// Thread-safe.
class LogFollower {
 public:
  virtual ~LogFollower() = default;

  // Does no I/O. An index may have several subscriptions, such as one for each version.
  virtual std::unique_ptr<LogSubscription> Subscribe(SubscriptionOptions options) = 0;

  // While `reason` is not empty, the leader refuses writes to `index` with RESOURCE_EXHAUSTED and
  // that text. Writes that it has already accepted are still delivered. Does no I/O, and may be
  // called from a callback.
  virtual void SetWriteRefusal(const std::string& index, std::string reason) = 0;

  // The leader delays the writes that may not fit `budget`. Null detaches it, and waits for its
  // running call.
  virtual void SetMemoryBudget(WriteMemoryBudget* budget) = 0;

  // Whether writes would delay queries. Does not block.
  virtual bool ShouldApplyAtLowPriority() const { return false; }
};

}  // namespace flashvec
