// Extra copies of hot lists on other drives, with reads sent to the shortest queue. An experiment:
// see journal/hot-drives.md.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "storage/drives/drive_array.h"
#include "storage/list_cache.h"
#include "util/periodic_thread.h"

namespace flashvec {

// Each list that is copied takes one slot, which is the same range of every drive. Slots are reused
// in FIFO order. Thread-safe.
class HotListCopies {
 public:
  // The slot is not rewritten while a reader holds this.
  using Locations = std::shared_ptr<const std::vector<DriveLocation>>;

  static constexpr size_t kSlotBytes = size_t{64} << 10;
  static constexpr size_t kSlotCount = 2048;
  static constexpr size_t kReservedBytes = kSlotBytes * kSlotCount;

  // `drives` must reserve kReservedBytes and have more than `copy_count` drives.
  HotListCopies(DriveArray& drives, uint32_t copy_count);

  // Returns the extra copies of `key`, or null.
  Locations FindCopies(const CacheKey& key) const;

  // Counts an access and, if `key` is hot and has no copies, queues `list` for writing.
  void OfferList(const CacheKey& key, uint32_t home_drive, std::string_view list, TimePoint now);

  // Replaces each of `locations` that has `copies` by the candidate with the shortest queue,
  // counting the other reads of the same batch.
  void ChooseLocations(std::span<const Locations> copies, size_t list_bytes,
                       std::span<DriveLocation> locations) const;

 private:
  struct PendingList {
    CacheKey key;
    uint32_t home_drive = 0;
    std::string bytes;
  };

  void WritePendingLists();
  // Returns null if a reader holds the next slot.
  Locations TakeNextSlot(const PendingList& list);

  DriveArray& drives_;
  const uint32_t copy_count_;
  const std::vector<uint64_t> region_offsets_;
  ListCache access_counts_{{.capacity_bytes = 0, .hot_access_count = 8}};

  mutable std::mutex mutex_;
  // Null until the copies are written.
  absl::flat_hash_map<CacheKey, Locations> copies_;
  std::vector<PendingList> pending_lists_;
  std::vector<std::pair<CacheKey, Locations>> slots_{kSlotCount};
  size_t next_slot_ = 0;
  size_t next_drive_ = 0;
  PeriodicThread writer_;
};

}  // namespace flashvec
