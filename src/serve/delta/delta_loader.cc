#include "serve/delta/delta_loader.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kMaintenanceInterval(100);
// The limit of one delta under any budget. It leaves room for the calls in flight.
constexpr uint64_t kMaxDeltaBytes = RecordArena::kMaxBytes * 3 / 4;
// An index may use this many times the free part of the budget. The largest indexes are thus
// refused first, and always leave room for smaller ones. Writes cannot take that free part from the
// row caches or from a compaction's result, so each of those may have it under any usage.
constexpr uint64_t kMaxRatioToFreeMemory = 8;

uint64_t GetBytes(const std::shared_ptr<DeltaFollower>& follower) {
  return follower != nullptr ? follower->GetMemoryBytes() : 0;
}

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

std::vector<uint32_t> ListMissingShards(std::span<const uint32_t> shards,
                                        const DeltaFollower& follower) {
  std::vector<uint32_t> missing_shards;
  std::ranges::set_difference(shards, follower.local_shards(), std::back_inserter(missing_shards));
  return missing_shards;
}

}  // namespace

DeltaLoader::DeltaLoader(LogFollower* log, uint64_t memory_limit_bytes,
                         std::function<void()> on_change)
    : log_(log),
      memory_limit_bytes_(memory_limit_bytes),
      on_change_(std::move(on_change)),
      maintenance_thread_(std::in_place, kMaintenanceInterval, [this] {
        ReleaseMemory();
        const std::lock_guard lock(mutex_);
        EnforceBudget();
        if (HasTakeoverEnded()) on_change_();
      }) {
  if (log_ != nullptr) log_->SetMemoryBudget(this);
}

// The callbacks of a follower use the members until it is destroyed.
DeltaLoader::~DeltaLoader() {
  if (log_ != nullptr) log_->SetMemoryBudget(nullptr);
  maintenance_thread_.reset();
  AssignDeltas({});
  ReleaseMemory();
  // The targets of those that the first call has destroyed.
  ReleaseMemory();
}

