#include "dataset/format_reader.h"

#include <absl/log/check.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "index/types.h"

namespace flashvec {
namespace {

template <typename Predicate>
std::vector<size_t> FindColumns(std::span<const ColumnDescription> columns, Predicate matches) {
  std::vector<size_t> indices;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (matches(columns[i])) indices.push_back(i);
  }
  return indices;
}

absl::Status MakeColumnError(std::span<const ColumnDescription> columns, std::string_view problem) {
  const auto append_name = [](std::string* output, const ColumnDescription& column) {
    absl::StrAppend(output, "'", column.name, "'");
  };
  return absl::InvalidArgumentError(
      absl::StrCat(problem, "; the columns are ", absl::StrJoin(columns, ", ", append_name)));
}

}  // namespace

absl::Status ValidateDimension(uint64_t dimension) {
  if (dimension >= 1 && dimension <= kMaxDimension) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the dimension is %d; expected 1 to %d", dimension, kMaxDimension));
}

absl::Status ValidateRowRange(const RowRange& range, uint64_t file_row_count) {
  if (range.first_row <= file_row_count && range.row_count <= file_row_count - range.first_row) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("cannot read %d rows from row %d: the file has %d rows", range.row_count,
                      range.first_row, file_row_count));
}

absl::Status MakeRowError(uint64_t row, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrCat("row ", row, ": ", problem));
}

absl::Status MakeRowDimensionError(uint64_t row, uint64_t actual, size_t expected) {
  return MakeRowError(
      row, absl::StrFormat("the dimension is %d, but that of row 0 is %d", actual, expected));
}

void AppendEvenRanges(const RowRange& rows, uint64_t max_row_count, std::vector<RowRange>& ranges) {
  CHECK_GE(max_row_count, 1U);
  if (rows.row_count == 0) return;
  const uint64_t range_count = (rows.row_count - 1) / max_row_count + 1;
  uint64_t first_row = rows.first_row;
  for (uint64_t i = 0; i < range_count; ++i) {
    const uint64_t row_count =
        rows.row_count / range_count + (i < rows.row_count % range_count ? 1 : 0);
    ranges.push_back({first_row, row_count});
    first_row += row_count;
  }
}

absl::StatusOr<ColumnSelection> SelectColumns(std::span<const ColumnDescription> columns,
                                              const VectorReaderOptions& options) {
  const std::string& embedding_name = options.embedding_column;
  const std::vector<size_t> embeddings = FindColumns(columns, [&](const ColumnDescription& column) {
    return column.is_number_list && (embedding_name.empty() || column.name == embedding_name);
  });
  if (embeddings.size() > 1) {
    return MakeColumnError(columns,
                           "several columns hold lists of numbers, so set --embedding-column");
  }
  if (embeddings.empty()) {
    const std::string name = embedding_name.empty() ? "" : " named '" + embedding_name + "'";
    return MakeColumnError(columns, absl::StrCat("no column", name, " holds lists of numbers"));
  }

  const std::vector<size_t> ids = FindColumns(columns, [&](const ColumnDescription& column) {
    return options.id_column.empty() ? absl::EqualsIgnoreCase(column.name, "id")
                                     : column.name == options.id_column;
  });
  if (ids.size() > 1) {
    return MakeColumnError(columns, "several columns could hold the ids, so set --id-column");
  }
  if (!ids.empty()) return ColumnSelection{embeddings[0], ids[0]};
  if (options.id_column.empty()) return ColumnSelection{embeddings[0], std::nullopt};
  return MakeColumnError(columns, absl::StrCat("no column is named '", options.id_column, "'"));
}

}  // namespace flashvec
