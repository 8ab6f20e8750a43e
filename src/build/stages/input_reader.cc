#include "build/stages/input_reader.h"

#include "util/status_macros.h"

namespace flashvec {

RowRange MakeRowRange(const pb::SnapshotRange& range) {
  return {range.first_row(), range.row_count(), range.byte_offset(), range.continues_row_group(),
          range.stored_attribute_mask()};
}

VectorReaderOptions MakeReaderOptions(const pb::Snapshot& snapshot) {
  const auto& attributes = snapshot.attribute_columns();
  const auto& string_columns = snapshot.string_partition_columns();
  const auto& integer_columns = snapshot.integer_partition_columns();
  // A snapshot of release 0.2.0 lacks `ignores_id_column`.
  const bool ignores_ids = snapshot.ignores_id_column() || snapshot.has_ids_file();
  std::map<std::string, KeyType> attribute_types;
  for (int i = 0; i < attributes.size() && i < std::ssize(snapshot.attribute_types()); ++i) {
    const auto type = static_cast<KeyType>(snapshot.attribute_types()[i]);
    if (type != KeyType::kNull) attribute_types[attributes[i]] = type;
  }
  // kL2 leaves the values as they are stored.
  return {.metric = kL2,
          .embedding_column = snapshot.embedding_column(),
          .id_column = snapshot.id_column(),
          .preferred_embedding_column = snapshot.preferred_embedding_column(),
          .is_query_log = snapshot.is_query_log(),
          .ignores_ids = ignores_ids,
          .attribute_columns = {attributes.begin(), attributes.end()},
          .attribute_types = std::move(attribute_types),
          .string_partition_columns = {string_columns.begin(), string_columns.end()},
          .integer_partition_columns = {integer_columns.begin(), integer_columns.end()},
          .accepts_ambiguous_columns = snapshot.accepts_ambiguous_columns()};
}

absl::StatusOr<std::unique_ptr<VectorReader>> OpenReader(
    const pb::Snapshot& snapshot, const std::string& uri, ObjectStore& store,
    int64_t max_decoder_bytes, std::optional<uint64_t> expected_file_bytes) {
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  VectorReaderOptions options = MakeReaderOptions(snapshot);
  options.expected_file_bytes = expected_file_bytes;
  options.max_decoder_bytes = max_decoder_bytes;
  return VectorReader::Open(file, options);
}

}  // namespace flashvec
