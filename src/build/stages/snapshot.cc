#include "build/stages/snapshot.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>

#include <absl/strings/str_cat.h>
#include <arrow/filesystem/filesystem.h>

#include "build/planning/build_layout.h"
#include "build/space/space_change.h"
#include "build/stages/attribute_types.h"
#include "build/stages/input_attributes.h"
#include "build/stages/input_files.h"
#include "build/stages/input_reader.h"
#include "build/stages/parallel_decoding.h"
#include "build/task/build_error.h"
#include "build/task/stored_rows.h"
#include "build/verification/multiset_digest.h"
#include "dataset/arrow_status.h"
#include "dataset/file_order.h"
#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "dataset/index_columns.h"
#include "dataset/pandas_index.h"
#include "dataset/vector_reader.h"
#include "index/attributes/attribute_dictionary.h"
#include "storage/objects/version_files.h"
#include "util/parallel.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// Returns the error with the lowest index.
absl::Status ForEachFile(size_t file_count, absl::FunctionRef<absl::Status(size_t)> process) {
  std::vector<absl::Status> statuses(file_count);
  RunInParallel(file_count, kFileThreadCount,
                [&](size_t index) { statuses[index] = process(index); });
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

absl::StatusOr<pb::PinnedFile> PinFile(const std::string& uri, ObjectStore& store) {
  if (!IsValidUtf8(uri)) return absl::InvalidArgumentError(uri + ": the path is not UTF-8");
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  ASSIGN_OR_RETURN(const auto info, FromArrow(file.filesystem->GetFileInfo(file.path)));
  if (!info.IsFile()) return absl::NotFoundError(absl::StrCat(uri, ": no such file"));
  pb::PinnedFile pinned;
  pinned.set_uri(uri);
  pinned.set_size(info.size());
  pinned.set_modification_time_ns(info.mtime().time_since_epoch().count());
  return pinned;
}

absl::Status CheckFileUnchanged(const pb::PinnedFile& pinned, ObjectStore& store) {
  const absl::StatusOr<pb::PinnedFile> current = PinFile(pinned.uri(), store);
  if (!current.ok() && !absl::IsNotFound(current.status())) return current.status();
  if (current.ok() && current->size() == pinned.size() &&
      current->modification_time_ns() == pinned.modification_time_ns()) {
    return absl::OkStatus();
  }
  return MakeChangedInputError(pinned.uri(), /*is_deleted=*/!current.ok());
}

struct InspectedFile {
  pb::SnapshotFile file;
  VectorSchema schema;
  uint64_t row_count = 0;
};

absl::Status InspectFile(const pb::Snapshot& snapshot, const std::string& uri, ObjectStore& store,
                         int64_t max_decoder_bytes, InspectedFile& result) {
  ASSIGN_OR_RETURN(*result.file.mutable_file(), PinFile(uri, store));
  ASSIGN_OR_RETURN(const auto reader,
                   OpenReader(snapshot, uri, store, max_decoder_bytes, result.file.file().size()));
  result.schema = reader->schema();
  if (result.schema.dimension == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto ranges, reader->SplitRows(GetRangeRowCount(result.schema.dimension)));
  for (const RowRange& range : ranges) {
    pb::SnapshotRange& pinned = *result.file.add_ranges();
    pinned.set_first_row(range.first_row);
    pinned.set_row_count(range.row_count);
    pinned.set_byte_offset(range.byte_offset);
    pinned.set_continues_row_group(range.continues_row_group);
    pinned.set_stored_attribute_mask(range.stored_attribute_mask);
    result.row_count += range.row_count;
  }
  return absl::OkStatus();
}

// Clears the inherited columns of `snapshot` that the first file with columns lacks.
absl::Status ClearAbsentInheritedColumns(const pb::BuildSpec& spec,
                                         std::span<const std::string> uris, ObjectStore& store,
                                         pb::Snapshot& snapshot) {
  if (!spec.inherits_embedding_column() && !spec.inherits_id_column()) return absl::OkStatus();
  std::vector<std::string> columns;
  for (size_t index = 0; index < uris.size() && columns.empty(); ++index) {
    ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uris[index]));
    ASSIGN_OR_RETURN(columns, ReadColumnNames(file, {spec.id_column(), spec.embedding_column()}));
  }
  if (spec.inherits_embedding_column()) {
    snapshot.set_embedding_column(InheritColumn(spec.embedding_column(), columns));
  }
  if (spec.inherits_id_column()) {
    ASSIGN_OR_RETURN(*snapshot.mutable_id_column(),
                     InheritIdColumn({.id_column = spec.id_column()}, columns));
  }
  return absl::OkStatus();
}

