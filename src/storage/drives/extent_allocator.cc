#include "storage/drives/extent_allocator.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// The free ranges of one drive.
class FreeRanges {
 public:
  // Only Take can use the bytes between `capacity` and `size`.
  FreeRanges(uint64_t capacity, uint64_t size)
      : capacity_(capacity), free_bytes_(capacity), ends_{{0, size}} {}

  uint64_t free_bytes() const { return free_bytes_; }
  const DriveAllocation& allocation() const { return allocation_; }

  // Returns the lowest offset that fits, which keeps a sparse file small.
  std::optional<uint64_t> FindSpace(uint64_t size) const {
    for (const auto& [begin, end] : ends_) {
      if (CountUsableBytes(begin, end) >= size) return begin;
    }
    return std::nullopt;
  }

  // Returns false, and changes nothing, unless the whole range is free.
  bool Take(uint64_t offset, uint64_t size) {
    auto range = ends_.upper_bound(offset);
    if (range == ends_.begin()) return false;
    const auto [begin, end] = *--range;
    if (offset >= end || size > end - offset) return false;
    ends_.erase(range);
    if (begin < offset) ends_[begin] = offset;
    if (offset + size < end) ends_[offset + size] = end;
    free_bytes_ -= CountUsableBytes(offset, offset + size);
    allocation_.allocated_bytes += size;
    ++allocation_.stripe_count;
    return true;
  }

  // The range is that of an earlier Take.
  void Free(uint64_t offset, uint64_t size) {
    uint64_t end = offset + size;
    free_bytes_ += CountUsableBytes(offset, end);
    if (const auto next = ends_.extract(end)) end = next.mapped();
    const auto next = ends_.lower_bound(offset);
    if (next != ends_.begin() && std::prev(next)->second == offset) offset = std::prev(next)->first;
    ends_[offset] = end;
    allocation_.allocated_bytes -= size;
    --allocation_.stripe_count;
  }

 private:
  uint64_t CountUsableBytes(uint64_t begin, uint64_t end) const {
    return std::min(end, capacity_) - std::min(begin, capacity_);
  }

  uint64_t capacity_;
  uint64_t free_bytes_;
  // Maps the start of each maximal free range to its end.
  std::map<uint64_t, uint64_t> ends_;
  DriveAllocation allocation_;
};

struct ExtentShape {
  uint64_t block_count = 0;
  uint64_t block_bytes = 0;

  uint64_t GetUnitCount() const {
    return (block_count + kStripeUnitBlocks - 1) / kStripeUnitBlocks;
  }

  // Stripe i holds the units i, i + stripe_count, and so on. The last unit may be short.
  uint64_t GetStripeBytes(size_t stripe_index, size_t stripe_count) const {
    const uint64_t row_blocks = stripe_count * kStripeUnitBlocks;
    const uint64_t remainder = block_count % row_blocks;
    const uint64_t extra_blocks = std::min(
        remainder - std::min(remainder, stripe_index * kStripeUnitBlocks), kStripeUnitBlocks);
    return (block_count / row_blocks * kStripeUnitBlocks + extra_blocks) * block_bytes;
  }

  bool IsValid() const {
    return block_bytes > 0 && block_bytes % kDrivePageBytes == 0 &&
           block_count <= std::numeric_limits<uint64_t>::max() / block_bytes;
  }
};

}  // namespace

class FreeSpaceMap {
 public:
  FreeSpaceMap(std::span<const uint64_t> capacities, std::span<const uint64_t> sizes) {
    for (size_t i = 0; i < capacities.size(); ++i) {
      drives_.push_back(
          {.ranges = FreeRanges(capacities[i], sizes[i]), .has_capacity = sizes[i] > 0});
    }
  }

  absl::StatusOr<std::vector<DriveLocation>> Allocate(const ExtentShape& shape) {
    const std::lock_guard lock(mutex_);
    // The first stripes are the longest, so this order evens out the drives.
    ASSIGN_OR_RETURN(const std::vector<DriveLocation> drives, ListEmptiestDrivesLocked());
    const uint64_t byte_count = shape.block_count * shape.block_bytes;
    if (byte_count > GetFreeBytesLocked()) return CreateSpaceErrorLocked(byte_count);
    // Shorter stripes fit where the free space is unequal or fragmented.
    for (uint64_t limit = drives.size();; limit *= 2) {
      const uint64_t stripe_count = std::min(limit, shape.GetUnitCount());
      if (auto stripes = TakeStripesLocked(drives, shape, stripe_count)) return *std::move(stripes);
      if (stripe_count == shape.GetUnitCount()) return CreateSpaceErrorLocked(byte_count);
    }
  }

