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
  uint64_t free_bytes() const { return free_bytes_; }

  // Returns the lowest offset that fits, which keeps a sparse file small.
  std::optional<uint64_t> FindSpace(uint64_t size) const {
    for (const auto& [begin, end] : ends_) {
      if (end - begin >= size) return begin;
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
    free_bytes_ -= size;
    return true;
  }

  void Free(uint64_t offset, uint64_t size) {
    uint64_t end = offset + size;
    if (const auto next = ends_.extract(end)) end = next.mapped();
    const auto next = ends_.lower_bound(offset);
    if (next != ends_.begin() && std::prev(next)->second == offset) offset = std::prev(next)->first;
    ends_[offset] = end;
    free_bytes_ += size;
  }

 private:
  // Maps the start of each maximal free range to its end.
  std::map<uint64_t, uint64_t> ends_;
  uint64_t free_bytes_ = 0;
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
  explicit FreeSpaceMap(std::span<const uint64_t> capacities) : drives_(capacities.size()) {
    for (size_t i = 0; i < capacities.size(); ++i) drives_[i].ranges.Free(0, capacities[i]);
  }

  absl::StatusOr<std::vector<DriveLocation>> Allocate(const ExtentShape& shape) {
    const std::lock_guard lock(mutex_);
    std::vector<DriveLocation> stripes;
    for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
      if (drives_[drive].is_enabled) stripes.push_back({.drive = drive});
    }
    if (stripes.empty()) return absl::ResourceExhaustedError("every drive is disabled");
    // The first stripes are the longest, so this evens out the drives.
    std::ranges::stable_sort(stripes, std::greater(), [&](const DriveLocation& stripe) {
      return drives_[stripe.drive].ranges.free_bytes();
    });
    stripes.resize(std::min<uint64_t>(stripes.size(), shape.GetUnitCount()));

    for (size_t i = 0; i < stripes.size(); ++i) {
      const FreeRanges& ranges = drives_[stripes[i].drive].ranges;
      const uint64_t stripe_bytes = shape.GetStripeBytes(i, stripes.size());
      const std::optional<uint64_t> offset = ranges.FindSpace(stripe_bytes);
      if (!offset) {
        return absl::ResourceExhaustedError(absl::StrCat(
            "not enough drive space: drive ", stripes[i].drive, " needs ", stripe_bytes,
            " contiguous bytes and has ", ranges.free_bytes(), " bytes free"));
      }
      stripes[i].offset = *offset;
    }
    CHECK_OK(TakeLocked(stripes, shape));
    return stripes;
  }

  absl::Status Take(std::span<const DriveLocation> stripes, const ExtentShape& shape) {
    const std::lock_guard lock(mutex_);
    return TakeLocked(stripes, shape);
  }

  void Free(std::span<const DriveLocation> stripes, const ExtentShape& shape) {
    const std::lock_guard lock(mutex_);
    FreeLocked(stripes, stripes.size(), shape);
  }

  void SetDriveEnabled(uint32_t drive, bool is_enabled) {
    const std::lock_guard lock(mutex_);
    drives_.at(drive).is_enabled = is_enabled;
  }

  uint64_t GetFreeBytes() const {
    const std::lock_guard lock(mutex_);
    uint64_t free_bytes = 0;
    for (const DriveSpace& drive : drives_) {
      if (drive.is_enabled) free_bytes += drive.ranges.free_bytes();
    }
    return free_bytes;
  }

 private:
  struct DriveSpace {
    FreeRanges ranges;
    bool is_enabled = true;
  };

  absl::Status TakeLocked(std::span<const DriveLocation> stripes, const ExtentShape& shape) {
    for (size_t i = 0; i < stripes.size(); ++i) {
      const auto [drive, offset] = stripes[i];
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
      drives_[stripes[i].drive].ranges.Free(stripes[i].offset,
                                            shape.GetStripeBytes(i, stripes.size()));
    }
  }

  mutable std::mutex mutex_;
  std::vector<DriveSpace> drives_;
};

StripedExtent::StripedExtent(std::shared_ptr<FreeSpaceMap> free_space,
                             std::vector<DriveLocation> stripes, uint64_t block_count,
                             uint64_t block_bytes)
    : free_space_(std::move(free_space)),
      stripes_(std::move(stripes)),
      block_count_(block_count),
      block_bytes_(block_bytes) {}

StripedExtent& StripedExtent::operator=(StripedExtent&& other) noexcept {
  if (this == &other) return *this;
  Release();
  free_space_ = std::move(other.free_space_);
  stripes_ = std::move(other.stripes_);
  block_count_ = other.block_count_;
  block_bytes_ = other.block_bytes_;
  return *this;
}

StripedExtent::~StripedExtent() { Release(); }

void StripedExtent::Release() {
  if (free_space_) free_space_->Free(stripes_, {block_count_, block_bytes_});
}

std::vector<DriveLocation> StripedExtent::LocateRange(uint64_t first_index, uint64_t count) const {
  CHECK_LE(first_index + count, block_count_);
  std::vector<DriveLocation> locations(count);
  for (uint64_t i = 0; i < count; ++i) locations[i] = Locate(first_index + i);
  return locations;
}

bool StripedExtent::UsesDrive(uint32_t drive) const {
  return std::ranges::find(stripes_, drive, &DriveLocation::drive) != stripes_.end();
}

ExtentAllocator::ExtentAllocator(std::span<const uint64_t> capacities)
    : free_space_(std::make_shared<FreeSpaceMap>(capacities)) {}

absl::StatusOr<StripedExtent> ExtentAllocator::Allocate(uint64_t block_count,
                                                        uint64_t block_bytes) {
  const ExtentShape shape{block_count, block_bytes};
  CHECK(shape.IsValid());
  ASSIGN_OR_RETURN(std::vector<DriveLocation> stripes, free_space_->Allocate(shape));
  return StripedExtent(free_space_, std::move(stripes), block_count, block_bytes);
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
  return StripedExtent(free_space_, {stripes.begin(), stripes.end()}, block_count, block_bytes);
}

void ExtentAllocator::SetDriveEnabled(uint32_t drive, bool is_enabled) {
  free_space_->SetDriveEnabled(drive, is_enabled);
}

uint64_t ExtentAllocator::GetFreeBytes() const { return free_space_->GetFreeBytes(); }

}  // namespace flashvec