// The columns that ClearAbsentInheritedColumns has cleared must be absent from every file.
absl::Status CheckInheritedColumns(const pb::BuildSpec& spec, const pb::Snapshot& snapshot,
                                   const std::string& uri, ObjectStore& store) {
  for (const auto& [option, name, used_name] :
       {std::tuple("--id-column", spec.id_column(), snapshot.id_column()),
        std::tuple("--embedding-column", spec.embedding_column(), snapshot.embedding_column())}) {
    if (name == used_name) continue;
    ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
    ASSIGN_OR_RETURN(const std::vector<std::string> columns, ReadColumnNames(file, {name}));
    if (InheritColumn(name, columns).empty()) continue;
    return absl::InvalidArgumentError(absl::StrCat(uri, " has the served version's column '", name,
                                                   "', but the first file lacks it; pass ",
                                                   option));
  }
  return absl::OkStatus();
}

// Returns Snapshot.inferred_embedding_column.
std::string FindCommonEmbeddingColumn(std::span<const InspectedFile> files) {
  std::set<std::string> names;
  for (const InspectedFile& file : files) {
    if (file.row_count > 0) names.insert(file.schema.embedding_column);
  }
  return names.size() == 1 ? *names.begin() : "";
}

absl::Status CheckInheritedAttributes(const pb::BuildSpec& spec, const InspectedFile& file) {
  if (!spec.inherits_attribute_columns()) return absl::OkStatus();
  const std::vector<std::string> inputs(spec.inputs().begin(), spec.inputs().end());
  for (int index = 0; const std::string& name : spec.input_options().attribute_columns()) {
    const bool is_stored = (file.file.ranges(0).stored_attribute_mask() >> index++ & 1) != 0;
    if (is_stored || std::ranges::count(file.schema.other_columns, name) > 0) continue;
    RETURN_IF_ERROR(CheckPartitionIsBelowInput(file.file.file().uri(), name, inputs));
  }
  return absl::OkStatus();
}

// JSON has no dates, and an export may write whole floats as integers or the reverse. So the served
// types of numbers and times are kept.
absl::Status ChooseAttributeTypes(const v1::InputOptions& options, AttributeTypes served_types,
                                  pb::Snapshot& snapshot) {
  ASSIGN_OR_RETURN(auto declared_types, ParseAttributeTypes(options));
  for (const std::string& column : snapshot.attribute_columns()) {
    KeyType type = served_types[column];
    if (declared_types.contains(column) || !IsNumericType(type)) {
      type = declared_types[column];
    }
    snapshot.mutable_attribute_types()->push_back(static_cast<char>(type));
  }
  return absl::OkStatus();
}

// Returns BuildLayout.default_attribute_types. An attribute that no file names may be misspelled or
// renamed, so only --attribute-types gives it a type.
absl::StatusOr<std::string> ChooseDefaultAttributeTypes(const v1::InputOptions& options,
                                                        const AttributeTypes& served_types,
                                                        std::span<const InspectedFile> files) {
  ASSIGN_OR_RETURN(AttributeTypes types, ParseAttributeTypes(options));
  std::string result;
  for (const std::string& name : options.attribute_columns()) {
    KeyType& type = types[name];
    for (const auto& [file, schema, row_count] : files) {
      if (type != KeyType::kNull) break;
      const bool is_column = schema.attribute_types.contains(name);
      if (row_count == 0 ||
          !(is_column || (file.ranges(0).stored_attribute_mask() >> result.size() & 1) != 0 ||
            FindPartitionKey(file.file().uri(), name))) {
        continue;
      }
      if (is_column) type = schema.attribute_types.at(name);
      if (served_types.contains(name)) type = served_types.at(name);
    }
    result += static_cast<char>(type);
  }
  return result;
}

