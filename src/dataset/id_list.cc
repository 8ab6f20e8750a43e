#include "dataset/id_list.h"

#include <algorithm>
#include <optional>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "dataset/csv_reader.h"
#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "dataset/parquet_table.h"
#include "dataset/scalar_type.h"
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

absl::StatusOr<size_t> SelectIdColumn(std::span<const ColumnDescription> columns,
                                      const IdListOptions& options) {
  ASSIGN_OR_RETURN(const std::optional<size_t> index, FindIdColumn(columns, options.id_column));
  if (index) return *index;
  if (columns.size() == 1) return 0;
  // By default pandas adds its unnamed index: first in CSV, and last in Parquet.
  for (size_t i = 0; columns.size() == 2 && i < 2; ++i) {
    const ColumnDescription& other = columns[1 - i];
    if (!other.name.empty() && other.name != kUnnamedPandasIndex) continue;
    if (!other.can_hold_ids || absl::EndsWithIgnoreCase(columns[i].name, "id")) return i;
  }
  return MakeColumnError(columns, "no column is named 'id', so set --id-column");
}

absl::StatusOr<Ids> ReadParquetIds(const ByteSource& source, const IdListOptions& options) {
  ParquetTable table;
  RETURN_IF_ERROR(table.Open(source));
  RETURN_IF_ERROR(CheckIdCount(table.row_count(), options));
  Ids ids(table.row_count());
  if (ids.empty()) return ids;
  ASSIGN_OR_RETURN(const size_t id_index, SelectIdColumn(table.DescribeColumns(), options));
  RETURN_IF_ERROR(table.SelectIdColumn(id_index));
  for (size_t row = 0; row < ids.size(); ++row) {
    ASSIGN_OR_RETURN(ids[row], table.ReadId(row));
  }
  return ids;
}

// A malformed first id, such as "12x" or "B00123", must not pass for a header.
bool IsColumnName(std::string_view field) {
  return !field.empty() && !absl::StrContains("0123456789+-.", field[0]) &&
         std::ranges::count_if(field, absl::ascii_isdigit) <= 1;
}

absl::StatusOr<Ids> ReadTextIds(const ByteSource& source, const IdListOptions& options) {
  Ids ids;
  std::optional<size_t> id_index;
  RETURN_IF_ERROR(ReadCsvRows(source, [&](CsvRow fields) -> absl::Status {
    if (!id_index) {
      const auto is_id = [](std::string_view field) { return ParseId(field).ok(); };
      if (std::ranges::any_of(fields, IsColumnName) && std::ranges::none_of(fields, is_id)) {
        std::vector<ColumnDescription> columns;
        for (const std::string_view name : fields) {
          columns.push_back({.name = std::string(name), .can_hold_ids = true});
        }
        ASSIGN_OR_RETURN(id_index, SelectIdColumn(columns, options));
        return absl::OkStatus();
      }
      if (fields.size() > 1) {
        return absl::InvalidArgumentError(absl::StrCat(
            fields.size(), " fields and no header; write one id per line, or name a column 'id'"));
      }
      id_index = 0;
    }
    ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(fields[*id_index]));
    return CheckIdCount(ids.size(), options);
  }));
  if (id_index) return ids;
  // A failed export leaves such a file, and a takedown must not then succeed.
  return absl::InvalidArgumentError("the file is empty; a list without ids needs the header 'id'");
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
