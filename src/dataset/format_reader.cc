#include "dataset/format_reader.h"

#include <algorithm>
#include <regex>

#include <absl/log/check.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arrow/util/uri.h>

#include "dataset/index_columns.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/key_conversion.h"
#include "index/types.h"
#include "util/status_macros.h"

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

bool IsAttributeColumn(const std::string& name, const VectorReaderOptions& options) {
  return options.attribute_types.contains(name) ||
         std::ranges::count(options.attribute_columns, name) > 0;
}

// 2 for a name such as "embedding", 1 for one such as "title_embedding", and otherwise 0.
int RankEmbeddingName(std::string_view column_name) {
  static const std::regex kSuffix(R"((_(v?\d+|json|str|string|bytes|blob|b64|base64))+$)",
                                  std::regex::icase);
  const std::string stem = std::regex_replace(std::string(column_name), kSuffix, "");
  std::string_view name = stem;
  if (absl::EndsWithIgnoreCase(name, "s")) name.remove_suffix(1);
  for (const std::string_view word : {"embedding", "embed", "emb", "vector", "vec"}) {
    if (absl::EndsWithIgnoreCase(name, word)) {
      return name.size() == word.size() && stem == column_name ? 2 : 1;
    }
  }
  return 0;
}

absl::StatusOr<size_t> FindEmbeddingColumn(std::span<const ColumnDescription> columns,
                                           const VectorReaderOptions& options) {
  const bool has_preferred_column =
      std::ranges::any_of(columns, [&](const ColumnDescription& column) {
        return column.is_number_list && column.name == options.preferred_embedding_column;
      });
  const std::string& embedding_name = has_preferred_column && options.embedding_column.empty()
                                          ? options.preferred_embedding_column
                                          : options.embedding_column;
  const std::vector<size_t> embeddings = FindColumns(columns, [&](const ColumnDescription& column) {
    return column.is_number_list &&
           (embedding_name.empty() ? !IsAttributeColumn(column.name, options)
                                   : column.name == embedding_name);
  });
  if (embeddings.size() > 1) {
    return MakeColumnError(columns,
                           absl::StrCat("several columns hold lists of numbers, so ",
                                        options.preferred_embedding_column.empty()
                                            ? "set --embedding-column"
                                            : "pass --queries with only that of the queries"));
  }
  if (embeddings.empty()) {
    const std::string name = embedding_name.empty() ? "" : " named '" + embedding_name + "'";
    return MakeColumnError(columns, absl::StrCat("no column", name, " holds lists of numbers"));
  }
  return embeddings[0];
}

}  // namespace

absl::Status MakeColumnError(std::span<const ColumnDescription> columns, std::string_view problem) {
  const auto append_name = [](std::string* output, const ColumnDescription& column) {
    absl::StrAppend(output, "'", column.name, "'");
  };
  return absl::InvalidArgumentError(
      absl::StrCat(problem, "; the columns are ", absl::StrJoin(columns, ", ", append_name)));
}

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

std::string_view FindPartitionDirectory(std::string_view path, std::string_view column) {
  const std::string prefix = absl::StrCat("/", column, "=");
  const size_t position = path.substr(0, path.rfind('/')).rfind(prefix);
  if (position == std::string_view::npos) return {};
  return path.substr(0, path.find('/', position + prefix.size()));
}

std::optional<std::string> FindPartitionKey(std::string_view path, std::string_view column,
                                            const VectorReaderOptions& options) {
  const std::string_view directory = FindPartitionDirectory(path, column);
  if (directory.empty()) return std::nullopt;
  const std::string prefix = absl::StrCat("/", column, "=");
  const std::string value =
      arrow::util::UriUnescape(directory.substr(directory.rfind(prefix) + prefix.size()));
  // DuckDB writes the second.
  if (value == "__HIVE_DEFAULT_PARTITION__" || value == "NULL") return std::string();
  if (const auto type = options.attribute_types.find(std::string(column));
      type != options.attribute_types.end() && type->second == KeyType::kFloat) {
    return ParseDecimalKey(value).value_or(MakeStringKey(value));
  }
  if (std::ranges::count(options.string_partition_columns, column) > 0) return MakeStringKey(value);
  if (value == "true" || value == "false") return MakeBooleanKey(value == "true");
  const bool is_integer_column = std::ranges::count(options.integer_partition_columns, column) > 0;
  if (int64_t number = 0;
      absl::SimpleAtoi(value, &number) && (is_integer_column || absl::StrCat(number) == value)) {
    return MakeIntegerKey(number);
  }
  return MakeStringKey(value);
}

absl::Status AppendAttribute(uint64_t row, std::string_view column,
                             const absl::StatusOr<std::string>& key, std::string& tuple) {
  absl::Status status = key.ok() ? AppendKey(*key, tuple) : key.status();
  if (status.ok()) return status;
  return MakeRowError(row, absl::StrCat("attribute '", column, "': ", status.message()));
}

