#include "dataset/id_list.h"

#include <algorithm>
#include <optional>
#include <regex>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "dataset/csv_reader.h"
#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "dataset/id_value.h"
#include "dataset/parquet_table.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Ids = std::vector<uint64_t>;

absl::Status CheckIdCount(uint64_t id_count, const IdListOptions& options) {
  if (id_count <= options.max_id_count) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("the file exceeds the limit of ", options.max_id_count, " ids"));
}

// Whether the last word of `name` is "id" or "ids", as in "item_id" and "itemId" but not "is_paid",
// or the whole name is a synonym.
bool IsIdName(const std::string& name) {
  static const std::regex kIdName(R"((\w{1,64}[-_. ])?[iI][dD][sS]?|\w{0,64}[a-z]I[dD]s?)");
  static const std::regex kSynonym("(item|itemid|sku)s?", std::regex::icase);
  return std::regex_match(name, kIdName) || std::regex_match(name, kSynonym);
}

absl::StatusOr<size_t> SelectIdColumn(std::span<const ColumnDescription> columns,
                                      const IdListOptions& options) {
  // By default pandas adds its unnamed index, and a trailing delimiter also makes an unnamed
  // column.
  const auto is_unnamed = [](const std::string& name) {
    return name.empty() || name == kUnnamedPandasIndex;
  };
  std::vector<std::string> names;
  for (const ColumnDescription& column : columns) {
    if (!is_unnamed(column.name)) names.push_back(column.name);
  }
  std::string id_column = options.id_column;
  IndexColumns index_columns;
  const bool has_lone_id_column = names.size() == 1 && IsDefaultIdColumn(names[0]);
  if (id_column.empty()) {
    absl::StatusOr<IndexColumns> result = options.read_index_columns();
    // Ids can be denied before the first build, which leaves no other column to choose.
    if (has_lone_id_column && absl::IsNotFound(result.status())) result = IndexColumns();
    ASSIGN_OR_RETURN(index_columns, std::move(result));
    ASSIGN_OR_RETURN(id_column, InheritIdColumn(index_columns, names));
  }
  ASSIGN_OR_RETURN(const std::optional<size_t> index, FindIdColumn(columns, id_column));
  if (index) return *index;
  const auto is_candidate = [&](const ColumnDescription& column) {
    return column.can_hold_ids || !is_unnamed(column.name);
  };
  if (std::ranges::count_if(columns, is_candidate) != 1) {
    const bool has_unnamed_index =
        std::ranges::count(columns, kUnnamedPandasIndex, &ColumnDescription::name) > 0;
    return MakeColumnError(
        columns, absl::StrCat("no column is named 'id'",
                              has_unnamed_index ? ", and the unnamed index could hold the ids" : "",
                              ", so set --id-column"));
  }
  const auto column = std::ranges::find_if(columns, is_candidate);
  if (std::ranges::count(index_columns.attribute_names, column->name) > 0) {
    return MakeColumnError(columns, "the only column is an attribute, so set --id-column");
  }
  return column - columns.begin();
}

// A DataFrame without columns is written without rows, so only the metadata has its ids.
absl::StatusOr<Ids> ListRangeIndexIds(const PandasRangeIndex& index,
                                      std::span<const ColumnDescription> columns,
                                      const IdListOptions& options) {
  RETURN_IF_ERROR(CheckIdCount(index.CountValues(), options));
  Ids ids(index.CountValues());
  if (ids.empty()) return ids;
  RETURN_IF_ERROR(SelectIdColumn(columns, options).status());
  if (index.IsRowCounter() && options.id_column.empty()) {
    return MakeColumnError(columns, "the unnamed index may only count rows, so set --id-column");
  }
  for (size_t row = 0; row < ids.size(); ++row) ids[row] = index.GetValue(row);
  return ids;
}

absl::StatusOr<Ids> ReadParquetIds(const ByteSource& source, const IdListOptions& options) {
  ParquetTable table;
  RETURN_IF_ERROR(table.Open(source));
  if (const auto& index = table.range_index(); index && table.fields().empty()) {
    return ListRangeIndexIds(*index, table.DescribeColumns(), options);
  }
  RETURN_IF_ERROR(CheckIdCount(table.row_count(), options));
  Ids ids(table.row_count());
  if (ids.empty()) return ids;
  const std::vector<ColumnDescription> columns = table.DescribeColumns();
  ASSIGN_OR_RETURN(const size_t id_index, SelectIdColumn(columns, options));
  RETURN_IF_ERROR(table.SelectIdColumn(id_index));
  for (size_t row = 0; row < ids.size(); ++row) {
    ASSIGN_OR_RETURN(const absl::int128 value, table.ReadIdValue(row, IdSyntax::kAny));
    ids[row] = static_cast<uint64_t>(value);
  }
  return ids;
}

