#include "build/task/stored_rows.h"

#include <string>
#include <vector>

#include <absl/strings/str_cat.h>

#include "build/task/record_format.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {

pb::Snapshot DescribeStoredRows(const pb::Snapshot& input, BlobSpan segments,
                                const BlobReader& reader) {
  pb::Snapshot snapshot;
  snapshot.set_is_stored(true);
  snapshot.set_dimension(input.dimension());
  snapshot.set_element_type(input.element_type());
  snapshot.set_has_ids(input.has_ids());
  snapshot.set_embedding_column(input.embedding_column());
  snapshot.set_inferred_embedding_column(input.inferred_embedding_column());
  snapshot.set_id_column(input.id_column());
  if (input.has_has_unused_id_column()) {
    snapshot.set_has_unused_id_column(input.has_unused_id_column());
  }
  pb::SnapshotFile* file = nullptr;
  for (const pb::Blob& segment : segments) {
    const pb::ObjectRef ref = reader.GetObjectRef(segment);
    if (file == nullptr || file->file().uri() != ref.key()) {
      file = snapshot.add_files();
      file->mutable_file()->set_uri(ref.key());
      file->set_first_row(snapshot.vector_count());
    }
    pb::SnapshotRange& range = *file->add_ranges();
    range.set_first_row(snapshot.vector_count() - file->first_row());
    range.set_row_count(segment.record_count());
    range.set_byte_offset(ref.offset());
    range.set_byte_count(ref.size());
    range.set_checksum(ref.checksum());
    snapshot.set_vector_count(snapshot.vector_count() + segment.record_count());
  }
  return snapshot;
}

absl::StatusOr<pb::Snapshot> ReadVersionSnapshot(ObjectStore& store,
                                                 const pb::VersionManifest& manifest) {
  pb::Snapshot snapshot;
  RETURN_IF_ERROR(ReadMessage(
      store, manifest.has_stored_rows() ? manifest.stored_rows().snapshot() : manifest.snapshot(),
      snapshot));
  snapshot.set_accepts_ambiguous_columns(!snapshot.is_stored());
  return snapshot;
}

absl::StatusOr<VectorBatch> DecodeStoredRows(std::string_view segment, size_t dimension,
                                             ElementType element_type) {
  // kL2 leaves the values as they are stored.
  const VectorFormat format(kL2, dimension, element_type);
  std::vector<std::string_view> payloads;
  while (!segment.empty()) {
    ASSIGN_OR_RETURN(const Record record, ConsumeRecord(segment));
    if (record.payload.size() < format.payload_bytes()) {
      return MakeMalformedRecordError("a stored row is truncated");
    }
    payloads.push_back(record.payload);
  }
  VectorBatch rows;
  rows.vectors = Matrix(payloads.size(), dimension);
  rows.ids.resize(payloads.size());
  for (size_t row = 0; row < payloads.size(); ++row) {
    ASSIGN_OR_RETURN(rows.ids[row], format.Consume(payloads[row], rows.vectors.row(row)));
    if (!payloads[row].empty()) rows.attribute_tuples.emplace_back(payloads[row]);
  }
  if (rows.attribute_tuples.empty() || rows.attribute_tuples.size() == rows.ids.size()) return rows;
  return MakeMalformedRecordError("only some stored rows have attributes");
}

absl::StatusOr<VectorBatch> ReadStoredRows(ObjectStore& store, const pb::Snapshot& snapshot,
                                           const pb::SnapshotFile& file,
                                           const pb::SnapshotRange& range) {
  pb::ObjectRef ref;
  ref.set_key(file.file().uri());
  ref.set_offset(range.byte_offset());
  ref.set_size(range.byte_count());
  ref.set_checksum(range.checksum());
  ASSIGN_OR_RETURN(const std::string segment, ReadObjectRef(store, ref));
  ASSIGN_OR_RETURN(VectorBatch rows,
                   DecodeStoredRows(segment, snapshot.dimension(),
                                    static_cast<ElementType>(snapshot.element_type())));
  if (rows.ids.size() == range.row_count()) return rows;
  return MakeMalformedRecordError(absl::StrCat("a segment of ", ref.key(), " has ", rows.ids.size(),
                                               " rows; expected ", range.row_count()));
}

}  // namespace flashvec
