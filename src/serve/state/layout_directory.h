// Remembers where shards are on the drives, across restarts. The files are only hints: one that is
// missing, stale or corrupt costs a download and nothing else. A drive is recognized by the
// checksums of some of its pages, so its path and its index may change.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <utility>

#include <absl/status/status.h>

#include "serve/state/local_shard.h"
#include "storage/drives/extent_allocator.h"

namespace flashvec {

class DriveArray;

// The fields of a LocalPartition that a layout records.
struct PartitionExtent {
  StripedExtent lists;
  uint64_t stored_group_bytes = 0;
  // The stripes of a drive that was not found have new space, which does not hold their lists yet.
  bool has_lost_stripes = false;
};

// By partition.
using PartitionExtents = std::map<uint32_t, PartitionExtent>;

// One file per shard in an existing directory.
class LayoutDirectory {
 public:
  LayoutDirectory(std::filesystem::path path, const DriveArray& drives)
      : path_(std::move(path)), drives_(drives) {}

  // Reserves the extents of every recorded shard, and returns them by shard id.
  std::map<uint64_t, PartitionExtents> ReserveExtents(ExtentAllocator& allocator) const;

  // Flushes the drives, and then replaces the file atomically. `failed_drives` are not accessed,
  // and count as lost after a restart.
  absl::Status SaveLayout(uint64_t shard_id, const LocalShard::PartitionMap& partitions,
                          std::span<const uint32_t> failed_drives) const;
  // Logs a failure.
  void DeleteLayout(uint64_t shard_id) const;

 private:
  std::filesystem::path GetLayoutPath(uint64_t shard_id) const;

  const std::filesystem::path path_;
  const DriveArray& drives_;
};

}  // namespace flashvec