absl::Status ExpandSparseVector(uint64_t row, std::span<const uint64_t> indices,
                                std::span<const float> values, std::span<float> output) {
  if (indices.size() != values.size()) {
    return MakeRowError(row, absl::StrFormat("the sparse vector has %d indices and %d values",
                                             indices.size(), values.size()));
  }
  std::ranges::fill(output, 0);
  for (size_t i = 0; i < indices.size(); ++i) {
    if (indices[i] >= output.size() || (i > 0 && indices[i] <= indices[i - 1])) {
      return MakeRowError(
          row,
          absl::StrFormat("the sparse vector has index %d; expected increasing indices below %d",
                          indices[i], output.size()));
    }
    output[indices[i]] = values[i];
  }
  return absl::OkStatus();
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

bool MayBeVectorText(std::string_view value, size_t dimension) {
  // Shorter words are names or digests.
  constexpr size_t kMaxWordBytes = 64;
  // Fewer numbers are a location or a date, unless the list is as short.
  constexpr size_t kMinNumberCount = 16;
  const auto is_base64 = [](char byte) {
    return absl::ascii_isalnum(byte) || absl::StrContains("+/=\n", byte);
  };
  if (value.size() > kMaxWordBytes && std::ranges::all_of(value, is_base64) &&
      std::ranges::any_of(value, absl::ascii_isdigit)) {
    return true;
  }
  size_t token_count = 0;
  size_t number_count = 0;
  for (const std::string_view token :
       absl::StrSplit(value, absl::ByAnyChar(",;|:()[]{} \t\n"), absl::SkipEmpty())) {
    ++token_count;
    if (double number = 0; absl::SimpleAtod(token, &number)) ++number_count;
  }
  return number_count >= std::clamp<size_t>(dimension, 2, kMinNumberCount) &&
         2 * number_count > token_count;
}

std::string DescribeQueryColumnConflict(std::string_view name, std::string_view other_name) {
  return absl::StrFormat(
      "the queries could be in '%s' or '%s', since --embedding-column names the column of the "
      "items; pass --queries with only one of these columns",
      name, other_name);
}

std::string DescribeIdCandidates(std::span<const std::string> names) {
  return absl::StrCat("the ids could be in '", absl::StrJoin(names, "' or '"),
                      "'; pass --id-column NAME, or --row-index-ids to use row indices as ids");
}

absl::Status CheckEmbeddingIsUnambiguous(std::span<const ColumnDescription> columns,
                                         std::string_view selected_name,
                                         const VectorReaderOptions& options) {
  const bool is_query_log = options.is_query_log;
  // The results of a query may be as many as its components.
  if (is_query_log && absl::EqualsIgnoreCase(selected_name, "query")) return absl::OkStatus();
  const int selected_rank = RankEmbeddingName(selected_name);
  for (const ColumnDescription& column : columns) {
    if (column.name == selected_name || !column.can_encode_vector) continue;
    if (IsAttributeColumn(column.name, options)) continue;
    const int rank = RankEmbeddingName(column.name);
    if (rank < selected_rank || (rank == selected_rank && !column.contains_vector)) continue;
    return MakeColumnError(
        columns,
        absl::StrFormat("the embeddings could be in '%s', or in '%s', which is not a flat list of "
                        "numbers in every row; convert it, or %s",
                        selected_name, column.name,
                        is_query_log ? "pass --queries with only one of these columns"
                                     : "set --embedding-column"));
  }
  return absl::OkStatus();
}

absl::StatusOr<ColumnSelection> SelectColumns(std::span<const ColumnDescription> columns,
                                              const VectorReaderOptions& options) {
  ColumnSelection selection;
  if (!options.ignores_vectors) {
    ASSIGN_OR_RETURN(selection.embedding_index, FindEmbeddingColumn(columns, options));
  }
  if (!options.ignores_ids) {
    ASSIGN_OR_RETURN(selection.id_index, FindIdColumn(columns, options.id_column));
  }
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i != selection.embedding_index && i != selection.id_index && !columns[i].is_row_counter) {
      selection.other_columns.push_back(columns[i].name);
    }
  }
  return selection;
}

absl::StatusOr<std::optional<size_t>> FindIdColumn(std::span<const ColumnDescription> columns,
                                                   std::string_view name) {
  const std::vector<size_t> ids = FindColumns(columns, [&](const ColumnDescription& column) {
    return name.empty() ? IsDefaultIdColumn(column.name) : column.name == name;
  });
  if (ids.size() > 1) {
    return MakeColumnError(columns, "several columns could hold the ids, so set --id-column");
  }
  if (!ids.empty()) return ids[0];
  if (name.empty()) return std::nullopt;
  return MakeColumnError(columns, absl::StrCat("no column is named '", name, "'"));
}

}  // namespace flashvec
