#include "dataset/write_input.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "dataset/pandas_index.h"
#include "index/attributes/attribute_tuple.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Names = std::vector<std::string>;

VectorReaderOptions CreateReaderOptions(const WriteInputOptions& options) {
  VectorReaderOptions result{.embedding_column = options.embedding_column,
                             .id_column = options.id_column,
                             .ignores_ids = options.ids_file || options.first_row_id,
                             .ignores_vectors = options.dimension == 0};
  for (const auto& [name, type_name] : options.attributes) {
    result.attribute_types[name] = ParseTypeName(type_name);
    if (type_name == "string") result.string_partition_columns.push_back(name);
    if (type_name == "integer") result.integer_partition_columns.push_back(name);
  }
  return result;
}

// Returns the attributes to read from one file, in the order of `options.attributes`.
absl::StatusOr<Names> SelectAttributes(const WriteInputOptions& options, const std::string& path,
                                       FileFormat format, const VectorSchema& schema) {
  const bool has_vectors = options.dimension != 0;
  // The first row of JSON Lines need not have the fields of the others.
  const bool reads_all =
      options.attribute_columns || (has_vectors && format == FileFormat::kJsonLines);
  Names names;
  Names unknown_columns = schema.other_columns;
  std::erase(unknown_columns, kUnnamedPandasIndex);
  for (const auto& [name, type_name] : options.attributes) {
    if (std::erase(unknown_columns, name) > 0 || reads_all || FindPartitionKey(path, name)) {
      names.push_back(name);
    }
  }
  const bool is_complete = has_vectors && names.size() == options.attributes.size();
  if (reads_all || is_complete || unknown_columns.empty()) return names;
  const auto append_name = [](std::string* text, const auto& attribute) {
    *text += attribute.name;
  };
  return absl::InvalidArgumentError(absl::StrFormat(
      "column '%s' is none of the index's attributes [%s]; rename it, or select the columns to "
      "write with --attribute-columns",
      unknown_columns[0], absl::StrJoin(options.attributes, ", ", append_name)));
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

}  // namespace

absl::StatusOr<WriteInput> WriteInput::Open(WriteInputOptions options) {
  if (options.attribute_columns) {
    RETURN_IF_ERROR(KeepAttributes(*options.attribute_columns, options));
  }
  WriteInput input(std::move(options));
  for (const InputFile& file : input.options_.files) RETURN_IF_ERROR(input.AddFile(file));

  Names used_names;
  for (const File& file : input.files_) {
    const Names& names = file.reader_options.attribute_columns;
    const File& first_file = input.files_[0];
    // An update would set the attribute to null in the rows of the file that lacks it.
    if (input.options_.dimension == 0 && names != first_file.reader_options.attribute_columns) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s and %s have different attributes; update them separately",
                          first_file.input.path, file.input.path));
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
  File file{input, CreateReaderOptions(options_), row_count_};
  ASSIGN_OR_RETURN(auto reader, VectorReader::Open(input, file.reader_options));
  const VectorSchema schema = reader->schema();
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(input));
  ASSIGN_OR_RETURN(const FileFormat format, DetectFileFormat(input.path, source));
  absl::StatusOr<Names> names = SelectAttributes(options_, input.path, format, schema);
  RETURN_IF_ERROR(AddContext(names.status(), input.path));
  file.reader_options.attribute_columns = *std::move(names);
  file.reader_options.expected_file_bytes = source.size();
  ASSIGN_OR_RETURN(reader, VectorReader::Open(input, file.reader_options));
  constexpr uint64_t kRangeRowCount = 4096;
  ASSIGN_OR_RETURN(file.ranges, reader->SplitRows(kRangeRowCount));
  if (file.ranges.empty()) return absl::OkStatus();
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

absl::StatusOr<VectorBatch> WriteInput::ReadRows(size_t max_row_count) {
  VectorBatch rows{Matrix(0, options_.dimension)};
  rows.vectors.ReserveRows(std::min<uint64_t>(max_row_count, row_count_));
  while (rows.ids.size() < max_row_count) {
    if (range_offset_ == range_rows_.ids.size()) {
      if (file_index_ == files_.size()) break;
      RETURN_IF_ERROR(LoadNextRange());
    }
    const size_t count =
        std::min(max_row_count - rows.ids.size(), range_rows_.ids.size() - range_offset_);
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

size_t WriteInput::CountMaxValuesPerRow() const {
  size_t count = 0;
  for (const auto& [name, type_name] : options_.attributes) {
    count += IsListType(ParseTypeName(type_name)) ? kMaxAttributeListSize : 1;
  }
  return count;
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

absl::Status WriteInput::LoadNextRange() {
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

  range_rows_ = std::move(rows);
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
    if (!HasType(key, ParseTypeName(type_name))) {
      return absl::InvalidArgumentError(
          absl::StrFormat("attribute '%s' has type %s, but in the index it has type %s", name,
                          GetKeyTypeName(key), type_name));
    }
    RETURN_IF_ERROR(AppendKey(key, result));
  }
  return result;
}

}  // namespace flashvec
