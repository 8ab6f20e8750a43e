#include "storage/hot_list_copies.h"

#include <algorithm>
#include <utility>

#include <absl/log/check.h>

#include "storage/drives/drive.h"

namespace flashvec {
namespace {

constexpr size_t kMaxPendingCount = 256;
constexpr Duration kWriteInterval = std::chrono::milliseconds(5);

}  // namespace

HotListCopies::HotListCopies(DriveArray& drives, uint32_t copy_count)
    : drives_(drives),
      copy_count_(copy_count),
      region_offsets_(drives.GetCapacities()),
      writer_(kWriteInterval, [this] { WritePendingLists(); }) {
  CHECK_LT(copy_count, drives.drive_count());
}

HotListCopies::Locations HotListCopies::FindCopies(const CacheKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = copies_.find(key);
  return entry == copies_.end() ? nullptr : entry->second;
}

void HotListCopies::OfferList(const CacheKey& key, uint32_t home_drive, std::string_view list,
                              TimePoint now) {
  if (!access_counts_.RecordAccess(key, now) || list.size() > kSlotBytes) return;
  const std::lock_guard lock(mutex_);
  if (pending_lists_.size() < kMaxPendingCount && copies_.try_emplace(key).second) {
    pending_lists_.push_back({key, home_drive, std::string(list)});
  }
}

void HotListCopies::ChooseLocations(std::span<const Locations> copies, size_t list_bytes,
                                    std::span<DriveLocation> locations) const {
  const TimePoint now = Clock::now();
  const Duration service_time = drives_.profile().GetServiceTime(list_bytes);
  std::vector<Duration> delays(drives_.drive_count());
  for (uint32_t drive = 0; drive < delays.size(); ++drive) {
    delays[drive] = drives_.GetDrive(drive).GetQueueDelay(now);
  }
  for (size_t i = 0; i < locations.size(); ++i) {
    if (copies[i] == nullptr) delays[locations[i].drive] += service_time;
  }
  for (size_t i = 0; i < locations.size(); ++i) {
    if (copies[i] == nullptr) continue;
    for (const DriveLocation& copy : *copies[i]) {
      if (delays[copy.drive] < delays[locations[i].drive]) locations[i] = copy;
    }
    delays[locations[i].drive] += service_time;
  }
}

HotListCopies::Locations HotListCopies::TakeNextSlot(const PendingList& list) {
  const size_t slot = next_slot_++ % kSlotCount;
  auto& [key, locations] = slots_[slot];
  if (locations != nullptr) {
    // `slots_` and `copies_` each hold one reference.
    if (locations.use_count() > 2) return nullptr;
    copies_.erase(key);
  }
  std::vector<DriveLocation> new_locations;
  while (new_locations.size() < copy_count_) {
    const uint32_t drive = next_drive_++ % drives_.drive_count();
    if (drive == list.home_drive) continue;
    new_locations.push_back({drive, region_offsets_[drive] + slot * kSlotBytes});
  }
  key = list.key;
  return locations = std::make_shared<const std::vector<DriveLocation>>(std::move(new_locations));
}

void HotListCopies::WritePendingLists() {
  std::unique_lock lock(mutex_);
  for (const PendingList& list : std::exchange(pending_lists_, {})) {
    const Locations locations = TakeNextSlot(list);
    if (locations == nullptr) {
      copies_.erase(list.key);
      continue;
    }
    lock.unlock();
    std::string blocks;
    for (uint32_t copy = 0; copy < copy_count_; ++copy) blocks += list.bytes;
    const bool is_written = drives_.WriteBlocks(*locations, blocks).ok();
    lock.lock();
    if (is_written) copies_[list.key] = locations;
  }
}

}  // namespace flashvec
