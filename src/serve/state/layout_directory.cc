#include "serve/state/layout_directory.h"

#include <fstream>
#include <system_error>
#include <vector>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "flashvec/internal/shard_layout.pb.h"

namespace flashvec {
namespace {

constexpr char kExtension[] = ".layout";

PartitionExtents ReserveLayout(const pb::ShardLayout& layout, ExtentAllocator& allocator) {
  PartitionExtents extents;
  for (const pb::ShardLayout::Partition& partition : layout.partitions()) {
    std::vector<DriveLocation> stripes;
    for (const pb::ShardLayout::Stripe& stripe : partition.stripes()) {
      stripes.push_back({stripe.drive(), stripe.offset()});
    }
    // Fails if the drives have been replaced by fewer or smaller ones.
    auto extent = allocator.Reserve(stripes, partition.block_count(), layout.bytes_per_list());
    if (extent.ok()) {
      extents[partition.partition()] = {*std::move(extent), partition.stored_group_bytes()};
    }
  }
  return extents;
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
      shards[layout.shard_id()] = ReserveLayout(layout, allocator);
    } else {
      spdlog::warn("deleting the corrupt shard layout {}", entry.path().string());
      std::filesystem::remove(entry.path(), error);
    }
  }
  return shards;
}

void LayoutDirectory::SaveLayout(uint64_t shard_id,
                                 const LocalShard::PartitionMap& partitions) const {
  pb::ShardLayout layout;
  layout.set_shard_id(shard_id);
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
    }
  }
  std::ofstream file(GetLayoutPath(shard_id), std::ios::binary);
  if (!layout.SerializeToOstream(&file) || !file.flush()) {
    spdlog::warn("cannot write {}; a restart will download the shard again",
                 GetLayoutPath(shard_id).string());
  }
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
