// Row access to the id column and one other column of a Parquet file, through Arrow.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>
#include <arrow/memory_pool.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>

#include "dataset/format_reader.h"
#include "dataset/pandas_index.h"
#include "dataset/scalar_type.h"

namespace flashvec {

// Returns nothing unless `type` is an integer or floating-point type.
std::optional<ScalarType> GetScalarType(const arrow::DataType& type);

// `array` has a fixed-width type.
const char* GetValueBytes(const arrow::Array& array, int64_t index);

// The value at `index` of `array`.
struct ArrowCell {
  const arrow::Array* array;
  int64_t index;
};

// A row group can only be decoded from its start, so rows are cheapest to read in order. Columns
// must be selected before the first read. Errors name the row but not the file.
class ParquetTable {
 public:
  // See VectorReaderOptions for `max_decoder_bytes`.
  absl::Status Open(const ByteSource& source, int64_t max_decoder_bytes = INT64_MAX);

  uint64_t row_count() const { return row_group_starts_.back(); }
  // Ends with `row_count`.
  const std::vector<uint64_t>& row_group_starts() const { return row_group_starts_; }
  const arrow::FieldVector& fields() const { return fields_; }
  const std::optional<PandasRangeIndex>& range_index() const { return range_index_; }

  // Describes `fields`, and then `range_index`. Leaves `is_number_list` false.
  std::vector<ColumnDescription> DescribeColumns() const;

  // Both take an index into DescribeColumns. The value column must be selected first.
  void SelectValueColumn(size_t column_index);
  absl::Status SelectIdColumn(size_t column_index);

  // The result is valid until another row is read.
  absl::StatusOr<ArrowCell> ReadValue(uint64_t row);
  absl::StatusOr<absl::int128> ReadIdValue(uint64_t row, IdSyntax syntax);

 private:
  absl::Status SeekToRow(uint64_t row);
  absl::Status OpenRowGroup(uint64_t row);

  // The first pool counts this table's allocations, and the second limits them.
  std::unique_ptr<arrow::ProxyMemoryPool> counting_pool_;
  std::unique_ptr<arrow::CappedMemoryPool> capped_pool_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  arrow::FieldVector fields_;
  std::vector<uint64_t> row_group_starts_ = {0};
  std::optional<PandasRangeIndex> range_index_;
  bool has_ids_in_range_index_ = false;
  std::vector<int> leaf_indices_;  // Those of the value column, then that of the id column.

  std::unique_ptr<arrow::RecordBatchReader> batches_;
  uint64_t row_group_end_row_ = 0;
  arrow::ArrayVector batch_columns_;
  uint64_t batch_first_row_ = 0;
  uint64_t batch_end_row_ = 0;
};

}  // namespace flashvec
