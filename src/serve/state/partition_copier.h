// Copies a partition's lists from the object store to the drives, and checks and repairs them
// there.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "serve/state/local_shard.h"
#include "serve/state/version_data.h"
#include "storage/drives/drive_array.h"
#include "storage/drives/extent_allocator.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// All methods block and are thread-safe. Every list that is written is read back and verified. They
// return CANCELLED after a stop request, and otherwise the errors of the store and the drives.
class PartitionCopier {
 public:
  // The references must outlive the copier.
  PartitionCopier(const VersionData& version, ObjectStore& store, DriveArray& drives,
                  std::stop_token stop_token)
      : version_(version), store_(store), drives_(drives), stop_token_(std::move(stop_token)) {}

  // Returns the `groups` of `partition`, still without an extent.
  absl::StatusOr<LocalPartition> LoadGroups(uint32_t partition, GroupMask groups) const;

  // Writes every list of `partition` to its extent.
  absl::Status CopyLists(const LocalPartition& partition) const;

  // Writes the lists of `partition` whose location differs from that in `old_extent`.
  absl::Status CopyRelocatedLists(const LocalPartition& partition,
                                  const StripedExtent& old_extent) const;

  // Verifies the lists of `runs`, and rewrites the damaged ones in place. Queries may read the
  // extent meanwhile: an intact list is only ever overwritten with the same bytes.
  absl::Status RepairLists(std::span<const ListRun> runs, const StripedExtent& extent) const;

 private:
  absl::Status TransferLists(ListRun run, const StripedExtent& extent, bool may_be_intact) const;
  absl::Status VerifyBatch(ListId first_list, std::span<const DriveLocation> locations,
                           std::span<char> buffer) const;

  const VersionData& version_;
  ObjectStore& store_;
  DriveArray& drives_;
  const std::stop_token stop_token_;
};

}  // namespace flashvec