// An attribute has one type, so month=10 is a string if month=01 is. Callers' filters have the
// type of the served version, which is kept if it can represent all directories.
void ChoosePartitionTypes(const std::vector<std::string>& uris, AttributeTypes served_types,
                          pb::Snapshot& snapshot, std::vector<std::string>& warnings) {
  for (int index = 0; const std::string& column : snapshot.attribute_columns()) {
    // The readers convert directories to these types.
    const auto type = static_cast<KeyType>(snapshot.attribute_types()[index++]);
    if (IsNumericType(type) && type != KeyType::kInteger) continue;
    const VectorReaderOptions integer_options{.integer_partition_columns = {column}};
    std::set<std::string_view> type_names;
    std::set<std::string> keys;
    std::set<std::string> integer_keys;
    for (const std::string& uri : uris) {
      const std::string key = FindPartitionKey(uri, column).value_or("");
      if (key.empty()) continue;
      type_names.insert(GetKeyTypeName(key));
      keys.insert(key);
      const std::string integer_key = FindPartitionKey(uri, column, integer_options).value_or("");
      if (IsIntegerKey(integer_key)) integer_keys.insert(integer_key);
    }
    const std::string_view served_type =
        served_types.contains(column) ? GetTypeName(served_types[column]) : "";
    if (served_type == "integer" && integer_keys.size() == keys.size()) {
      snapshot.add_integer_partition_columns(column);
    } else if (served_type == "string" || (served_type.empty() && type_names.size() > 1)) {
      snapshot.add_string_partition_columns(column);
    } else if (!served_type.empty() && type_names.size() > type_names.count(served_type)) {
      // Mixed types then fail the build, so a stray directory cannot change the type for good.
      warnings.push_back(absl::StrCat(
          "not all directories of attribute '", column, "' have the served version's type ",
          served_type, "; correct them, or store the attribute as a column to change its type"));
    }
  }
}

// Row indices must not silently replace ids that a file holds under another name.
absl::Status CheckNoOtherColumns(const std::string& uri, const VectorSchema& schema,
                                 uint64_t first_row) {
  std::vector<std::string> names = schema.other_columns;
  if (schema.row_counter_start != 0 && schema.row_counter_start != first_row) {
    names.emplace_back(kUnnamedPandasIndex);
  }
  if (names.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(uri, " has no column 'id', but ", DescribeIdCandidates(names)));
}

absl::Status AppendFile(InspectedFile inspected, pb::Snapshot& snapshot) {
  const VectorSchema& schema = inspected.schema;
  const std::string& uri = inspected.file.file().uri();
  const auto element_type = static_cast<uint32_t>(schema.element_type);
  if (snapshot.files().empty()) {
    snapshot.set_dimension(schema.dimension);
    snapshot.set_element_type(element_type);
    snapshot.set_has_ids(schema.has_ids);
  } else if (const std::string& first_uri = snapshot.files(0).file().uri();
             schema.dimension != snapshot.dimension()) {
    return absl::InvalidArgumentError(absl::StrCat(uri, " has dimension ", schema.dimension,
                                                   ", but ", first_uri, " has dimension ",
                                                   snapshot.dimension()));
  } else if (schema.has_ids != snapshot.has_ids()) {
    return absl::InvalidArgumentError(
        absl::StrCat("only one of ", first_uri, " and ", uri, " has an id column"));
  } else if (element_type != snapshot.element_type()) {
    snapshot.set_element_type(static_cast<uint32_t>(ElementType::kFloat32));
  }
  if (!schema.has_ids && !snapshot.ignores_id_column()) {
    RETURN_IF_ERROR(CheckNoOtherColumns(uri, schema, snapshot.vector_count()));
  }
  snapshot.set_has_unused_id_column(snapshot.has_unused_id_column() ||
                                    std::ranges::any_of(schema.other_columns, IsDefaultIdColumn));
  inspected.file.set_first_row(snapshot.vector_count());
  snapshot.set_vector_count(snapshot.vector_count() + inspected.row_count);
  *snapshot.add_files() = std::move(inspected.file);
  return absl::OkStatus();
}

