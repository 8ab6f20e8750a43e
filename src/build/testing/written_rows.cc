#include "build/testing/written_rows.h"

#include <absl/log/check.h>

#include "build/task/stored_rows.h"
#include "index/attributes/attribute_tuple.h"

namespace flashvec {

LogAppender::LogAppender(ObjectStore& store, std::string_view index) : log_(store, index) {
  CHECK_OK(log_.CreateLog());
  end_ = log_.ReadHead().value().end;
}

void LogAppender::AppendRecord(pb::WriteRecord record) {
  record.set_revision(end_.revision + 1);
  pb::LogSegment segment;
  segment.set_previous_revision(end_.revision);
  segment.set_previous_checksum(end_.checksum);
  *segment.add_records() = std::move(record);
  const EncodedSegment encoded = EncodeSegment(segment);
  CHECK_OK(log_.CreateSegment(end_.revision, encoded.bytes));
  end_ = encoded.end;
}

pb::WriteRecord MakeWriteRecord(pb::WriteKind kind, std::span<const uint64_t> ids,
                                MatrixView vectors,
                                const std::map<std::string, std::string>& keys) {
  pb::WriteRecord record;
  record.set_kind(kind);
  record.mutable_ids()->Assign(ids.begin(), ids.end());
  record.set_dimension(vectors.dimension());
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    record.mutable_vectors()->Add(vectors.row(row).begin(), vectors.row(row).end());
  }
  std::string tuple;
  for (const auto& [name, key] : keys) {
    record.add_attribute_names(name);
    CHECK_OK(AppendKey(key, tuple));
  }
  for (size_t row = 0; row < ids.size(); ++row) record.mutable_attribute_tuples()->append(tuple);
  return record;
}

RowsById ReadStoredRowsById(ObjectStore& store, const pb::VersionManifest& manifest) {
  const pb::Snapshot snapshot = ReadVersionSnapshot(store, manifest).value();
  RowsById rows_by_id;
  for (const pb::SnapshotFile& file : snapshot.files()) {
    for (const pb::SnapshotRange& range : file.ranges()) {
      VectorBatch rows = ReadStoredRows(store, snapshot, file, range).value();
      rows.attribute_tuples.resize(rows.ids.size());
      for (size_t row = 0; row < rows.ids.size(); ++row) {
        const std::vector vector(rows.vectors.row(row).begin(), rows.vectors.row(row).end());
        CHECK(rows_by_id.try_emplace(rows.ids[row], vector, rows.attribute_tuples[row]).second);
      }
    }
  }
  return rows_by_id;
}

}  // namespace flashvec
