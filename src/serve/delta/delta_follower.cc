#include "serve/delta/delta_follower.h"

#include <algorithm>
#include <utility>

#include "util/status_macros.h"

namespace flashvec {

DeltaFollower::DeltaFollower(LogFollower& log, const DeltaAssignment& assignment,
                             Callbacks callbacks)
    : schema_(GetWriteSchema(*assignment.manifest)),
      local_shards_(assignment.local_shards),
      callbacks_(std::move(callbacks)),
      delta_(*assignment.codec, assignment.manifest->base_revision(),
             assignment.manifest->shards_size(), local_shards_, assignment.empty_shards),
      subscription_(log.Subscribe({.index = assignment.manifest->index(),
                                   .after_revision = assignment.manifest->base_revision(),
                                   .current_time = assignment.current_time,
                                   .apply = std::bind_front(&DeltaFollower::ApplyRecords, this),
                                   .on_state_change = callbacks_.on_state_change})) {
  published_subscription_ = subscription_.get();
}

DeltaFollower::~DeltaFollower() {
  is_stopped_ = true;
  subscription_.reset();
  ReportMemory(0);
}

void DeltaFollower::ApplyRecords(std::span<const pb::WriteRecord* const> records) {
  for (const pb::WriteRecord* record : records) {
    if (is_stopped_) return;
    delta_.ApplyWrite(ProjectRecord(*record, schema_), Clock::now());
  }
  // The subscription still describes the previous snapshot.
  const LogSubscription* subscription = published_subscription_;
  const bool was_fresh =
      subscription != nullptr && subscription->HasCaughtUp() && subscription->CheckFreshness().ok();
  delta_.Publish(was_fresh ? Clock::now() : TimePoint::min());
  RefreshMemoryBytes();
}

void DeltaFollower::RefreshMemoryBytes() {
  const std::shared_ptr<const DeltaSnapshot> snapshot = delta_.GetSnapshot();
  ReportMemory(snapshot->memory_bytes + snapshot->row_cache->GetMemoryBytes());
}

void DeltaFollower::ReportMemory(size_t byte_count) {
  callbacks_.on_memory_change(
      static_cast<int64_t>(byte_count - reported_bytes_.exchange(byte_count)));
}

absl::StatusOr<std::shared_ptr<const DeltaSnapshot>> DeltaFollower::PinSnapshot(
    uint64_t min_revision, Duration max_wait) const {
  RETURN_IF_ERROR(subscription_->CheckFreshness());
  return delta_.GetSnapshot(Clock::now() + max_wait - VersionDelta::kSnapshotRetention,
                            min_revision);
}

v1::VersionWriteStats DeltaFollower::GetStats() const {
  const std::shared_ptr<const DeltaSnapshot> snapshot = delta_.GetSnapshot();
  v1::VersionWriteStats stats;
  stats.set_applied_revision(snapshot->revision);
  stats.set_head_revision(std::max(snapshot->revision, subscription_->GetHeadRevision()));
  stats.set_is_stale(!subscription_->CheckFreshness().ok());
  stats.set_memory_bytes(GetMemoryBytes());
  stats.set_written_row_count(snapshot->written_count);
  stats.set_applied_call_count(subscription_->GetAppliedRecordCount());
  uint64_t updated_count = 0;
  for (const ColumnUpdates& updates : snapshot->updates) {
    updated_count = std::max(updated_count, updates.updated_row_count());
  }
  stats.set_changed_row_count(snapshot->hidden_count + updated_count);
  return stats;
}

}  // namespace flashvec
