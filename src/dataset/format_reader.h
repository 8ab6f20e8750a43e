// The per-format implementations behind VectorReader::Open, and what they share. Their errors name
// the row but not the file, and their vectors are not yet validated or canonical.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"
#include "dataset/file_format.h"
#include "dataset/vector_reader.h"

namespace flashvec {

absl::StatusOr<std::unique_ptr<VectorReader>> OpenDenseReader(const ByteSource& source,
                                                              FileFormat format);
absl::StatusOr<std::unique_ptr<VectorReader>> OpenParquetReader(std::string_view path,
                                                                const ByteSource& source,
                                                                const VectorReaderOptions& options);
absl::StatusOr<std::unique_ptr<VectorReader>> OpenJsonLinesReader(
    std::string_view path, const ByteSource& source, const VectorReaderOptions& options);

absl::Status ValidateDimension(uint64_t dimension);

absl::Status ValidateRowRange(const RowRange& range, uint64_t file_row_count);

// INVALID_ARGUMENT with the message "row <row>: <problem>".
absl::Status MakeRowError(uint64_t row, std::string_view problem);
absl::Status MakeRowDimensionError(uint64_t row, uint64_t actual, size_t expected);

// Appends `key` to `tuple`. An error of either names `row` and `column`.
absl::Status AppendAttribute(uint64_t row, std::string_view column,
                             const absl::StatusOr<std::string>& key, std::string& tuple);

// The prefix of `path` that ends with its innermost directory "`column`=value", or an empty string.
std::string_view FindPartitionDirectory(std::string_view path, std::string_view column);

// The attribute key of the innermost directory "`column`=value" of `path`. Hive, Spark and Arrow
// store a partition column only there.
std::optional<std::string> FindPartitionKey(std::string_view path, std::string_view column,
                                            const VectorReaderOptions& options = {});

// The field "type" of a Spark ML vector whose "values" are all of its components.
inline constexpr int kSparkDenseVectorType = 1;

// Writes the sparse Spark ML vector in `row` to `output`. `indices` must be strictly increasing.
absl::Status ExpandSparseVector(uint64_t row, std::span<const uint64_t> indices,
                                std::span<const float> values, std::span<float> output);

// Appends the fewest ranges of at most `max_row_count` rows, of nearly equal size, that cover
// `rows`.
void AppendEvenRanges(const RowRange& rows, uint64_t max_row_count, std::vector<RowRange>& ranges);

// A top-level column of a Parquet file, or a field of the first row of a JSON Lines file.
struct ColumnDescription {
  std::string name;
  bool is_number_list = false;
  // False for types that identify nothing, such as booleans, times and fractions.
  bool can_hold_ids = false;
  // True for an unnamed pandas index with a step of 1, which the writer did not store as a column.
  bool is_row_counter = false;
  // False for a number, a boolean or a time. Text, bytes, nested values and nulls may stand for a
  // vector.
  bool can_encode_vector = false;
  // Whether it has a list at any depth, bytes or text that could be an embedding.
  bool contains_vector = false;
};

// Whether the text `value` has the form of a vector that could take the role of a list of
// `dimension` numbers: it is base64, or consists of numbers.
bool MayBeVectorText(std::string_view value, size_t dimension);

// The advice for a query log with vectors of one dimension in two columns.
std::string DescribeQueryColumnConflict(std::string_view name, std::string_view other_name);

// The advice for input without a column "id" whose columns `names` could hold the ids.
std::string DescribeIdCandidates(std::span<const std::string> names);

struct ColumnSelection {
  // SIZE_MAX with `ignores_vectors`.
  size_t embedding_index = SIZE_MAX;
  std::optional<size_t> id_index;
  // See VectorSchema.
  std::vector<std::string> other_columns;
};

// INVALID_ARGUMENT with `problem` and the names of `columns`.
absl::Status MakeColumnError(std::span<const ColumnDescription> columns, std::string_view problem);

// Returns the index of the column `name`, or if that is empty, of any "id" in any letter case.
absl::StatusOr<std::optional<size_t>> FindIdColumn(std::span<const ColumnDescription> columns,
                                                   std::string_view name);

// Returns INVALID_ARGUMENT if another of `columns` is as likely to hold the embeddings as the list
// of numbers `selected_name`, by its name and type.
absl::Status CheckEmbeddingIsUnambiguous(std::span<const ColumnDescription> columns,
                                         std::string_view selected_name,
                                         const VectorReaderOptions& options);

// Applies the column rules of VectorReaderOptions, except those for ambiguous embeddings, which
// depend on the values. Errors list the available columns.
absl::StatusOr<ColumnSelection> SelectColumns(std::span<const ColumnDescription> columns,
                                              const VectorReaderOptions& options);

}  // namespace flashvec
