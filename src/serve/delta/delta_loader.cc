#include "serve/delta/delta_loader.h"

#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kMaintenanceInterval(100);
// The limit of one delta under any budget. It leaves room for the calls in flight.
constexpr uint64_t kMaxDeltaBytes = RecordArena::kMaxBytes * 3 / 4;
// An index may use this many times the free part of the budget. The largest indexes are thus
// refused first, and always leave room for smaller ones.
constexpr uint64_t kMaxRatioToFreeMemory = 8;

}  // namespace

DeltaLoader::DeltaLoader(LogFollower* log, uint64_t memory_limit_bytes,
                         std::function<void()> on_change)
    : log_(log),
      memory_limit_bytes_(memory_limit_bytes),
      on_change_(std::move(on_change)),
      maintenance_thread_(std::in_place, kMaintenanceInterval, [this] {
        ReleaseMemory();
        EnforceBudget();
      }) {}

// The callbacks of a follower use the members until it is destroyed.
DeltaLoader::~DeltaLoader() {
  maintenance_thread_.reset();
  AssignDeltas({});
  ReleaseMemory();
}

std::vector<DeltaStatus> DeltaLoader::AssignDeltas(std::span<const DeltaAssignment> assignments) {
  const std::lock_guard lock(mutex_);
  std::map<DeltaKey, Entry> previous_entries = std::exchange(entries_, {});
  for (auto& [key, entry] : previous_entries) entry.is_serving = false;
  std::vector<DeltaStatus> statuses;
  for (const DeltaAssignment& assignment : assignments) {
    const pb::VersionManifest& manifest = *assignment.manifest;
    const DeltaKey key(manifest.index(), manifest.model_tag(), assignment.first_shard_id,
                       manifest.base_revision());
    entries_.insert(previous_entries.extract(key));
    Entry& entry = entries_[key];
    UpdateEntry(assignment, entry);
    DeltaStatus& status = statuses.emplace_back(DeltaStatus{entry.active});
    if (entry.pending != nullptr) status.error = entry.pending->subscription().GetError();
    if (entry.is_too_large) {
      status.error = absl::ResourceExhaustedError(absl::StrFormat(
          "the writes after revision %d, which version %d lacks, exceed node.write_memory_mb = %d",
          manifest.base_revision(), manifest.version(), memory_limit_bytes_ >> 20));
    }
  }
  for (auto& [key, entry] : previous_entries) {
    RetireFollower(entry.active);
    RetireFollower(entry.pending);
  }
  return statuses;
}

void DeltaLoader::UpdateEntry(const DeltaAssignment& assignment, Entry& entry) {
  entry.is_serving |= assignment.is_serving;
  if (entry.is_serving) entry.is_too_large = false;
  for (auto* follower : {&entry.active, &entry.pending}) {
    if (*follower != nullptr && absl::IsAborted((*follower)->subscription().GetError())) {
      RetireFollower(*follower);
    }
  }
  const auto has_shards = [&](const std::shared_ptr<DeltaFollower>& follower) {
    return follower != nullptr && follower->local_shards() == assignment.local_shards;
  };
  if (!has_shards(entry.pending)) RetireFollower(entry.pending);
  if (has_shards(entry.active) || entry.is_too_large) return;

  if (entry.pending == nullptr) {
    const auto count_memory = [this](int64_t change) {
      const uint64_t previous_bytes = memory_bytes_.fetch_add(change);
      if (change > 0 && ExceedsShare(previous_bytes + change)) EnforceBudget();
    };
    entry.pending = std::make_shared<DeltaFollower>(
        *log_, assignment, DeltaFollower::Callbacks{count_memory, on_change_});
  }
  if (entry.pending->subscription().HasCaughtUp()) {
    RetireFollower(entry.active);
    entry.active = std::move(entry.pending);
  }
}

void DeltaLoader::RetireFollower(std::shared_ptr<DeltaFollower>& follower) {
  if (follower != nullptr) retired_followers_.push_back(std::exchange(follower, nullptr));
}

void DeltaLoader::ReleaseMemory() {
  // Those that nothing else refers to are destroyed with it, without the lock.
  std::vector<std::shared_ptr<DeltaFollower>> followers;
  {
    const std::lock_guard lock(mutex_);
    for (auto& follower : retired_followers_) {
      if (follower.use_count() == 1) followers.push_back(std::move(follower));
    }
    std::erase(retired_followers_, nullptr);
    for (const auto& [key, entry] : entries_) {
      followers.insert(followers.end(), {entry.active, entry.pending});
    }
  }
  for (const auto& follower : followers) {
    if (follower == nullptr) continue;
    follower->delta().ExpireRevisions(Clock::now());
    StoredRowCache& row_cache = *follower->delta().GetSnapshot()->row_cache;
    if (row_cache.GetMemoryBytes() == 0) continue;
    if (ExceedsShare(follower->GetMemoryBytes())) row_cache.Clear();
    follower->RefreshMemoryBytes();
  }
}

bool DeltaLoader::ExceedsShare(uint64_t index_bytes) const {
  return memory_bytes_ + index_bytes / kMaxRatioToFreeMemory >= memory_limit_bytes_;
}

void DeltaLoader::EnforceBudget() {
  const std::lock_guard lock(mutex_);
  const auto get_bytes = [](const std::shared_ptr<DeltaFollower>& follower) {
    return follower != nullptr ? follower->GetMemoryBytes() : 0;
  };
  std::map<std::string, uint64_t> index_bytes;
  std::set<std::string> indexes;
  for (auto& [key, entry] : entries_) {
    const std::string& index = std::get<0>(key);
    index_bytes[index] += get_bytes(entry.active) + get_bytes(entry.pending);
    if (ExceedsShare(index_bytes[index]) || get_bytes(entry.active) >= kMaxDeltaBytes) {
      indexes.insert(index);
    }
    if (!entry.is_serving && entry.active == nullptr &&
        get_bytes(entry.pending) > std::min(memory_limit_bytes_, kMaxDeltaBytes)) {
      entry.is_too_large = true;
      RetireFollower(entry.pending);
      on_change_();
    }
  }
  for (const std::string& index : refused_indexes_) {
    if (!indexes.contains(index)) log_->SetWriteRefusal(index, "");
  }
  for (const std::string& index : indexes) {
    if (refused_indexes_.contains(index)) continue;
    const bool is_full = ExceedsShare(index_bytes[index]);
    log_->SetWriteRefusal(
        index, absl::StrFormat(
                   "the writes that await compaction have reached %s of %d MiB",
                   is_full ? "the index's share of the node.write_memory_mb" : "a version's limit",
                   (is_full ? memory_limit_bytes_ : kMaxDeltaBytes) >> 20));
  }
  refused_indexes_ = std::move(indexes);
}

}  // namespace flashvec
