// The net effect of a sequence of writes on each id, for readers of a version's original rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"
#include "storage/objects/object_store.h"
#include "writelog/row_change.h"

namespace flashvec {

// Holds one entry for each written id. The const methods are thread-safe.
class WriteOverlay {
 public:
  // Reads the writes after `manifest.base_revision`, up to `last_revision`. Without
  // `keeps_vectors`, the upserted rows have the dimension 0. Errors are those of ReadLogRecords.
  static absl::StatusOr<WriteOverlay> Read(ObjectStore& store, const pb::VersionManifest& manifest,
                                           uint64_t last_revision, bool keeps_vectors = true);

  explicit WriteOverlay(size_t dimension) : dimension_(dimension) {}

  // The changes of one id must be added in the order of their revisions.
  void AddChange(uint64_t id, const RowChange& change) { ApplyChange(change, changes_[id]); }

  // In any order.
  absl::flat_hash_map<uint64_t, RowChange>& changes() { return changes_; }

  // Whether an earlier row with `id` has been deleted or replaced.
  bool IsHidden(uint64_t id) const;

  // Removes the hidden ones from `rows`, which precede the writes, and updates the attributes of
  // the others. An upserted row gets those of their attributes that no write has set.
  void ApplyTo(VectorBatch& rows);

  // The live rows that upserts have written, by ascending id. The vectors are not canonical.
  VectorBatch GetUpsertedRows() const;
  std::vector<uint64_t> GetUpsertedIds() const;

  // Only for a result of Read: whether an upsert had a negative id.
  bool has_signed_ids() const { return has_signed_ids_; }

 private:
  size_t dimension_;
  bool has_signed_ids_ = false;
  absl::flat_hash_map<uint64_t, RowChange> changes_;
};

}  // namespace flashvec
