// Remembers where shards are on the drives, across restarts. The files are only hints, so they are
// not synced, and one that is missing, stale or corrupt costs a download and nothing else.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <utility>

#include "serve/state/local_shard.h"
#include "storage/drives/extent_allocator.h"

namespace flashvec {

// The fields of a LocalPartition that a layout records.
struct PartitionExtent {
  StripedExtent lists;
  uint64_t stored_group_bytes = 0;
};

// By partition.
using PartitionExtents = std::map<uint32_t, PartitionExtent>;

// One file per shard in an existing directory. Failures are logged.
class LayoutDirectory {
 public:
  explicit LayoutDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // Reserves the extents of every recorded shard, and returns them by shard id.
  std::map<uint64_t, PartitionExtents> ReserveExtents(ExtentAllocator& allocator) const;

  void SaveLayout(uint64_t shard_id, const LocalShard::PartitionMap& partitions) const;
  void DeleteLayout(uint64_t shard_id) const;

 private:
  std::filesystem::path GetLayoutPath(uint64_t shard_id) const;

  const std::filesystem::path path_;
};

}  // namespace flashvec
