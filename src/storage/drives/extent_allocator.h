// Space on a node's drives, shared by all indexes and versions. The allocation state is in memory
// only.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "storage/drives/drive_location.h"

namespace flashvec {

class FreeSpaceMap;
class StripeLease;

// Consecutive blocks that stay adjacent on one drive. A longer unit lets more of a query's lists
// share a read, but spreads them less evenly over the drives (journal/drive-reads.md).
inline constexpr uint64_t kStripeUnitBlocks = 4;

// The drive of a stripe that an earlier process wrote to a drive which the node no longer has.
inline constexpr uint32_t kLostDrive = UINT32_MAX;

// Space for an array of equal blocks, striped so that consecutive units are on different drives.
// A stripe is freed with the last extent that contains it. It may outlive its allocator.
class StripedExtent {
 public:
  uint64_t block_count() const { return block_count_; }
  uint64_t block_bytes() const { return block_bytes_; }

  // The start of each stripe, which is one contiguous range. A drive may hold several.
  std::span<const DriveLocation> stripes() const { return stripes_; }

  // Requires block_index < block_count().
  DriveLocation Locate(uint64_t block_index) const {
    const uint64_t unit = block_index / kStripeUnitBlocks;
    const DriveLocation& stripe = stripes_[unit % stripes_.size()];
    const uint64_t position =
        unit / stripes_.size() * kStripeUnitBlocks + block_index % kStripeUnitBlocks;
    return {stripe.drive, stripe.offset + position * block_bytes_};
  }

  // Returns the locations of `count` blocks from `first_index`, as DriveArray::WriteBlocks takes.
  std::vector<DriveLocation> LocateRange(uint64_t first_index, uint64_t count) const;

  bool UsesDrive(uint32_t drive) const;

 private:
  friend class ExtentAllocator;

  std::vector<DriveLocation> stripes_;
  // One for each of `stripes_`.
  std::vector<std::shared_ptr<const StripeLease>> leases_;
  uint64_t block_count_ = 0;
  uint64_t block_bytes_ = 0;
};

// What the live extents hold of one drive.
struct DriveAllocation {
  uint64_t allocated_bytes = 0;
  uint64_t stripe_count = 0;
};

// Thread-safe.
class ExtentAllocator {
 public:
  // `capacities` has the bytes of each drive, as from DriveArray::GetCapacities. Reserve may also
  // use the rest of `sizes`, since the capacities of an earlier process may have been larger.
  ExtentAllocator(std::span<const uint64_t> capacities, std::span<const uint64_t> sizes);
  explicit ExtentAllocator(std::span<const uint64_t> capacities)
      : ExtentAllocator(capacities, capacities) {}

  // Stripes `block_count` blocks of `block_bytes` (a multiple of kDrivePageBytes) over all enabled
  // drives; with fewer units than drives, over the emptiest. The share of a drive that lacks
  // space goes to the others, in shorter stripes if necessary. Returns
  // RESOURCE_EXHAUSTED, with the bytes needed and free, and then allocates nothing.
  absl::StatusOr<StripedExtent> Allocate(uint64_t block_count, uint64_t block_bytes);

  // Takes back the space of an earlier process's extent, given its `stripes()`. The arguments may
  // be arbitrary: unless every stripe is aligned and free on an enabled drive, it returns
  // FAILED_PRECONDITION and allocates nothing. A stripe on kLostDrive has no space, so such an
  // extent is only an argument for Relocate.
  absl::StatusOr<StripedExtent> Reserve(std::span<const DriveLocation> stripes,
                                        uint64_t block_count, uint64_t block_bytes);

  // Returns an extent that shares the stripes of `extent` on enabled drives, and has new space on
  // the emptiest drives for the others. Fails as Allocate does.
  absl::StatusOr<StripedExtent> Relocate(const StripedExtent& extent);

  // A disabled drive gets no new extents and counts as having no free bytes.
  void SetDriveEnabled(uint32_t drive, bool is_enabled);

  uint64_t GetFreeBytes() const;

  // One for each drive, enabled or not.
  std::vector<DriveAllocation> GetAllocations() const;

 private:
  // Makes an extent that owns `stripes`, which have been taken from `free_space_`.
  StripedExtent AdoptStripes(std::vector<DriveLocation> stripes, uint64_t block_count,
                             uint64_t block_bytes) const;

  std::shared_ptr<FreeSpaceMap> free_space_;
};

}  // namespace flashvec
