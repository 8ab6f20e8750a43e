#include "serve/state/shard_loader.h"

#include <algorithm>
#include <tuple>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "serve/state/idle_priority.h"
#include "util/status.h"

namespace flashvec {
namespace {

// Dropping a report loses nothing: the next query that reads the list repeats it.
constexpr size_t kMaxDamageReportCount = 1024;
// Bounds the part of a download that a crash repeats.
constexpr Duration kLayoutSaveInterval = std::chrono::seconds(30);

std::string DescribeShard(const ShardAssignment& assignment) {
  return absl::StrFormat("shard %d of version %d of index %s", assignment.shard,
                         assignment.version->version(), assignment.version->manifest().index());
}

bool IsUnserved(const ShardAssignment& assignment) {
  return assignment.is_serving && assignment.lacks_replica;
}

std::vector<const VersionData*> ListSourceVersions(const ShardAssignment& assignment) {
  std::vector<const VersionData*> versions = {assignment.version.get()};
  for (const auto& version : assignment.fallback_versions) versions.push_back(version.get());
  return versions;
}

// Earlier failures then must not refuse the publication of the added version.
bool AddsSourceVersion(const ShardAssignment& old_assignment, const ShardAssignment& assignment) {
  const std::vector<const VersionData*> old_versions = ListSourceVersions(old_assignment);
  return std::ranges::any_of(ListSourceVersions(assignment), [&](const VersionData* version) {
    return std::ranges::count(old_versions, version) == 0;
  });
}

}  // namespace

ShardLoader::ShardLoader(const Options& options, ObjectStore& store, DriveArray& drives,
                         WakeSignal& change_signal)
    : unload_grace_period_(options.unload_grace_period),
      change_signal_(change_signal),
      allocator_(drives.GetCapacities(), drives.GetSizes()),
      resources_{store, drives, allocator_, options.thread_count, options.restart_sample_bytes},
      layouts_(options.layout_directory, drives),
      thread_([this](const std::stop_token& stop_token) { RunUntilStopped(stop_token); }) {}

ShardStatuses ShardLoader::AssignShards(ShardAssignments assignments) {
  const std::lock_guard lock(mutex_);
  for (auto& [shard_id, status] : statuses_) {
    if (assignments_ && assignments_->contains(shard_id) && assignments.contains(shard_id) &&
        AddsSourceVersion(assignments_->at(shard_id), assignments.at(shard_id))) {
      status.retry = {};
    }
  }
  assignments_ = std::move(assignments);
  work_signal_.Notify();
  return statuses_;
}

void ShardLoader::SetFailedDrives(std::vector<uint32_t> failed_drives) {
  const std::lock_guard lock(mutex_);
  failed_drives_ = std::move(failed_drives);
  work_signal_.Notify();
}

void ShardLoader::ReportDamagedList(uint64_t shard_id, ListId list_id) {
  const std::lock_guard lock(damage_mutex_);
  if (damage_reports_.size() < kMaxDamageReportCount &&
      damage_reports_.emplace(shard_id, list_id).second) {
    work_signal_.Notify();
  }
}

void ShardLoader::RunUntilStopped(const std::stop_token& stop_token) {
  for (auto& [shard_id, extents] : layouts_.ReserveExtents(allocator_)) {
    slots_[shard_id].unverified_extents = std::move(extents);
  }
  while (work_signal_.WaitForNotification(RetryState::kMinDelay, stop_token)) {
    ApplyRequests();
    if (const std::optional<uint64_t> shard_id = ChooseNextShard()) {
      RunStep(*shard_id, stop_token);
      work_signal_.Notify();
    }
    for (auto& [shard_id, slot] : slots_) {
      if (slot.has_save_failed && Clock::now() - slot.last_save_time > kLayoutSaveInterval) {
        SaveLayout(shard_id, slot);
      }
    }
  }
  // Lets a restart continue an unfinished download.
  for (auto& [shard_id, slot] : slots_) {
    if (slot.replica && slot.replica->HasUrgentWork() && !slot.replica->HasUnverifiedExtents()) {
      SaveLayout(shard_id, slot);
    }
  }
}

void ShardLoader::ApplyRequests() {
  std::set<std::pair<uint64_t, ListId>> damage_reports;
  {
    const std::lock_guard lock(damage_mutex_);
    damage_reports.swap(damage_reports_);
  }
  // One critical section, so that AssignShards never returns a shard that is about to be unloaded.
  const std::lock_guard lock(mutex_);
  if (assignments_) ApplyAssignments(*assignments_);
  for (uint32_t drive = 0; drive < resources_.drives.drive_count(); ++drive) {
    allocator_.SetDriveEnabled(drive, std::ranges::count(failed_drives_, drive) == 0);
  }
  for (auto& [shard_id, slot] : slots_) {
    if (slot.replica) slot.replica->SetFailedDrives(failed_drives_);
  }
  for (const auto& [shard_id, list_id] : damage_reports) {
    const auto slot = slots_.find(shard_id);
    if (slot != slots_.end() && slot->second.replica) slot->second.replica->AddDamagedList(list_id);
  }
  PublishStatuses();
}

void ShardLoader::ApplyAssignments(const ShardAssignments& assignments) {
  for (const auto& [shard_id, assignment] : assignments) {
    Slot& slot = slots_[shard_id];
    slot.unload_time.reset();
    if (assignment.version == nullptr) continue;
    if (AddsSourceVersion(slot.assignment, assignment)) slot.retry = {};
    slot.assignment = assignment;
    if (!slot.replica) {
      slot.replica.emplace(*assignment.version, assignment.shard,
                           std::move(slot.unverified_extents));
    }
  }
  const TimePoint now = Clock::now();
  for (auto entry = slots_.begin(); entry != slots_.end();) {
    auto& [shard_id, slot] = *entry;
    if (!assignments.contains(shard_id) && !slot.unload_time) {
      // No query can be using a download that never finished. Extents from before a restart get
      // the grace period, in which the controller may assign their shard here again.
      const bool is_unfinished = slot.replica && slot.replica->local_shard() == nullptr;
      slot.unload_time = is_unfinished ? now : now + unload_grace_period_;
    }
    if (slot.unload_time && *slot.unload_time <= now) {
      layouts_.DeleteLayout(shard_id);
      entry = slots_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void ShardLoader::PublishStatuses() {
  ShardStatuses statuses;
  for (const auto& [shard_id, slot] : slots_) {
    if (!slot.replica) continue;
    statuses[shard_id] = {slot.replica->local_shard(), slot.replica->IsDegraded(), slot.retry};
  }
  if (statuses != statuses_) change_signal_.Notify();
  statuses_ = std::move(statuses);
}

std::optional<uint64_t> ShardLoader::ChooseNextShard() const {
  const auto get_rank = [this](uint64_t shard_id) {
    const Slot& slot = slots_.at(shard_id);
    return std::tuple(!slot.replica->HasUrgentWork(), !slot.assignment.is_serving,
                      !IsUnserved(slot.assignment), slot.last_step_time);
  };
  std::optional<uint64_t> best_id;
  for (const auto& [shard_id, slot] : slots_) {
    if (slot.replica && slot.replica->HasWork() && !slot.unload_time &&
        slot.retry.IsAttemptDue(Clock::now()) &&
        (!best_id || get_rank(shard_id) < get_rank(*best_id))) {
      best_id = shard_id;
    }
  }
  return best_id;
}

void ShardLoader::SaveLayout(uint64_t shard_id, Slot& slot) {
  std::unique_lock lock(mutex_);
  const std::vector<uint32_t> failed_drives = failed_drives_;
  lock.unlock();
  const absl::Status status =
      layouts_.SaveLayout(shard_id, slot.replica->partitions(), failed_drives);
  slot.last_save_time = Clock::now();
  if (!std::exchange(slot.has_save_failed, !status.ok()) && !status.ok()) {
    spdlog::warn("a restart would download {} again: {}", DescribeShard(slot.assignment),
                 status.message());
  }
}

void ShardLoader::RunStep(uint64_t shard_id, const std::stop_token& stop_token) {
  Slot& slot = slots_.at(shard_id);
  const std::shared_ptr<const LocalShard> old_shard = slot.replica->local_shard();
  const bool is_urgent = slot.replica->HasUrgentWork();
  const bool is_needed = slot.assignment.is_serving && is_urgent;
  ReplicaResources resources = resources_;
  if (is_needed && (slot.replica->IsRepairing() || IsUnserved(slot.assignment))) {
    resources.priority = TransferPriority::kRepair;
  }
  const std::vector<const VersionData*> versions = ListSourceVersions(slot.assignment);
  const VersionData& version = *versions[slot.failed_step_count % versions.size()];
  const auto run_step = [&] { return slot.replica->RunStep(version, resources, stop_token); };
  const absl::Status status =
      is_needed ? run_step() : RunBehindQueries(resources_.drives, run_step);
  if (absl::IsCancelled(status)) return;
  slot.failed_step_count += !status.ok();
  slot.last_step_time = Clock::now();
  slot.retry.RecordAttempt(AddContext(status, "cannot load " + DescribeShard(slot.assignment)),
                           slot.last_step_time);
  const bool is_save_due = slot.replica->HasUrgentWork() && !slot.replica->HasUnverifiedExtents() &&
                           slot.last_step_time - slot.last_save_time > kLayoutSaveInterval;
  if (slot.replica->local_shard() != old_shard || is_save_due) SaveLayout(shard_id, slot);
  if (slot.replica->local_shard() != old_shard && !slot.replica->IsDegraded()) {
    spdlog::info("loaded {}", DescribeShard(slot.assignment));
  }
  if (!is_urgent && !slot.replica->HasWork()) {
    spdlog::info("verified {}", DescribeShard(slot.assignment));
  }
}

}  // namespace flashvec
