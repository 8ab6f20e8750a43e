#include "dataset/write_input.h"

#include <algorithm>
#include <bit>
#include <filesystem>
#include <map>
#include <numeric>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "dataset/input_listing.h"
#include "dataset/pandas_index.h"
#include "dataset/partition_directories.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/key_conversion.h"
#include "rpc/write_limits.h"
#include "util/hash.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Names = std::vector<std::string>;

// Returns the columns of the index that no option replaces.
Names ListInheritedColumns(const WriteInputOptions& options) {
  Names names;
  if (options.embedding_column.empty() && options.dimension != 0) {
    names.push_back(options.index_columns.embedding_column);
  }
  if (options.id_column.empty() && !options.ids_file && !options.first_row_id) {
    names.push_back(options.index_columns.id_column);
  }
  return names;
}

// A file that lacks a column of the index would supply another key, or another model's vectors.
absl::Status CheckSameColumns(const InputFile& first_file, const VectorReaderOptions& first_options,
                              const InputFile& file, const VectorReaderOptions& options) {
  for (const auto& [option, member] :
       {std::pair("--id-column", &VectorReaderOptions::id_column),
        std::pair("--embedding-column", &VectorReaderOptions::embedding_column)}) {
    if (first_options.*member == options.*member) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "only one of %s and %s has the index's column '%s'; pass %s, or write them separately",
        first_file.path, file.path, std::max(first_options.*member, options.*member), option));
  }
  return absl::OkStatus();
}

absl::StatusOr<VectorReaderOptions> CreateReaderOptions(const WriteInputOptions& options,
                                                        const InputFile& file,
                                                        const Names& column_names) {
  VectorReaderOptions result{.embedding_column = options.embedding_column,
                             .id_column = options.id_column,
                             .ignores_ids = options.ids_file || options.first_row_id,
                             .ignores_vectors = options.dimension == 0};
  if (result.embedding_column.empty() && !result.ignores_vectors) {
    absl::StatusOr<std::string> column =
        InheritEmbeddingColumn(options.index_columns, column_names);
    RETURN_IF_ERROR(AddContext(column.status(), file.path));
    result.embedding_column = *std::move(column);
  }
  if (result.id_column.empty() && !result.ignores_ids) {
    absl::StatusOr<std::string> id_column = InheritIdColumn(options.index_columns, column_names);
    RETURN_IF_ERROR(AddContext(id_column.status(), file.path));
    result.id_column = *std::move(id_column);
  }
  for (const auto& [name, type_name] : options.attributes) {
    result.attribute_types[name] = ParseTypeName(type_name);
    if (type_name == "string") result.string_partition_columns.push_back(name);
    if (type_name == "integer") result.integer_partition_columns.push_back(name);
  }
  return result;
}

// Returns the name in each directory "name=value" of `path`.
Names ListPartitionColumns(const std::filesystem::path& path) {
  Names names;
  for (const std::string directory : path.parent_path()) {
    if (IsPartitionDirectory(directory)) names.push_back(directory.substr(0, directory.find('=')));
  }
  return names;
}

// Bit i of a mask stands for `WriteInputOptions::attributes[i]`.
struct FileColumns {
  // The attributes that any row has.
  uint32_t attribute_mask = 0;
  // Each other column or partition directory, with the attributes that occur in the same rows.
  std::map<std::string, uint32_t> masks_by_unknown_column;
};

uint32_t GetAttributeMask(const WriteInputOptions& options, std::span<const std::string> names) {
  uint32_t mask = 0;
  for (size_t i = 0; i < options.attributes.size(); ++i) {
    if (absl::c_contains(names, options.attributes[i].name)) mask |= 1U << i;
  }
  return mask;
}

