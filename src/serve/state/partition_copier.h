// Copies a partition's lists and centroids from the object store to the drives, and checks and
// repairs them there.
#pragma once

#include <cstdint>
#include <stop_token>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "serve/state/layout_directory.h"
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
                  TransferPriority priority, std::stop_token stop_token)
      : version_(version),
        store_(store),
        drives_(drives),
        priority_(priority),
        stop_token_(std::move(stop_token)) {}

  // Reads the `groups` of `partition` from the store. The result has no extent yet.
  absl::StatusOr<LocalPartition> DownloadGroups(uint32_t partition, GroupMask groups) const;

  // Reads them from the copy that WriteGroups left in `extent`. Returns DATA_LOSS unless that copy
  // is intact and has exactly these groups of this version.
  absl::StatusOr<LocalPartition> RestoreGroups(uint32_t partition, GroupMask groups,
                                               const PartitionExtent& extent) const;

  // The size of an extent for the lists and the groups of `contents`.
  uint64_t CountBlocks(const LocalPartition& contents) const;

  // Writes the groups of `contents` behind its lists, unless its `stored_group_bytes` is 0.
  // Omits the blocks that have the same location in `old_extent`, if that is not null.
  absl::Status WriteGroups(uint32_t partition, GroupMask groups, const LocalPartition& contents,
                           const StripedExtent* old_extent) const;

  // Writes the lists of `partition`, and omits blocks like WriteGroups.
  absl::Status CopyLists(const LocalPartition& partition, const StripedExtent* old_extent) const;

  // Returns DATA_LOSS if one of the first `max_list_count` lists of `partition` is damaged.
  absl::Status VerifyLists(const LocalPartition& partition, uint32_t max_list_count) const;

  // Requires that `partition` holds `list_id`.
  bool IsListIntact(const LocalPartition& partition, ListId list_id) const;

  // Verifies all lists or only `block`, and rewrites the damaged ones in place. Queries may read
  // the extent meanwhile: an intact list is only ever overwritten with the same bytes.
  absl::Status RepairLists(const LocalPartition& partition,
                           std::optional<uint32_t> block = {}) const;

 private:
  // Lists that are passed to the drives in one call.
  struct Batch;

  std::string SerializeGroups(uint32_t partition, GroupMask groups,
                              const LocalPartition& contents) const;
  uint64_t GetGroupChecksum(uint32_t partition) const;
  absl::Status ForEachBatch(const LocalPartition& partition,
                            absl::FunctionRef<bool(uint32_t block)> is_selected,
                            absl::FunctionRef<absl::Status(Batch&)> process) const;
  absl::Status CopyBatch(Batch& batch) const;
  absl::Status VerifyBatch(Batch& batch) const;
  absl::Status VerifyChecksums(const Batch& batch) const;

  const VersionData& version_;
  ObjectStore& store_;
  DriveArray& drives_;
  const TransferPriority priority_;
  const std::stop_token stop_token_;
};

}  // namespace flashvec
