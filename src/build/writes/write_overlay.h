// The net effect of a sequence of writes on each id, for readers of a version's original rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"
#include "storage/objects/object_store.h"
#include "writelog/write_record.h"

namespace flashvec {

// What one call does to one id.
struct RowWrite {
  // WRITE_KIND_NONE states that the id is live again, and cancels an earlier delete.
  pb::WriteKind kind = pb::WRITE_KIND_NONE;
  uint64_t id = 0;
  // Bit i is set if the write sets attribute i.
  uint32_t column_mask = 0;
  // One key for every attribute of the version; null for those that are not set.
  std::string_view tuple;
  // Only for an upsert. Not canonical.
  std::span<const float> vector;
};

// `column_count` is the number of attributes in the schema of `write`.
absl::Status ForEachRowWrite(const ProjectedWrite& write, size_t column_count,
                             absl::FunctionRef<absl::Status(const RowWrite&)> consume);

// Holds one entry for each written id. The const methods are thread-safe.
class WriteOverlay {
 public:
  // Reads the writes after `manifest.base_revision`, up to `last_revision`. Without
  // `keeps_vectors`, the upserted rows have the dimension 0. Errors are those of ReadLogRecords.
  static absl::StatusOr<WriteOverlay> Read(ObjectStore& store, const pb::VersionManifest& manifest,
                                           uint64_t last_revision, bool keeps_vectors = true);

  explicit WriteOverlay(size_t dimension) : dimension_(dimension) {}

  // The writes of one id must be added in the order of their revisions.
  void AddWrite(const RowWrite& write);

  // Gives each upserted row the attributes of its id in `rows` that no write has set.
  void InheritUnsetAttributes(const VectorBatch& rows);

  // Whether an earlier row with `id` has been deleted or replaced.
  bool IsHidden(uint64_t id) const;

  // Removes the hidden ones from `rows`, which precede the writes, and updates the attributes of
  // the others.
  void ApplyTo(VectorBatch& rows) const;

  // The live rows that upserts have written, by ascending id. The vectors are not canonical.
  VectorBatch GetUpsertedRows() const;
  std::vector<uint64_t> GetUpsertedIds() const;

  // Only for a result of Read: whether an upsert had a negative id.
  bool has_signed_ids() const { return has_signed_ids_; }

 private:
  struct Entry {
    pb::WriteKind kind = pb::WRITE_KIND_NONE;
    uint32_t column_mask = 0;
    std::string tuple;
    std::vector<float> vector;
  };

  size_t dimension_;
  bool has_signed_ids_ = false;
  absl::flat_hash_map<uint64_t, Entry> entries_;
};

}  // namespace flashvec