// `column_names` are a result of ReadColumnNames for the file of `reader`, which is at `path`.
absl::StatusOr<FileColumns> ReadFileColumns(const WriteInputOptions& options,
                                            const std::string& path, const Names& column_names,
                                            VectorReader& reader) {
  // The id column may be an attribute too, which an update cannot change.
  const uint32_t id_mask = options.dimension == 0 && !options.attribute_columns
                               ? 0
                               : GetAttributeMask(options, column_names) &
                                     ~GetAttributeMask(options, reader.schema().other_columns);
  FileColumns columns;
  RETURN_IF_ERROR(reader.VisitOtherColumns([&](std::span<const std::string> names) {
    const uint32_t mask = id_mask | GetAttributeMask(options, names);
    columns.attribute_mask |= mask;
    for (const std::string& name : names) columns.masks_by_unknown_column[name] |= mask;
  }));
  for (const std::string& name : ListPartitionColumns(path)) {
    const auto is_respelled = [&](const auto& attribute) {
      return absl::EqualsIgnoreCase(attribute.name, name);
    };
    if (CheckPartitionIsBelowInput(path, name, options.input_paths).ok() ||
        std::ranges::any_of(options.attributes, is_respelled)) {
      columns.masks_by_unknown_column[name] |= columns.attribute_mask;
    }
  }
  std::erase_if(columns.masks_by_unknown_column, [&](const auto& entry) {
    const std::string& name = entry.first;
    return name == kUnnamedPandasIndex ||
           (options.index_columns.may_have_unused_id_column && IsDefaultIdColumn(name)) ||
           std::ranges::count(options.attributes, name, &WriteInputOptions::Attribute::name) > 0;
  });
  return columns;
}

// Returns the attributes to read from the file at `path`, in the order of `options.attributes`.
absl::StatusOr<Names> SelectAttributes(const WriteInputOptions& options, const std::string& path,
                                       const FileColumns& columns) {
  Names names;
  uint32_t partition_mask = 0;
  for (size_t i = 0; i < options.attributes.size(); ++i) {
    const std::string& name = options.attributes[i].name;
    if ((columns.attribute_mask >> i & 1) == 0) {
      if (!FindPartitionKey(path, name)) {
        if (!options.attribute_columns) continue;
        return absl::InvalidArgumentError(absl::StrCat(path, ": no column is named '", name, "'"));
      }
      if (!options.attribute_columns) {
        RETURN_IF_ERROR(CheckPartitionIsBelowInput(path, name, options.input_paths));
      }
      partition_mask |= 1U << i;
    }
    names.push_back(name);
  }
  if (options.attribute_columns) return names;
  for (const auto& [column, mask] : columns.masks_by_unknown_column) {
    // A column that occurs beside every attribute is no other spelling of one.
    if (options.dimension != 0 &&
        std::cmp_equal(std::popcount(mask | partition_mask), options.attributes.size())) {
      continue;
    }
    const auto append_name = [](std::string* text, const auto& attribute) {
      *text += attribute.name;
    };
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s: column '%s' is none of the index's attributes [%s]; rename it, or select the columns "
        "to write with --attribute-columns",
        path, column, absl::StrJoin(options.attributes, ", ", append_name)));
  }
  return names;
}

absl::Status KeepAttributes(const Names& names, WriteInputOptions& options) {
  for (const std::string& name : names) {
    if (std::ranges::count(options.attributes, name, &WriteInputOptions::Attribute::name) == 0) {
      return absl::InvalidArgumentError(absl::StrFormat("the index has no attribute '%s'", name));
    }
  }
  std::erase_if(options.attributes,
                [&](const auto& attribute) { return !absl::c_contains(names, attribute.name); });
  return absl::OkStatus();
}

uint64_t HashRows(const VectorBatch& rows) {
  const size_t value_count = rows.vectors.row_count() * rows.vectors.dimension();
  uint64_t hash =
      HashBytes({reinterpret_cast<const char*>(rows.vectors.data()), value_count * sizeof(float)});
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    hash = HashBytes(rows.attribute_tuples[row], CombineHashes(hash, rows.ids[row]));
  }
  return hash;
}

bool HasOtherSize(const InputFile& file, uint64_t expected_size) {
  const absl::StatusOr<ByteSource> source = ByteSource::Open(file);
  return source.ok() && source->size() != expected_size;
}

}  // namespace