absl::Status PinIdFile(const std::string& uri, ObjectStore& store, pb::Snapshot& snapshot) {
  ASSIGN_OR_RETURN(*snapshot.mutable_ids_file(), PinFile(uri, store));
  ASSIGN_OR_RETURN(const InputFile file, store.ResolveInput(uri));
  ASSIGN_OR_RETURN(const uint64_t id_count, CountIds(file));
  if (id_count != snapshot.vector_count()) {
    return absl::InvalidArgumentError(absl::StrCat(
        uri, " has ", id_count, " ids, but the input has ", snapshot.vector_count(), " rows"));
  }
  snapshot.set_has_ids(true);
  return absl::OkStatus();
}

absl::StatusOr<InputBatch> ReadBatch(const pb::Snapshot& snapshot, const pb::SnapshotFile& file,
                                     const pb::SnapshotRange& range, Metric metric,
                                     VectorReader& reader, ObjectStore& store) {
  ASSIGN_OR_RETURN(VectorBatch rows, reader.ReadRows(MakeRowRange(range)));
  InputBatch batch{file.first_row() + range.first_row(),
                   std::move(rows.ids),
                   rows.vectors,
                   std::move(rows.vectors),
                   std::move(rows.attribute_tuples),
                   rows.id_range};
  for (size_t row = 0; row < range.row_count(); ++row) {
    const absl::Status status = CanonicalizeVector(metric, batch.canonical_vectors.row(row));
    if (!status.ok()) return AddContext(status, DescribeRow(snapshot, batch.first_row + row));
  }
  if (snapshot.has_ids_file()) {
    ASSIGN_OR_RETURN(const InputFile ids_file, store.ResolveInput(snapshot.ids_file().uri()));
    ASSIGN_OR_RETURN(batch.ids,
                     ReadIds(ids_file, batch.first_row, range.row_count(), &batch.id_range));
  } else if (!snapshot.has_ids()) {
    batch.ids.resize(range.row_count());
    std::iota(batch.ids.begin(), batch.ids.end(), batch.first_row);
    batch.id_range.AddIds(batch.ids, /*are_signed=*/false);
  }
  return batch;
}

absl::Status ReadFiles(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                       absl::FunctionRef<absl::Status(const InputBatch&)> consume) {
  const bool has_id_column = snapshot.has_ids() && !snapshot.has_ids_file();
  for (const pb::SnapshotFile& file : snapshot.files()) {
    ASSIGN_OR_RETURN(const auto reader, OpenReader(snapshot, file.file().uri(), store));
    const VectorSchema& schema = reader->schema();
    if (schema.dimension != snapshot.dimension() || schema.has_ids != has_id_column) {
      return absl::FailedPreconditionError(
          absl::StrCat("the schema of input file ", file.file().uri(), " changed"));
    }
    for (const pb::SnapshotRange& range : file.ranges()) {
      ASSIGN_OR_RETURN(const InputBatch batch,
                       ReadBatch(snapshot, file, range, metric, *reader, store));
      RETURN_IF_ERROR(consume(batch));
    }
  }
  return absl::OkStatus();
}