  absl::StatusOr<DriveLocation> AllocateStripe(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    ASSIGN_OR_RETURN(const std::vector<DriveLocation> drives, ListEmptiestDrivesLocked());
    const auto stripes =
        TakeStripesLocked(drives, {.block_count = 1, .block_bytes = byte_count}, 1);
    if (!stripes) return CreateSpaceErrorLocked(byte_count);
    return stripes->front();
  }

  absl::Status Take(std::span<const DriveLocation> stripes, const ExtentShape& shape) {
    const std::lock_guard lock(mutex_);
    return TakeLocked(stripes, shape);
  }

  void FreeStripe(DriveLocation stripe, uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    drives_[stripe.drive].ranges.Free(stripe.offset, byte_count);
  }

  bool IsDriveEnabled(uint32_t drive) const {
    const std::lock_guard lock(mutex_);
    return drive != kLostDrive && drives_[drive].is_enabled;
  }

  void SetDriveEnabled(uint32_t drive, bool is_enabled) {
    const std::lock_guard lock(mutex_);
    drives_.at(drive).is_enabled = is_enabled && drives_[drive].has_capacity;
  }

  uint64_t GetFreeBytes() const {
    const std::lock_guard lock(mutex_);
    return GetFreeBytesLocked();
  }

  std::vector<DriveAllocation> GetAllocations() const {
    const std::lock_guard lock(mutex_);
    std::vector<DriveAllocation> allocations;
    allocations.reserve(drives_.size());
    for (const DriveSpace& drive : drives_) allocations.push_back(drive.ranges.allocation());
    return allocations;
  }

 private:
  struct DriveSpace {
    FreeRanges ranges;
    bool has_capacity = true;
    bool is_enabled = has_capacity;
  };

  // Returns the enabled drives, emptiest first, with offset 0.
  absl::StatusOr<std::vector<DriveLocation>> ListEmptiestDrivesLocked() const {
    std::vector<DriveLocation> locations;
    for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
      if (drives_[drive].is_enabled) locations.push_back({.drive = drive});
    }
    if (locations.empty()) return absl::ResourceExhaustedError("every drive is disabled");
    std::ranges::stable_sort(locations, std::greater(), [&](const DriveLocation& location) {
      return drives_[location.drive].ranges.free_bytes();
    });
    return locations;
  }

  uint64_t GetFreeBytesLocked() const {
    uint64_t free_bytes = 0;
    for (const DriveSpace& drive : drives_) {
      if (drive.is_enabled) free_bytes += drive.ranges.free_bytes();
    }
    return free_bytes;
  }

  absl::Status CreateSpaceErrorLocked(uint64_t byte_count) const {
    return absl::ResourceExhaustedError(
        absl::StrCat("not enough drive space: ", byte_count, " bytes do not fit into the ",
                     GetFreeBytesLocked(), " free bytes of the enabled drives"));
  }

  // Assigns the stripes to `drives` in rotation, skipping a drive without a large enough range.
  // Takes either all stripes or none.
  std::optional<std::vector<DriveLocation>> TakeStripesLocked(std::span<const DriveLocation> drives,
                                                              const ExtentShape& shape,
                                                              size_t stripe_count) {
    std::vector<DriveLocation> stripes(stripe_count);
    size_t next_index = 0;
    for (size_t i = 0; i < stripe_count; ++i) {
      const uint64_t byte_count = shape.GetStripeBytes(i, stripe_count);
      std::optional<uint64_t> offset;
      for (size_t attempt = 0; !offset && attempt < drives.size(); ++attempt) {
        stripes[i].drive = drives[next_index++ % drives.size()].drive;
        offset = drives_[stripes[i].drive].ranges.FindSpace(byte_count);
      }
      if (!offset) {
        FreeLocked(stripes, i, shape);
        return std::nullopt;
      }
      stripes[i].offset = *offset;
      CHECK(drives_[stripes[i].drive].ranges.Take(*offset, byte_count));
    }
    return stripes;
  }

  absl::Status TakeLocked(std::span<const DriveLocation> stripes, const ExtentShape& shape) {
    for (size_t i = 0; i < stripes.size(); ++i) {
      const auto [drive, offset] = stripes[i];
      if (drive == kLostDrive) continue;
      if (drive >= drives_.size() || !drives_[drive].is_enabled || offset % kDrivePageBytes != 0 ||
          !drives_[drive].ranges.Take(offset, shape.GetStripeBytes(i, stripes.size()))) {
        FreeLocked(stripes, i, shape);
        return absl::FailedPreconditionError(
            absl::StrCat("the stripe at offset ", offset, " of drive ", drive, " is not free"));
      }
    }
    return absl::OkStatus();
  }

  // Frees the first `count` of `stripes`.
  void FreeLocked(std::span<const DriveLocation> stripes, size_t count, const ExtentShape& shape) {
    for (size_t i = 0; i < count; ++i) {
      if (stripes[i].drive == kLostDrive) continue;
      drives_[stripes[i].drive].ranges.Free(stripes[i].offset,
                                            shape.GetStripeBytes(i, stripes.size()));
    }
  }

  mutable std::mutex mutex_;
  std::vector<DriveSpace> drives_;
};