absl::StatusOr<WriteInput> WriteInput::Open(WriteInputOptions options) {
  if (options.attribute_columns) {
    RETURN_IF_ERROR(KeepAttributes(*options.attribute_columns, options));
  }
  WriteInput input(std::move(options));
  for (const InputFile& file : input.options_.files) RETURN_IF_ERROR(input.AddFile(file));
  if (input.files_.empty()) input.options_.dimension = 0;
  for (const auto& attribute : input.options_.attributes) {
    RETURN_IF_ERROR(input.IgnoreContradictedDirectories(attribute.name));
  }

  Names used_names;
  for (const File& file : input.files_) {
    const Names& names = file.reader_options.attribute_columns;
    const File& first_file = input.files_[0];
    RETURN_IF_ERROR(CheckSameColumns(first_file.input, first_file.reader_options, file.input,
                                     file.reader_options));
    RETURN_IF_ERROR(CheckSameKindOfEmbedding(file.input.path, file.embedding_column,
                                             first_file.embedding_column));
    const bool has_other_models = input.options_.index_columns.has_other_models;
    if (has_other_models && file.embedding_column != first_file.embedding_column) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s and %s have their vectors in different columns, which may be those of two models; "
          "upsert them separately",
          first_file.input.path, file.input.path));
    }
    if (file.reader_options.embedding_column.empty()) {
      RETURN_IF_ERROR(AddContext(
          CheckInferredEmbeddingColumn(input.options_.index_columns, file.embedding_column),
          file.input.path));
    }
    // The rows of the file that lacks an attribute would set it to null, in every model tag.
    const bool is_update = input.options_.dimension == 0;
    if ((is_update || has_other_models) && names != first_file.reader_options.attribute_columns) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s and %s have different attributes; %s them separately",
                          first_file.input.path, file.input.path, is_update ? "update" : "upsert"));
    }
    used_names.insert(used_names.end(), names.begin(), names.end());
  }
  RETURN_IF_ERROR(KeepAttributes(used_names, input.options_));
  for (const auto& attribute : input.options_.attributes) {
    input.attribute_names_.push_back(attribute.name);
  }

  if (const std::optional<InputFile>& ids_file = input.options_.ids_file) {
    ASSIGN_OR_RETURN(const uint64_t id_count, CountIds(*ids_file));
    if (id_count != input.row_count_) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s has %d ids, but the input has %d rows", ids_file->path, id_count, input.row_count_));
    }
  }
  return input;
}

absl::Status WriteInput::AddFile(const InputFile& input) {
  File file{.input = input, .first_row = row_count_};
  ASSIGN_OR_RETURN(const Names column_names,
                   ReadColumnNames(input, ListInheritedColumns(options_)));
  ASSIGN_OR_RETURN(file.reader_options, CreateReaderOptions(options_, input, column_names));
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(input));
  file.reader_options.expected_file_bytes = source.size();
  ASSIGN_OR_RETURN(auto reader, VectorReader::Open(input, file.reader_options));
  const VectorSchema schema = reader->schema();
  file.embedding_column = schema.embedding_column;
  for (const std::string& name : ListInheritedColumns(options_)) {
    if (absl::c_contains(schema.other_columns, name) && !absl::c_contains(column_names, name)) {
      return absl::UnavailableError(input.path + " has changed");
    }
  }
  constexpr uint64_t kRangeRowCount = 4096;
  ASSIGN_OR_RETURN(file.ranges, reader->SplitRows(kRangeRowCount));
  if (file.ranges.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const FileColumns columns,
                   ReadFileColumns(options_, input.path, column_names, *reader));
  ASSIGN_OR_RETURN(file.reader_options.attribute_columns,
                   SelectAttributes(options_, input.path, columns));
  // The ranges state which of those attributes the file stores.
  ASSIGN_OR_RETURN(reader, VectorReader::Open(input, file.reader_options));
  ASSIGN_OR_RETURN(file.ranges, reader->SplitRows(kRangeRowCount));
  if (file.ranges.empty()) return absl::UnavailableError(input.path + " has changed");
  if (options_.dimension == kAnyDimension) options_.dimension = schema.dimension;
  if (schema.dimension != options_.dimension) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s has dimension %d, but the index has dimension %d", input.path,
                        schema.dimension, options_.dimension));
  }
  // Row indices would replace the first rows of the index.
  if (!schema.has_ids && !file.reader_options.ignores_ids) {
    return absl::InvalidArgumentError(
        input.path + " has no column 'id'; pass --id-column, --ids or --row-index-ids");
  }
  row_count_ += file.ranges.back().first_row + file.ranges.back().row_count;
  files_.push_back(std::move(file));
  return absl::OkStatus();
}

