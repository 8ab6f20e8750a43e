#include "serve/delta/delta_follower.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// For one batch of records. The first keeps writes visible within a second.
constexpr Duration kLowPriorityTimeout = std::chrono::milliseconds(250);
constexpr Duration kReplayLowPriorityTimeout = std::chrono::seconds(2);
// A smaller write takes less time than a scheduler slice, and is not worth a thread.
constexpr size_t kMinLowPriorityRowCount = 100;

}  // namespace

DeltaFollower::DeltaFollower(LogFollower& log, const DeltaAssignment& assignment,
                             Callbacks callbacks, std::shared_ptr<DeltaFollower> target)
    : log_(log),
      schema_(GetWriteSchema(*assignment.manifest)),
      shard_count_(assignment.manifest->shards_size()),
      callbacks_(std::move(callbacks)),
      target_(std::move(target)),
      local_shards_(assignment.local_shards),
      delta_(*assignment.codec, assignment.manifest->base_revision(), shard_count_, local_shards_,
             assignment.empty_shards, /*has_only_shard_rows=*/target_ != nullptr),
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

std::vector<uint32_t> DeltaFollower::local_shards() const {
  const std::lock_guard lock(mutex_);
  return local_shards_;
}

void DeltaFollower::RetainShards(std::span<const uint32_t> shards) {
  const auto is_removed = [&](uint32_t shard) {
    return !std::ranges::binary_search(shards, shard);
  };
  const std::lock_guard lock(mutex_);
  if (std::erase_if(local_shards_, is_removed) > 0) has_removed_shards_ = true;
}

void DeltaFollower::UpdateShards() {
  // A running apply does the same.
  if (std::unique_lock writer_lock(writer_mutex_, std::try_to_lock); writer_lock) {
    FinishChange(std::move(writer_lock));
  }
}

bool DeltaFollower::TryMoveShards() {
  if (target_ == nullptr || has_moved_shards_) return has_moved_shards_;
  // Both receive the same records, and this is tried before each, so it never passes the target.
  if (target_->delta_.GetSnapshot()->revision > delta_.revision()) return false;
  const std::lock_guard writer_lock(target_->writer_mutex_);
  if (target_->delta_.revision() != delta_.revision()) return false;
  target_->delta_.AdoptShards(delta_);
  const std::scoped_lock lock(mutex_, target_->mutex_);
  std::vector<uint32_t> shards;
  std::ranges::set_union(target_->local_shards_, local_shards_, std::back_inserter(shards));
  target_->local_shards_ = std::move(shards);
  local_shards_.clear();
  return has_moved_shards_ = true;
}

void DeltaFollower::FinishChange(std::unique_lock<std::mutex> writer_lock) {
  if (has_removed_shards_.exchange(false)) delta_.RetainShards(local_shards());
  const bool has_moved_shards = TryMoveShards();
  writer_lock.unlock();
  RefreshMemoryBytes();
  if (!has_moved_shards) return;
  target_->RefreshMemoryBytes();
  callbacks_.on_state_change();
}

TimePoint DeltaFollower::ChooseLowPriorityDeadline() const {
  if (!log_.ShouldApplyAtLowPriority()) return TimePoint::min();
  const LogSubscription* subscription = published_subscription_;
  const bool is_replaying = subscription == nullptr || !subscription->HasCaughtUp();
  return Clock::now() + (is_replaying ? kReplayLowPriorityTimeout : kLowPriorityTimeout);
}

void DeltaFollower::ApplyRecords(std::span<const pb::WriteRecord* const> records) {
  std::unique_lock writer_lock(writer_mutex_);
  const TimePoint low_priority_deadline = ChooseLowPriorityDeadline();
  for (const pb::WriteRecord* record : records) {
    if (is_stopped_) return;
    if (TryMoveShards()) break;
    ProjectedWrite write = ProjectRecord(*record, schema_);
    const WriteCost cost = EstimateWriteCost(*record, /*ignores_vectors=*/write.vectors.empty());
    const bool is_large = write.ids.size() >= kMinLowPriorityRowCount;
    delta_.ApplyWrite(std::move(write), Clock::now(),
                      is_large ? low_priority_deadline : TimePoint::min());
    const std::lock_guard lock(mutex_);
    costs_.AddWrite(record->revision(), cost);
  }
  // The subscription still describes the previous snapshot.
  const LogSubscription* subscription = published_subscription_;
  const bool was_fresh =
      subscription != nullptr && subscription->HasCaughtUp() && subscription->CheckFreshness().ok();
  delta_.Publish(was_fresh ? Clock::now() : TimePoint::min());
  FinishChange(std::move(writer_lock));
}

double DeltaFollower::GetRowShare() const {
  const std::lock_guard lock(mutex_);
  return static_cast<double>(local_shards_.size()) / shard_count_;
}

uint64_t DeltaFollower::EstimateMemoryBytes(uint64_t base_revision, double row_share,
                                            double delta_count) const {
  const auto memory_bytes = static_cast<double>(delta_.GetSnapshot()->memory_bytes);
  const double own_row_share = GetRowShare();
  const std::lock_guard lock(mutex_);
  const double own_cost = costs_.GetCostAfter(0).GetBytes(own_row_share);
  const double cost = costs_.GetCostAfter(base_revision).GetBytes(row_share, delta_count);
  if (own_row_share == 0 && row_share > 0) return static_cast<uint64_t>(cost);
  // The fixed size of a small delta says nothing about that of further rows.
  const double ratio = memory_bytes / std::max(own_cost, 1.0);
  return static_cast<uint64_t>(cost * (cost > own_cost ? std::min(ratio, 1.0) : ratio));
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
  std::shared_ptr<const DeltaSnapshot> snapshot =
      delta_.GetSnapshot(Clock::now() + max_wait - VersionDelta::kSnapshotRetention, min_revision);
  if (snapshot->revision < min_revision) subscription_->RequestRevision(min_revision);
  return snapshot;
}

v1::VersionWriteStats DeltaFollower::GetStats() const {
  const std::shared_ptr<const DeltaSnapshot> snapshot = delta_.GetSnapshot();
  v1::VersionWriteStats stats;
  stats.set_applied_revision(snapshot->revision);
  stats.set_head_revision(std::max(snapshot->revision, subscription_->GetHeadRevision()));
  stats.set_is_stale(!subscription_->CheckFreshness().ok());
  stats.set_memory_bytes(GetMemoryBytes() + pending_bytes_);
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
