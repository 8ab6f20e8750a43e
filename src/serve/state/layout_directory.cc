#include "serve/state/layout_directory.h"

#include <algorithm>
#include <fstream>
#include <optional>
#include <system_error>
#include <vector>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "flashvec/internal/shard_layout.pb.h"
#include "storage/drives/drive.h"
#include "storage/objects/durable_file_writer.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr char kExtension[] = ".layout";
// A drive is recognized unless all of its sampled pages are damaged.
constexpr int kSamplesPerDrive = 4;

// Returns the present index of the drive that has the page of `sample`.
std::optional<uint32_t> FindDrive(const pb::ShardLayout::PageSample& sample,
                                  const DriveArray& drives) {
  for (uint32_t i = 0; i < drives.drive_count(); ++i) {
    const uint32_t drive = (sample.drive() + i) % drives.drive_count();
    if (drives.GetDrive(drive).HashPage(sample.offset()) == sample.checksum()) return drive;
  }
  return std::nullopt;
}

// Leaves the stripes of lost drives without space.
PartitionExtents ReserveLayout(const pb::ShardLayout& layout, const DriveArray& drives,
                               ExtentAllocator& allocator) {
  std::map<uint32_t, std::optional<uint32_t>> present_drives;
  for (const pb::ShardLayout::PageSample& sample : layout.page_samples()) {
    std::optional<uint32_t>& drive = present_drives[sample.drive()];
    if (!drive) drive = FindDrive(sample, drives);
  }
  for (uint32_t drive = 0; layout.page_samples().empty() && drive < drives.drive_count(); ++drive) {
    if (drives.GetDrive(drive).open_status().ok()) present_drives[drive] = drive;
  }
  PartitionExtents extents;
  for (const pb::ShardLayout::Partition& partition : layout.partitions()) {
    std::vector<DriveLocation> stripes;
    for (const pb::ShardLayout::Stripe& stripe : partition.stripes()) {
      stripes.push_back({present_drives[stripe.drive()].value_or(kLostDrive), stripe.offset()});
    }
    // Fails if the drives have become smaller.
    auto extent = allocator.Reserve(stripes, partition.block_count(), layout.bytes_per_list());
    if (!extent.ok()) continue;
    const bool has_lost_stripes = extent->UsesDrive(kLostDrive);
    extents[partition.partition()] = {.lists = *std::move(extent),
                                      .stored_group_bytes = partition.stored_group_bytes(),
                                      .has_lost_stripes = has_lost_stripes};
  }
  return extents;
}

void AllocateLostStripes(PartitionExtents& extents, ExtentAllocator& allocator) {
  for (auto& [partition, extent] : extents) {
    if (!extent.has_lost_stripes) continue;
    // Without space for a whole stripe, a new download can still use shorter ones.
    extent.lists = allocator.Relocate(extent.lists).value_or(StripedExtent());
  }
}

}  // namespace

std::map<uint64_t, PartitionExtents> LayoutDirectory::ReserveExtents(
    ExtentAllocator& allocator) const {
  std::map<uint64_t, PartitionExtents> shards;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path_, error)) {
    if (entry.path().extension() != kExtension) continue;
    std::ifstream file(entry.path(), std::ios::binary);
    pb::ShardLayout layout;
    if (layout.ParseFromIstream(&file) && entry.path() == GetLayoutPath(layout.shard_id())) {
      shards[layout.shard_id()] = ReserveLayout(layout, drives_, allocator);
    } else {
      spdlog::warn("deleting the corrupt shard layout {}", entry.path().string());
      std::filesystem::remove(entry.path(), error);
    }
  }
  // Only now is it known which space is free.
  for (auto& [shard_id, extents] : shards) AllocateLostStripes(extents, allocator);
  return shards;
}

absl::Status LayoutDirectory::SaveLayout(uint64_t shard_id,
                                         const LocalShard::PartitionMap& partitions,
                                         std::span<const uint32_t> failed_drives) const {
  pb::ShardLayout layout;
  layout.set_shard_id(shard_id);
  std::vector<int> sample_counts(drives_.drive_count());
  const auto sample_page = [&](const DriveLocation& location) {
    if (sample_counts[location.drive] == kSamplesPerDrive ||
        std::ranges::count(failed_drives, location.drive) > 0) {
      return;
    }
    ++sample_counts[location.drive];
    pb::ShardLayout::PageSample& sample = *layout.add_page_samples();
    sample.set_drive(location.drive);
    sample.set_offset(location.offset);
    sample.set_checksum(drives_.GetDrive(location.drive).HashPage(location.offset).value_or(0));
  };
  for (const auto& [partition, contents] : partitions) {
    layout.set_bytes_per_list(contents->lists.block_bytes());
    pb::ShardLayout::Partition& saved = *layout.add_partitions();
    saved.set_partition(partition);
    saved.set_block_count(contents->lists.block_count());
    saved.set_stored_group_bytes(contents->stored_group_bytes);
    for (const DriveLocation& location : contents->lists.stripes()) {
      pb::ShardLayout::Stripe& stripe = *saved.add_stripes();
      stripe.set_drive(location.drive);
      stripe.set_offset(location.offset);
      sample_page(location);
    }
  }
  std::vector<absl::Status> flush_statuses(drives_.drive_count());
  RunInParallel(drives_.drive_count(), drives_.drive_count(), [&](size_t drive) {
    if (sample_counts[drive] > 0) flush_statuses[drive] = drives_.GetDrive(drive).FlushWrites();
  });
  for (const absl::Status& status : flush_statuses) RETURN_IF_ERROR(status);
  return WriteDurableFile(GetLayoutPath(shard_id), layout.SerializeAsString());
}

void LayoutDirectory::DeleteLayout(uint64_t shard_id) const {
  std::error_code error;
  std::filesystem::remove(GetLayoutPath(shard_id), error);
  if (error) {
    spdlog::warn("cannot delete {}: {}", GetLayoutPath(shard_id).string(), error.message());
  }
}

std::filesystem::path LayoutDirectory::GetLayoutPath(uint64_t shard_id) const {
  return path_ / absl::StrFormat("%016x%s", shard_id, kExtension);
}

}  // namespace flashvec