absl::Status WriteInput::IgnoreContradictedDirectories(const std::string& name) {
  if (files_.empty()) return absl::OkStatus();
  const auto find_column = [&](const File& file) -> size_t {
    const Names& columns = file.reader_options.attribute_columns;
    return std::ranges::find(columns, name) - columns.begin();
  };
  std::vector<PartitionedFile> files;
  for (const File& file : files_) {
    const uint64_t mask = file.ranges[0].stored_attribute_mask;
    files.push_back({file.input.path, (mask >> find_column(file) & 1) != 0});
  }
  const auto compare_files = [&](std::span<const size_t> indices,
                                 DirectoryComparison& comparison) -> absl::Status {
    for (const size_t index : indices) {
      if (comparison.has_same_value()) break;
      const File& file = files_[index];
      ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(file.input, file.reader_options));
      for (const RowRange& range : file.ranges) {
        RETURN_IF_ERROR(comparison.CompareRows(*reader, range, find_column(file)));
      }
    }
    return absl::OkStatus();
  };
  ASSIGN_OR_RETURN(
      const std::vector<size_t> indices,
      ListFilesInContradictedDirectories(files, name, files_[0].reader_options, compare_files));
  for (const size_t index : indices) {
    File& file = files_[index];
    // The bits of the later columns move down by one.
    const uint32_t earlier_bits = (1U << find_column(file)) - 1;
    for (RowRange& range : file.ranges) {
      uint32_t& mask = range.stored_attribute_mask;
      mask = (mask & earlier_bits) | (mask >> 1 & ~earlier_bits);
    }
    std::erase(file.reader_options.attribute_columns, name);
  }
  return absl::OkStatus();
}

absl::StatusOr<VectorBatch> WriteInput::ReadRows(size_t max_row_count) {
  VectorBatch rows{Matrix(0, options_.dimension)};
  rows.vectors.ReserveRows(std::min<uint64_t>({max_row_count, row_count_, kMaxWriteRowCount}));
  // The names of the index, the model tag, the request and the attributes.
  constexpr size_t kMaxHeaderBytes = size_t{16} << 10;
  size_t request_bytes = kMaxHeaderBytes;
  while (rows.ids.size() < max_row_count) {
    if (range_offset_ == range_rows_.ids.size()) {
      if (file_index_ == files_.size()) break;
      RETURN_IF_ERROR(LoadNextRange());
    }
    const size_t max_count =
        std::min(max_row_count - rows.ids.size(), range_rows_.ids.size() - range_offset_);
    size_t count = 0;
    for (; count < max_count; ++count) {
      const size_t row_bytes =
          CountRequestBytes(range_rows_.attribute_tuples[range_offset_ + count]);
      if (request_bytes + row_bytes > kMaxWriteRequestBytes) break;
      request_bytes += row_bytes;
    }
    if (count == 0) break;
    const auto ids = std::span(range_rows_.ids).subspan(range_offset_, count);
    rows.ids.insert(rows.ids.end(), ids.begin(), ids.end());
    rows.id_range.AddIds(ids, /*are_signed=*/range_rows_.id_range.min_id < 0);
    rows.vectors.AppendRows(range_rows_.vectors.view().SliceRows(range_offset_, count));
    std::ranges::move(std::span(range_rows_.attribute_tuples).subspan(range_offset_, count),
                      std::back_inserter(rows.attribute_tuples));
    range_offset_ += count;
  }
  return rows;
}

size_t WriteInput::CountRequestBytes(std::string_view tuple) const {
  size_t byte_count = sizeof(uint64_t) + options_.dimension * sizeof(float);
  while (!tuple.empty()) {
    const std::string_view key = ConsumeKey(tuple);
    // `is_null`, and the size of a list or the placeholder of a null.
    byte_count += sizeof(bool) + (IsListKey(key) ? sizeof(uint32_t) : 0) +
                  (key.empty() ? sizeof(int64_t) : 0);
    VisitScalarKeys(key, [&](std::string_view scalar) {
      const bool is_string = GetKeyType(scalar) == KeyType::kString;
      byte_count += scalar.size() - 1 + (is_string ? sizeof(uint32_t) : 0);
    });
  }
  return byte_count;
}

