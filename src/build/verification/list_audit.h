// The read-back of one partition, which the build's verify stage and `flashvec verify` share.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/encoding/codec.h"
#include "storage/objects/object_store.h"

namespace flashvec {

struct PartitionAudit {
  // In list order.
  std::vector<uint64_t> primary_ids;
  uint64_t entry_count = 0;
};

// The rows that the lists of a partition were encoded from.
struct PartitionRows {
  std::span<const uint64_t> ids;
  MatrixView vectors;                         // Canonical.
  std::span<const uint64_t> attribute_codes;  // [row, column]
};

// Decodes every list of `partition`, and checks that its group blocks cover exactly those lists
// with their primary counts, so that a query can reach every primary. Returns DATA_LOSS, naming the
// object, for any difference. With `rows`, it also encodes each list again from the rows of its
// ids, and returns FAILED_PRECONDITION if a byte differs.
absl::StatusOr<PartitionAudit> AuditPartition(ObjectStore& store, const Codec& codec,
                                              uint64_t list_set_id, uint32_t partition,
                                              const pb::ObjectRef& lists,
                                              const pb::ObjectRef& group_blocks,
                                              const PartitionRows* rows = nullptr);

// Returns DATA_LOSS unless the primaries are exactly the ids of the snapshot. Those are distinct,
// so each is then the primary of exactly one entry.
absl::Status CheckExactlyOnce(const pb::MultisetDigest& primary_ids,
                              const pb::MultisetDigest& snapshot_ids);

}  // namespace flashvec