absl::Status ReadStoredSnapshot(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                                absl::FunctionRef<absl::Status(const InputBatch&)> consume) {
  for (const pb::SnapshotFile& file : snapshot.files()) {
    for (const pb::SnapshotRange& range : file.ranges()) {
      ASSIGN_OR_RETURN(VectorBatch rows, ReadStoredRows(store, snapshot, file, range));
      InputBatch batch{file.first_row() + range.first_row(), std::move(rows.ids), rows.vectors,
                       std::move(rows.vectors), std::move(rows.attribute_tuples)};
      batch.id_range.AddIds(batch.ids, snapshot.has_signed_ids());
      // Under the other metrics, a valid vector is already canonical.
      for (size_t row = 0; metric == kCosine && row < range.row_count(); ++row) {
        RETURN_IF_ERROR(CanonicalizeVector(metric, batch.canonical_vectors.row(row)));
      }
      RETURN_IF_ERROR(consume(batch));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckRowCount(const pb::BuildSpec& spec, const pb::Snapshot& snapshot) {
  const v1::InputOptions& options = spec.input_options();
  if (options.has_expected_row_count() && snapshot.vector_count() != options.expected_row_count()) {
    return absl::InvalidArgumentError(
        absl::StrCat("the input has ", snapshot.vector_count(), " rows in ", snapshot.files_size(),
                     " files, but --expected-rows is ", options.expected_row_count()));
  }
  if (snapshot.vector_count() > 0) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("the input has no rows: ", spec.inputs(0)));
}

}  // namespace

absl::StatusOr<pb::Snapshot> PinSnapshot(const pb::BuildSpec& spec, ObjectStore& store,
                                         std::vector<std::string>& warnings,
                                         std::optional<std::string_view> preferred_embedding_column,
                                         std::string* default_attribute_types) {
  pb::Snapshot snapshot;
  snapshot.set_preferred_embedding_column(preferred_embedding_column.value_or(""));
  snapshot.set_is_query_log(preferred_embedding_column.has_value());
  snapshot.set_embedding_column(spec.embedding_column());
  snapshot.set_id_column(spec.id_column());
  const v1::InputOptions& options = spec.input_options();
  *snapshot.mutable_attribute_columns() = options.attribute_columns();
  const std::array id_sources = {!spec.ids_file().empty(), !spec.id_column().empty(),
                                 options.use_row_index_ids()};
  if (std::ranges::count(id_sources, true) > 1) {
    return absl::InvalidArgumentError("pass only one of --ids, --id-column and --row-index-ids");
  }
  snapshot.set_ignores_id_column(!spec.ids_file().empty() || options.use_row_index_ids());
  ASSIGN_OR_RETURN(const std::vector<std::string> uris, snapshot.is_query_log()
                                                            ? ListQueryFiles(spec, store)
                                                            : ListInputFiles(spec, store));
  RETURN_IF_ERROR(ClearAbsentInheritedColumns(spec, uris, store, snapshot));
  ASSIGN_OR_RETURN(auto served_types, ReadServedAttributeTypes(spec, store));
  RETURN_IF_ERROR(ChooseAttributeTypes(options, served_types, snapshot));
  ChoosePartitionTypes(uris, served_types, snapshot, warnings);
  std::vector<InspectedFile> files(uris.size());
  const auto add_advice = [&](const absl::Status& status) {
    if (!absl::IsInvalidArgument(status) || uris.size() == 1) return status;
    return absl::InvalidArgumentError(
        absl::StrCat(status.message(), "; omit a file that is not input with --exclude"));
  };
  const auto inspect_file = [&](size_t index, int64_t max_decoder_bytes) -> absl::Status {
    RETURN_IF_ERROR(
        add_advice(InspectFile(snapshot, uris[index], store, max_decoder_bytes, files[index])));
    if (files[index].row_count == 0) return absl::OkStatus();
    return CheckInheritedColumns(spec, snapshot, uris[index], store);
  };
  RETURN_IF_ERROR(
      DecodeInParallel(files.size(), kFileThreadCount, spec.worker_memory_bytes(), inspect_file));
  if (default_attribute_types != nullptr) {
    ASSIGN_OR_RETURN(*default_attribute_types,
                     ChooseDefaultAttributeTypes(options, served_types, files));
  }
  if (snapshot.embedding_column().empty() && !snapshot.is_query_log()) {
    snapshot.set_inferred_embedding_column(FindCommonEmbeddingColumn(files));
  }
  VectorSchema schema;
  for (InspectedFile& file : files) {
    if (file.row_count == 0) {
      *snapshot.add_empty_files() = file.file.file();
    } else {
      if (schema.embedding_column.empty()) schema = file.schema;
      if (!preferred_embedding_column) {
        RETURN_IF_ERROR(CheckSameKindOfEmbedding(
            file.file.file().uri(), file.schema.embedding_column, schema.embedding_column));
      }
      RETURN_IF_ERROR(CheckInheritedAttributes(spec, file));
      RETURN_IF_ERROR(add_advice(AppendFile(std::move(file), snapshot)));
    }
  }
  RETURN_IF_ERROR(CheckRowCount(spec, snapshot));
  if (snapshot.id_column() != spec.id_column()) {
    warnings.push_back(absl::StrCat("the input lacks the served version's id column '",
                                    spec.id_column(), "', so the ids are ",
                                    snapshot.has_ids() ? "the column 'id'" : "row indices"));
  }
  if (!snapshot.has_ids()) {
    std::vector<std::string> paths;
    for (const pb::SnapshotFile& file : snapshot.files()) paths.push_back(file.file().uri());
    RETURN_IF_ERROR(CheckRowPositions(paths, options.file_order() != v1::FILE_ORDER_UNSPECIFIED));
  }
  if (!spec.ids_file().empty()) RETURN_IF_ERROR(PinIdFile(spec.ids_file(), store, snapshot));
  RETURN_IF_ERROR(
      IgnoreContradictedDirectories(store, spec.worker_memory_bytes(), snapshot, warnings));
  return snapshot;
}

absl::Status CheckSnapshotUnchanged(const pb::Snapshot& snapshot, ObjectStore& store) {
  if (snapshot.is_stored()) return absl::OkStatus();
  if (snapshot.has_ids_file()) RETURN_IF_ERROR(CheckFileUnchanged(snapshot.ids_file(), store));
  RETURN_IF_ERROR(ForEachFile(snapshot.empty_files().size(), [&](size_t index) {
    return CheckFileUnchanged(snapshot.empty_files(static_cast<int>(index)), store);
  }));
  return ForEachFile(snapshot.files().size(), [&](size_t index) {
    return CheckFileUnchanged(snapshot.files(static_cast<int>(index)).file(), store);
  });
}

std::vector<pb::Snapshot> SplitSnapshot(const pb::Snapshot& snapshot, uint64_t min_row_count) {
  pb::Snapshot empty_part = snapshot;
  empty_part.clear_files();
  empty_part.clear_empty_files();
  std::vector<pb::Snapshot> parts;
  uint64_t part_row_count = min_row_count;
  for (const pb::SnapshotFile& file : snapshot.files()) {
    pb::SnapshotFile* part_file = nullptr;
    for (const pb::SnapshotRange& range : file.ranges()) {
      if (part_row_count >= min_row_count && !range.continues_row_group()) {
        parts.push_back(empty_part);
        part_row_count = 0;
        part_file = nullptr;
      }
      if (part_file == nullptr) {
        part_file = parts.back().add_files();
        *part_file->mutable_file() = file.file();
        part_file->set_first_row(file.first_row());
      }
      *part_file->add_ranges() = range;
      part_row_count += range.row_count();
    }
  }
  return parts;
}

std::string DescribeRow(const pb::Snapshot& snapshot, uint64_t row) {
  const auto file =
      std::ranges::upper_bound(snapshot.files(), row, {}, &pb::SnapshotFile::first_row) - 1;
  return absl::StrCat(file->file().uri(), ", row ", row - file->first_row());
}

absl::Status MakeRepeatedIdError(const pb::Snapshot& snapshot, uint64_t id, uint64_t first_row,
                                 uint64_t second_row) {
  const auto [lower_row, upper_row] = std::minmax(first_row, second_row);
  return absl::InvalidArgumentError(absl::StrCat(
      "id ", id, " is repeated",
      snapshot.has_ids_file() ? absl::StrCat(" in ", snapshot.ids_file().uri()) : "", ": ",
      DescribeRow(snapshot, lower_row), " and ", DescribeRow(snapshot, upper_row)));
}

void AddRowsToDigest(const InputBatch& batch, pb::MultisetDigest& digest) {
  AddRowsToDigest(batch.ids, batch.stored_vectors, digest, batch.attribute_tuples);
}

absl::Status ReadSnapshot(const pb::Snapshot& snapshot, Metric metric, ObjectStore& store,
                          absl::FunctionRef<absl::Status(const InputBatch&)> consume) {
  if (snapshot.is_stored()) return ReadStoredSnapshot(snapshot, metric, store, consume);
  absl::Status status = ReadFiles(snapshot, metric, store, consume);
  // Afterward, so that it covers a change during the read and explains an error that it caused.
  RETURN_IF_ERROR(CheckSnapshotUnchanged(snapshot, store));
  return status;
}

}  // namespace flashvec