// A malformed first id, such as "12x", "[7]" or "B00123", must not pass for a header.
bool IsColumnName(std::string_view field) {
  const auto is_letter = [](char byte) {
    return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte);
  };
  const bool starts_with_fullwidth_digit = field.substr(0, 3) >= "０" && field.substr(0, 3) <= "９";
  return !starts_with_fullwidth_digit && std::ranges::any_of(field, is_letter) &&
         !absl::StrContains("0123456789+-.", field[0]) &&
         std::ranges::count_if(field, absl::ascii_isdigit) <= 1;
}

bool IsHeader(CsvRow fields, const IdListOptions& options) {
  if (options.has_no_header) return false;
  // pandas names a column by its index if it has no name.
  if (!options.id_column.empty() && std::ranges::count(fields, options.id_column) > 0) return true;
  const auto is_id = [](std::string_view field) { return ParseId(field).ok(); };
  return std::ranges::any_of(fields, IsColumnName) && std::ranges::none_of(fields, is_id);
}

// A failed export leaves an empty file or an error message, and a takedown must not then succeed.
absl::Status CheckEmptyList(std::span<const ColumnDescription> columns,
                            const IdListOptions& options) {
  if (columns.empty()) {
    return absl::InvalidArgumentError(
        "the file is empty; a list without ids needs the header 'id'");
  }
  const std::string& name = columns[0].name;
  if (columns.size() > 1 || name == options.id_column ||
      (IsIdName(name) && !absl::StrContains(name, ' '))) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the file has no ids, only the line '", absl::CHexEscape(name.substr(0, 64)),
                   "'; a list without ids needs the header 'id', or that of --id-column"));
}

// pandas writes the header "0" for a Series or column without a name. If the file repeats that id,
// both readings agree.
absl::Status CheckFirstIdIsNotHeader(const Ids& ids) {
  if (ids[0] != 0 || std::ranges::count(ids, 0) > 1) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "the first row '0' may be an id, or the header that pandas gives a column without a name; "
      "pass --id-column 0 if it is the header, and --no-header if it is an id");
}

absl::StatusOr<Ids> ReadTextIds(const ByteSource& source, const IdListOptions& options) {
  Ids ids;
  std::vector<ColumnDescription> columns;
  size_t id_index = 0;
  RETURN_IF_ERROR(ReadCsvRows(source, [&](CsvRow fields) -> absl::Status {
    if (ids.empty() && columns.empty() && IsHeader(fields, options)) {
      for (const std::string_view name : fields) {
        columns.push_back(
            {.name = name.empty() && columns.empty() ? kUnnamedPandasIndex : std::string(name),
             .can_hold_ids = !name.empty() || columns.empty()});
      }
      ASSIGN_OR_RETURN(id_index, SelectIdColumn(columns, options));
      return absl::OkStatus();
    }
    if (columns.empty() && fields.size() > 1) {
      return absl::InvalidArgumentError(absl::StrCat(
          fields.size(), " fields and no header; write one id per line, or name a column 'id'"));
    }
    // pandas names the first column "0" in a file without a header.
    if (columns.empty() && !options.id_column.empty() && options.id_column != "0") {
      return absl::InvalidArgumentError(
          absl::StrCat("no header names the column '", options.id_column,
                       "' of --id-column; omit the option if every line is an id"));
    }
    ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(fields[id_index]));
    return CheckIdCount(ids.size(), options);
  }));
  if (ids.empty()) RETURN_IF_ERROR(CheckEmptyList(columns, options));
  if (columns.empty() && !options.has_no_header) RETURN_IF_ERROR(CheckFirstIdIsNotHeader(ids));
  return ids;
}

absl::StatusOr<Ids> ReadTableIds(const InputFile& file, const IdListOptions& options) {
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(file));
  const absl::StatusOr<FileFormat> format = DetectFileFormat(file.path, source);
  if (!format.ok() || (source.size() == 0 && !HasExtension(file.path))) {
    return ReadTextIds(source, options);
  }
  if (*format == FileFormat::kParquet) return ReadParquetIds(source, options);
  return absl::InvalidArgumentError("an id list must be text, CSV, Parquet, .u64bin or .npy");
}

}  // namespace

absl::StatusOr<Ids> ReadIdList(const InputFile& file, const IdListOptions& options) {
  const absl::StatusOr<FileFormat> format = GetFileFormat(file.path);
  if (format.ok() && (*format == FileFormat::kU64bin || *format == FileFormat::kNpy)) {
    ASSIGN_OR_RETURN(const uint64_t id_count, CountIds(file));
    RETURN_IF_ERROR(AddContext(CheckIdCount(id_count, options), file.path));
    return ReadIds(file, 0, id_count);
  }
  absl::StatusOr<Ids> ids = ReadTableIds(file, options);
  if (!ids.ok()) return AddContext(ids.status(), file.path);
  return ids;
}

}  // namespace flashvec