void WriteInput::SeekToStart() {
  file_index_ = range_index_ = range_offset_ = 0;
  reader_ = nullptr;
  range_rows_ = {};
}

std::string WriteInput::DescribeRow(uint64_t row) const {
  const auto file = std::ranges::upper_bound(files_, row, {}, &File::first_row) - 1;
  return absl::StrFormat("%s: row %d", file->input.path, row - file->first_row);
}

absl::StatusOr<VectorBatch> WriteInput::ReadNextRange() {
  const File& file = files_[file_index_];
  if (reader_ == nullptr) {
    ASSIGN_OR_RETURN(reader_, VectorReader::Open(file.input, file.reader_options));
  }
  const RowRange& range = file.ranges[range_index_];
  const uint64_t first_row = file.first_row + range.first_row;
  ASSIGN_OR_RETURN(VectorBatch rows, reader_->ReadRows(range));
  if (options_.ids_file) {
    ASSIGN_OR_RETURN(rows.ids,
                     ReadIds(*options_.ids_file, first_row, range.row_count, &rows.id_range));
  } else if (options_.first_row_id) {
    rows.ids.resize(range.row_count);
    std::iota(rows.ids.begin(), rows.ids.end(), *options_.first_row_id + first_row);
  }
  RETURN_IF_ERROR(AddContext(rows.id_range.CheckFitsOneType(), file.input.path));

  rows.attribute_tuples.resize(range.row_count);
  std::vector<float> vector(options_.dimension);
  for (size_t row = 0; row < range.row_count; ++row) {
    std::ranges::copy(rows.vectors.row(row), vector.begin());
    absl::StatusOr<std::string> tuple = ExpandTuple(file, rows.attribute_tuples[row]);
    absl::Status status = tuple.status();
    if (!vector.empty()) status.Update(CanonicalizeVector(options_.metric, vector));
    if (!status.ok()) return AddContext(status, DescribeRow(first_row + row));
    rows.attribute_tuples[row] = *std::move(tuple);
  }
  return rows;
}

absl::Status WriteInput::LoadNextRange() {
  File& file = files_[file_index_];
  absl::StatusOr<VectorBatch> rows = ReadNextRange();
  if (range_index_ == file.range_hashes.size()) {
    RETURN_IF_ERROR(rows.status());
    file.range_hashes.push_back(HashRows(*rows));
  } else if (absl::IsUnavailable(rows.status()) &&
             !HasOtherSize(file.input, *file.reader_options.expected_file_bytes)) {
    return rows.status();
  } else if (!rows.ok() || HashRows(*rows) != file.range_hashes[range_index_]) {
    return absl::AbortedError(
        absl::StrCat(file.input.path, options_.ids_file ? " or " + options_.ids_file->path : "",
                     " has changed since the command checked it"));
  }
  range_rows_ = *std::move(rows);
  range_offset_ = 0;
  if (++range_index_ == file.ranges.size()) {
    ++file_index_;
    range_index_ = 0;
    reader_ = nullptr;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> WriteInput::ExpandTuple(const File& file,
                                                    std::string_view tuple) const {
  std::string result;
  std::span<const std::string> columns = file.reader_options.attribute_columns;
  for (const auto& [name, type_name] : options_.attributes) {
    std::string_view key;
    if (!columns.empty() && columns[0] == name) {
      key = ConsumeKey(tuple);
      columns = columns.subspan(1);
    }
    if (ParseTypeName(type_name) != KeyType::kNull && !HasType(key, ParseTypeName(type_name))) {
      // The reader has converted every value that it can.
      return AddContext(ConvertKey(key, ParseTypeName(type_name)).status(),
                        absl::StrCat("attribute '", name, "'"));
    }
    RETURN_IF_ERROR(AppendKey(key, result));
  }
  return result;
}

}  // namespace flashvec