// Frees a stripe when it is destroyed.
class StripeLease {
 public:
  StripeLease(std::shared_ptr<FreeSpaceMap> free_space, DriveLocation stripe, uint64_t byte_count)
      : free_space_(std::move(free_space)), stripe_(stripe), byte_count_(byte_count) {}
  ~StripeLease() {
    if (stripe_.drive != kLostDrive) free_space_->FreeStripe(stripe_, byte_count_);
  }
  StripeLease(const StripeLease&) = delete;
  StripeLease& operator=(const StripeLease&) = delete;

  uint64_t byte_count() const { return byte_count_; }

 private:
  const std::shared_ptr<FreeSpaceMap> free_space_;
  const DriveLocation stripe_;
  const uint64_t byte_count_;
};

std::vector<DriveLocation> StripedExtent::LocateRange(uint64_t first_index, uint64_t count) const {
  CHECK_LE(first_index + count, block_count_);
  std::vector<DriveLocation> locations(count);
  for (uint64_t i = 0; i < count; ++i) locations[i] = Locate(first_index + i);
  return locations;
}

bool StripedExtent::UsesDrive(uint32_t drive) const {
  return std::ranges::find(stripes_, drive, &DriveLocation::drive) != stripes_.end();
}

ExtentAllocator::ExtentAllocator(std::span<const uint64_t> capacities,
                                 std::span<const uint64_t> sizes)
    : free_space_(std::make_shared<FreeSpaceMap>(capacities, sizes)) {}

absl::StatusOr<StripedExtent> ExtentAllocator::Allocate(uint64_t block_count,
                                                        uint64_t block_bytes) {
  const ExtentShape shape{block_count, block_bytes};
  CHECK(shape.IsValid());
  ASSIGN_OR_RETURN(std::vector<DriveLocation> stripes, free_space_->Allocate(shape));
  return AdoptStripes(std::move(stripes), block_count, block_bytes);
}

absl::StatusOr<StripedExtent> ExtentAllocator::Reserve(std::span<const DriveLocation> stripes,
                                                       uint64_t block_count, uint64_t block_bytes) {
  const ExtentShape shape{block_count, block_bytes};
  if (!shape.IsValid() || stripes.size() > shape.GetUnitCount() ||
      (stripes.empty() && block_count > 0)) {
    return absl::FailedPreconditionError(absl::StrCat(stripes.size(), " stripes cannot hold ",
                                                      block_count, " blocks of ", block_bytes,
                                                      " bytes"));
  }
  RETURN_IF_ERROR(free_space_->Take(stripes, shape));
  return AdoptStripes({stripes.begin(), stripes.end()}, block_count, block_bytes);
}

absl::StatusOr<StripedExtent> ExtentAllocator::Relocate(const StripedExtent& extent) {
  StripedExtent relocated = extent;
  for (size_t i = 0; i < extent.stripes_.size(); ++i) {
    if (free_space_->IsDriveEnabled(extent.stripes_[i].drive)) continue;
    const uint64_t byte_count = extent.leases_[i]->byte_count();
    ASSIGN_OR_RETURN(relocated.stripes_[i], free_space_->AllocateStripe(byte_count));
    relocated.leases_[i] =
        std::make_shared<StripeLease>(free_space_, relocated.stripes_[i], byte_count);
  }
  return relocated;
}

StripedExtent ExtentAllocator::AdoptStripes(std::vector<DriveLocation> stripes,
                                            uint64_t block_count, uint64_t block_bytes) const {
  const ExtentShape shape{block_count, block_bytes};
  StripedExtent extent;
  for (size_t i = 0; i < stripes.size(); ++i) {
    extent.leases_.push_back(std::make_shared<StripeLease>(
        free_space_, stripes[i], shape.GetStripeBytes(i, stripes.size())));
  }
  extent.stripes_ = std::move(stripes);
  extent.block_count_ = block_count;
  extent.block_bytes_ = block_bytes;
  return extent;
}

void ExtentAllocator::SetDriveEnabled(uint32_t drive, bool is_enabled) {
  free_space_->SetDriveEnabled(drive, is_enabled);
}

uint64_t ExtentAllocator::GetFreeBytes() const { return free_space_->GetFreeBytes(); }

std::vector<DriveAllocation> ExtentAllocator::GetAllocations() const {
  return free_space_->GetAllocations();
}

}  // namespace flashvec