std::vector<DeltaStatus> DeltaLoader::AssignDeltas(std::span<const DeltaAssignment> assignments) {
  const std::lock_guard lock(mutex_);
  std::map<DeltaKey, Entry> previous_entries = std::exchange(entries_, {});
  for (auto& [key, entry] : previous_entries) {
    entry.is_required = false;
    entry.versions.clear();
  }
  std::vector<DeltaStatus> statuses;
  for (const DeltaAssignment& assignment : assignments) {
    const pb::VersionManifest& manifest = *assignment.manifest;
    const DeltaKey key(manifest.index(), manifest.model_tag(), assignment.first_shard_id,
                       manifest.base_revision(), manifest.space_id(),
                       GetWriteSchema(manifest).joined_space_ids);
    entries_.insert(previous_entries.extract(key));
    Entry& entry = entries_[key];
    UpdateEntry(assignment, entry);
    DeltaStatus& status = statuses.emplace_back(DeltaStatus{entry.active});
    if (entry.pending != nullptr) status.error = entry.pending->subscription().GetError();
    if (entry.stopped_bytes > 0 && (entry.has_failed || entry.active != nullptr)) {
      status.error = absl::ResourceExhaustedError(absl::StrFormat(
          "the writes after revision %d, which version %d lacks, exceed the free part of "
          "node.write_memory_mb = %d",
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
  const auto is_aborted = [](const std::shared_ptr<DeltaFollower>& follower) {
    return follower != nullptr && absl::IsAborted(follower->subscription().GetError());
  };
  if (is_aborted(entry.active) || is_aborted(entry.pending)) RetireFollower(entry.pending);
  if (is_aborted(entry.active)) RetireFollower(entry.active);
  entry.versions.insert(assignment.manifest->version());

  DeltaAssignment missing = assignment;
  bool misses_local_shard = true;
  if (entry.active != nullptr) {
    entry.active->RetainShards(UpdateTakeovers(assignment, entry));
    missing.local_shards = ListMissingShards(assignment.local_shards, *entry.active);
    misses_local_shard = !missing.local_shards.empty();
    if (!misses_local_shard) {
      missing.local_shards = ListMissingShards(assignment.unavailable_shards, *entry.active);
    }
  }
  entry.is_required |= assignment.is_serving && misses_local_shard &&
                       (entry.active == nullptr || assignment.lacks_replica);
  const double row_share =
      static_cast<double>(missing.local_shards.size()) / assignment.manifest->shards_size();
  if (std::exchange(entry.pending_row_share, row_share) > row_share) entry.stopped_bytes = 0;
  const bool is_complete = entry.active != nullptr && missing.local_shards.empty();
  if (is_complete || (entry.pending && entry.pending->local_shards() != missing.local_shards)) {
    RetireFollower(entry.pending);
  }
  if (is_complete || entry.is_required) entry.stopped_bytes = 0;
  if (entry.stopped_bytes > 0) return;
  entry.has_failed = false;
  if (is_complete) return;

  if (entry.pending == nullptr) {
    const auto count_memory = [this](int64_t change) {
      memory_bytes_ += change;
      const uint64_t byte_count = GetMemoryBytes();
      if (change <= 0 || byte_count + byte_count / kMaxRatioToFreeMemory < memory_limit_bytes_) {
        return;
      }
      const std::lock_guard lock(mutex_);
      EnforceBudget();
    };
    entry.pending = std::make_shared<DeltaFollower>(
        *log_, missing, DeltaFollower::Callbacks{count_memory, on_change_}, entry.active);
  }
  if (entry.active == nullptr && entry.pending->subscription().HasCaughtUp()) {
    entry.active = std::move(entry.pending);
    entry.is_required = false;
    entry.pending_row_share = 0;
    if (!assignment.unavailable_shards.empty()) on_change_();
  }
}

std::vector<uint32_t> DeltaLoader::UpdateTakeovers(const DeltaAssignment& assignment,
                                                   Entry& entry) {
  const TimePoint now = Clock::now();
  for (const uint32_t shard : assignment.unavailable_shards) {
    entry.takeover_end_times[shard] = TimePoint::max();
  }
  for (auto& [shard, end_time] : entry.takeover_end_times) {
    end_time = std::ranges::binary_search(assignment.unready_shards, shard)
                   ? TimePoint::max()
                   : std::min(end_time, now + kTakeoverGracePeriod);
  }
  std::erase_if(entry.takeover_end_times, [&](const auto& shard) { return shard.second <= now; });
  std::vector<uint32_t> shards;
  std::ranges::set_union(assignment.local_shards, std::views::keys(entry.takeover_end_times),
                         std::back_inserter(shards));
  return shards;
}

bool DeltaLoader::HasTakeoverEnded() const {
  const auto has_ended = [now = Clock::now()](const auto& shard) { return shard.second <= now; };
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.active != nullptr &&
           std::ranges::any_of(entry.second.takeover_end_times, has_ended);
  });
}

void DeltaLoader::RetireFollower(std::shared_ptr<DeltaFollower>& follower) {
  if (follower != nullptr) retired_followers_.push_back(std::exchange(follower, nullptr));
}

void DeltaLoader::ReleaseMemory() {
  // Both are destroyed without the lock.
  std::vector<std::shared_ptr<DeltaFollower>> unused_followers;
  std::vector<std::shared_ptr<DeltaFollower>> followers;
  {
    const std::lock_guard lock(mutex_);
    for (auto& follower : retired_followers_) {
      if (follower.use_count() == 1) unused_followers.push_back(std::move(follower));
    }
    std::erase(retired_followers_, nullptr);
    for (const auto& [key, entry] : entries_) {
      followers.insert(followers.end(), {entry.active, entry.pending});
    }
  }
  unused_followers.clear();
  std::erase(followers, nullptr);
  uint64_t cache_bytes = 0;
  std::pair<uint64_t, std::shared_ptr<StoredRowCache>> largest_cache;
  for (const auto& follower : followers) {
    follower->delta().ExpireRevisions(Clock::now());
    follower->UpdateShards();
    const std::shared_ptr<StoredRowCache> cache = follower->delta().GetSnapshot()->row_cache;
    cache_bytes += cache->GetMemoryBytes();
    largest_cache = std::max(largest_cache, {cache->GetMemoryBytes(), cache});
  }
  if (memory_bytes_ > memory_limit_bytes_ &&
      cache_bytes > memory_limit_bytes_ / kMaxRatioToFreeMemory) {
    largest_cache.second->Clear();
  }
}

const DeltaFollower* DeltaLoader::FindLargestDelta(const std::string& index,
                                                   const std::string& model_tag,
                                                   uint64_t base_revision) const {
  std::pair<uint64_t, const DeltaFollower*> largest;
  for (auto entry = entries_.lower_bound({index, model_tag, 0, 0, 0, {}});
       entry != entries_.end() && std::get<0>(entry->first) == index &&
       std::get<1>(entry->first) == model_tag;
       ++entry) {
    const DeltaFollower* follower = entry->second.active.get();
    if (follower == nullptr) continue;
    const uint64_t byte_count =
        follower->EstimateMemoryBytes(base_revision, follower->GetRowShare(), /*delta_count=*/1);
    if (byte_count >= largest.first) largest = {byte_count, follower};
  }
  return largest.second;
}

uint64_t DeltaLoader::EstimatePendingBytes(const DeltaKey& key, const Entry& entry) const {
  const bool is_complete = entry.pending == nullptr && entry.stopped_bytes == 0;
  if (entry.has_failed || (is_complete && entry.pending_row_share == 0)) return 0;
  const auto& [index, model_tag, first_shard_id, base_revision, space_id, joined_ids] = key;
  const bool is_new_version = entry.active == nullptr;
  const DeltaFollower* source =
      is_new_version ? FindLargestDelta(index, model_tag, base_revision) : entry.active.get();
  // A follower that has moved its shards to `active` needs nothing more.
  const double row_share = entry.pending ? entry.pending->GetRowShare() : entry.pending_row_share;
  const uint64_t estimate =
      source == nullptr ? 0
                        : source->EstimateMemoryBytes(base_revision, row_share,
                                                      /*delta_count=*/is_new_version ? 1 : 0);
  return std::max({estimate, entry.stopped_bytes, GetBytes(entry.pending)});
}

void DeltaLoader::StopOrResumeLoading() {
  uint64_t used_bytes = memory_bytes_;
  for (const auto& follower : retired_followers_) {
    if (follower.use_count() == 1) used_bytes = SubtractOrZero(used_bytes, GetBytes(follower));
  }
  std::vector<std::pair<uint64_t, Entry*>> loading_entries;
  uint64_t loading_bytes = 0;
  for (auto& [key, entry] : entries_) {
    if (entry.pending == nullptr || entry.is_required) continue;
    loading_bytes += loading_entries.emplace_back(GetBytes(entry.pending), &entry).first;
  }
  const uint64_t max_loading_bytes =
      std::max(SubtractOrZero(memory_limit_bytes_, SubtractOrZero(used_bytes, loading_bytes)),
               memory_limit_bytes_ / kMaxRatioToFreeMemory);
  const TimePoint now = Clock::now();
  std::ranges::sort(loading_entries, std::greater<>());
  for (const auto& [byte_count, entry] : loading_entries) {
    if (loading_bytes <= max_loading_bytes && byte_count <= kMaxDeltaBytes) break;
    loading_bytes -= byte_count;
    entry->stopped_bytes = byte_count;
    entry->stop_time = now;
    RetireFollower(entry->pending);
    on_change_();
  }
  for (auto& [key, entry] : entries_) {
    if (entry.stopped_bytes == 0) continue;
    // The margin makes each further attempt get further.
    const uint64_t needed_bytes = entry.stopped_bytes + entry.stopped_bytes / 4;
    const bool can_fit = needed_bytes <= std::min(memory_limit_bytes_, kMaxDeltaBytes);
    if (can_fit && loading_bytes + needed_bytes <= max_loading_bytes) {
      loading_bytes += needed_bytes;
      entry.stopped_bytes = 0;
      on_change_();
    } else if (entry.active == nullptr && (!can_fit || now >= entry.stop_time + kMemoryTimeout) &&
               !std::exchange(entry.has_failed, true)) {
      on_change_();
    }
  }
}

std::map<std::string, DeltaLoader::IndexUsage> DeltaLoader::MeasureUsage() {
  std::map<std::string, IndexUsage> usages;
  std::set<std::pair<std::string, uint64_t>> assigned_versions;
  uint64_t reserved_bytes = 0;
  for (const auto& [key, entry] : entries_) {
    const std::string& index = std::get<0>(key);
    for (const uint64_t version : entry.versions) assigned_versions.emplace(index, version);
    const uint64_t pending_bytes = EstimatePendingBytes(key, entry);
    reserved_bytes += SubtractOrZero(pending_bytes, GetBytes(entry.pending));
    IndexUsage& usage = usages[index];
    usage.byte_count += GetBytes(entry.active) + pending_bytes;
    usage.max_delta_bytes = std::max(usage.max_delta_bytes, GetBytes(entry.active));
    ++usage.delta_count;
    usage.row_share += entry.pending_row_share;
    if (entry.active == nullptr) continue;
    usage.row_share += entry.active->GetRowShare();
    entry.active->SetPendingBytes(pending_bytes);
  }
  for (const pb::RunningCompactions::Compaction& compaction : compactions_.compactions()) {
    const DeltaFollower* source =
        FindLargestDelta(compaction.index(), compaction.model_tag(), compaction.base_revision());
    if (source == nullptr ||
        assigned_versions.contains({compaction.index(), compaction.version()})) {
      continue;
    }
    const uint64_t byte_count = source->EstimateMemoryBytes(
        compaction.base_revision(), source->GetRowShare(), /*delta_count=*/1);
    reserved_bytes += byte_count;
    IndexUsage& usage = usages[compaction.index()];
    usage.byte_count += byte_count;
    ++usage.delta_count;
    usage.row_share += source->GetRowShare();
  }
  reserved_bytes_ = reserved_bytes;
  for (auto& [index, usage] : usages) {
    usage.free_bytes = SubtractOrZero(memory_limit_bytes_,
                                      GetMemoryBytes() + usage.byte_count / kMaxRatioToFreeMemory);
  }
  return usages;
}

std::map<std::string, DeltaLoader::IndexUsage> DeltaLoader::EnforceBudget() {
  StopOrResumeLoading();
  std::map<std::string, IndexUsage> usages = MeasureUsage();
  std::set<std::string> indexes;
  for (const auto& [index, usage] : usages) {
    const bool is_full = usage.free_bytes == 0;
    if (!is_full && usage.max_delta_bytes < kMaxDeltaBytes) continue;
    indexes.insert(index);
    if (refused_indexes_.contains(index)) continue;
    log_->SetWriteRefusal(
        index, absl::StrFormat(
                   "the writes that await compaction have reached %s of %d MiB",
                   is_full ? "the index's share of the node.write_memory_mb" : "a version's limit",
                   (is_full ? memory_limit_bytes_ : kMaxDeltaBytes) >> 20));
  }
  for (const std::string& index : refused_indexes_) {
    if (!indexes.contains(index)) log_->SetWriteRefusal(index, "");
  }
  refused_indexes_ = std::move(indexes);
  return usages;
}

void DeltaLoader::AddMemoryLimits(pb::FollowerLoad& load) {
  const std::lock_guard lock(mutex_);
  for (const auto& [index, usage] : EnforceBudget()) {
    const auto entry = load.mutable_indexes()->find(index);
    if (entry == load.mutable_indexes()->end()) continue;
    entry->second.set_free_bytes(usage.free_bytes);
    entry->second.set_delta_count(usage.delta_count);
    entry->second.set_row_share(usage.row_share);
  }
}

void DeltaLoader::ReserveMemory(const pb::RunningCompactions& compactions) {
  const std::lock_guard lock(mutex_);
  compactions_ = compactions;
}

}  // namespace flashvec
