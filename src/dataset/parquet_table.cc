#include "dataset/parquet_table.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <arrow/array.h>
#include <arrow/scalar.h>
#include <arrow/type_traits.h>
#include <arrow/util/decimal.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/properties.h>

#include "dataset/arrow_status.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using parquet::arrow::SchemaField;

// Together they bound memory use whatever the size of a row group, apart from one page.
constexpr int64_t kDecodeBatchRowCount = 1024;
constexpr int64_t kStreamBufferBytes = int64_t{4} << 20;

// The Parquet library reports corrupt content as an I/O error, which a build would retry. Only an
// error with an operating system or S3 cause is worth a retry.
absl::Status FromParquet(const arrow::Status& status) {
  // The library rethrows some failed allocations as I/O errors.
  if (status.message().find("MemoryPool bytes_allocated cap exceeded") != std::string::npos) {
    return absl::ResourceExhaustedError(
        "its pages are too large for the memory limit; export it with smaller row groups, or raise "
        "--worker-memory-mb");
  }
  if (status.ok() || IsTransportError(status)) return FromArrow(status);
  return absl::InvalidArgumentError(status.message());
}

// Returns the offset after the pages, page indexes and Bloom filters of the last row group.
arrow::Result<uint64_t> GetDataEndOffset(const parquet::FileMetaData& footer) {
  uint64_t end = 0;
  if (footer.num_row_groups() == 0) return end;
  const auto include_range = [&](uint64_t offset, uint64_t size) {
    end = std::max(end, offset + size);
  };
  BEGIN_PARQUET_CATCH_EXCEPTIONS
  const auto group = footer.RowGroup(footer.num_row_groups() - 1);
  for (int i = 0; i < group->num_columns(); ++i) {
    const auto chunk = group->ColumnChunk(i);
    const bool has_dictionary = chunk->has_dictionary_page() && chunk->dictionary_page_offset() > 0;
    include_range(has_dictionary ? chunk->dictionary_page_offset() : chunk->data_page_offset(),
                  chunk->total_compressed_size());
    include_range(chunk->bloom_filter_offset().value_or(0),
                  chunk->bloom_filter_length().value_or(0));
    for (const auto& index : {chunk->GetColumnIndexLocation(), chunk->GetOffsetIndexLocation()}) {
      if (index) include_range(index->offset, index->length);
    }
  }
  END_PARQUET_CATCH_EXCEPTIONS
  return end;
}

// In concatenated files, the offsets of the last footer address the pages of the first file. The
// bytes that this footer does not describe are then as many as those before the last file.
absl::Status CheckNotConcatenated(const ByteSource& source, const parquet::FileMetaData& footer) {
  // The magic numbers that end one file and start the next.
  constexpr std::string_view kFileBoundary = "PAR1PAR1";
  // The footer's size and the magic number follow the footer.
  constexpr uint64_t kTrailerBytes = 8;
  // Some writers add column metadata, or Bloom filters without a stated size.
  constexpr uint64_t kMaxUndescribedBytes = uint64_t{2} << 20;
  const arrow::Result<uint64_t> data_end = GetDataEndOffset(footer);
  // The metadata of an unused column may be encrypted.
  if (!data_end.ok()) return absl::OkStatus();
  const uint64_t footer_offset = source.size() - kTrailerBytes - footer.size();
  if (footer_offset <= *data_end) return absl::OkStatus();
  const uint64_t end = footer_offset - *data_end + kFileBoundary.size() / 2;
  const uint64_t byte_count = std::min(end, kMaxUndescribedBytes);
  ASSIGN_OR_RETURN(const std::string bytes, source.ReadString(end - byte_count, byte_count));
  if (!absl::StrContains(bytes, kFileBoundary) && !absl::StrContains(bytes, "PAR1\nPAR1")) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      "the file is a concatenation of Parquet files, and its footer describes only the last; pass "
      "them as separate files");
}

// A column of the same name takes precedence.
std::optional<PandasRangeIndex> FindRangeIndex(const parquet::FileMetaData& metadata,
                                               const arrow::FieldVector& fields) {
  if (metadata.key_value_metadata() == nullptr) return std::nullopt;
  auto index = ParsePandasRangeIndex(metadata.key_value_metadata()->Get("pandas").ValueOr(""));
  for (const auto& field : fields) {
    if (index && field->name() == index->name) return std::nullopt;
  }
  return index;
}

void AppendLeafIndices(const SchemaField& field, std::vector<int>& leaf_indices) {
  if (field.is_leaf()) leaf_indices.push_back(field.column_index);
  for (const SchemaField& child : field.children) AppendLeafIndices(child, leaf_indices);
}

bool IsIdType(const arrow::DataType& type) {
  if (type.id() == arrow::Type::DICTIONARY) {
    return IsIdType(*static_cast<const arrow::DictionaryType&>(type).value_type());
  }
  return arrow::is_integer(type.id()) || arrow::is_decimal(type.id()) ||
         arrow::is_base_binary_like(type.id()) || type.id() == arrow::Type::STRING_VIEW;
}

// The type of `ids` satisfies IsIdType.
absl::StatusOr<absl::int128> DecodeId(const arrow::Array& ids, int64_t index, IdSyntax syntax) {
  if (ids.IsNull(index)) return absl::InvalidArgumentError("the id is null");
  if (const auto type = GetScalarType(*ids.type()); type && type->byte_count >= 4) {
    return DecodeIdValue(*type, GetValueBytes(ids, index));
  }
  switch (ids.type_id()) {
    case arrow::Type::DICTIONARY: {
      const auto& encoded = static_cast<const arrow::DictionaryArray&>(ids);
      return DecodeId(*encoded.dictionary(), encoded.GetValueIndex(index), syntax);
    }
    case arrow::Type::STRING:
    case arrow::Type::BINARY:
      return ParseIdValue(static_cast<const arrow::BinaryArray&>(ids).GetView(index), syntax);
    case arrow::Type::DECIMAL128: {
      const auto& decimals = static_cast<const arrow::Decimal128Array&>(ids);
      const int32_t scale = static_cast<const arrow::DecimalType&>(*ids.type()).scale();
      const auto integer = arrow::Decimal128(decimals.GetValue(index)).Rescale(scale, 0);
      return ParseIdValue(integer.ok() ? integer->ToIntegerString() : decimals.FormatValue(index),
                          syntax);
    }
    default: {
      ASSIGN_OR_RETURN(const auto scalar, FromArrow(ids.GetScalar(index)));
      return ParseIdValue(scalar->ToString(), syntax);
    }
  }
}

}  // namespace

std::optional<ScalarType> GetScalarType(const arrow::DataType& type) {
  using Kind = ScalarType::Kind;
  const auto byte_count = static_cast<size_t>(type.byte_width());
  if (arrow::is_floating(type.id())) return ScalarType{Kind::kFloat, byte_count};
  if (arrow::is_signed_integer(type.id())) return ScalarType{Kind::kSigned, byte_count};
  if (arrow::is_unsigned_integer(type.id())) return ScalarType{Kind::kUnsigned, byte_count};
  return std::nullopt;
}

const char* GetValueBytes(const arrow::Array& array, int64_t index) {
  return array.data()->buffers[1]->data_as<char>() +
         (array.offset() + index) * array.type()->byte_width();
}

absl::Status ParquetTable::Open(const ByteSource& source, int64_t max_decoder_bytes) {
  counting_pool_ = std::make_unique<arrow::ProxyMemoryPool>(arrow::default_memory_pool());
  capped_pool_ = std::make_unique<arrow::CappedMemoryPool>(counting_pool_.get(), max_decoder_bytes);
  parquet::ReaderProperties file_properties(capped_pool_.get());
  file_properties.enable_buffered_stream();
  file_properties.set_buffer_size(kStreamBufferBytes);
  file_properties.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties arrow_properties;
  arrow_properties.set_pre_buffer(false);
  // Spark writes such timestamps. In nanoseconds, those after the year 2262 would overflow.
  arrow_properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
  arrow_properties.set_batch_size(kDecodeBatchRowCount);
  std::shared_ptr<parquet::FileMetaData> footer;
  const auto open_file = [&] {
    parquet::arrow::FileReaderBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Open(source.arrow_file(), file_properties, footer));
    footer = builder.raw_reader()->metadata();
    return builder.memory_pool(capped_pool_.get())->properties(arrow_properties)->Build(&file_);
  };
  arrow::Status status = open_file();
  // The writer's Arrow schema may have a type that Arrow lacks, such as the Int128 of Polars. The
  // Parquet schema suffices, but the library has no option to ignore the other.
  if (status.IsNotImplemented() && footer != nullptr && footer->key_value_metadata() != nullptr &&
      std::const_pointer_cast<arrow::KeyValueMetadata>(footer->key_value_metadata())
          ->Delete("ARROW:schema")
          .ok()) {
    status = open_file();
  }
  RETURN_IF_ERROR(FromParquet(status));
  RETURN_IF_ERROR(CheckNotConcatenated(source, *footer));

  const parquet::FileMetaData& metadata = *file_->parquet_reader()->metadata();
  for (int group = 0; group < metadata.num_row_groups(); ++group) {
    const int64_t row_count = metadata.RowGroup(group)->num_rows();
    if (row_count < 0 || row_count > std::numeric_limits<uint32_t>::max()) {
      return absl::InvalidArgumentError(
          absl::StrCat("row group ", group, " declares ", row_count, " rows"));
    }
    row_group_starts_.push_back(row_group_starts_.back() + row_count);
  }
  for (const SchemaField& field : file_->manifest().schema_fields) fields_.push_back(field.field);
  range_index_ = FindRangeIndex(metadata, fields_);
  return absl::OkStatus();
}

std::vector<ColumnDescription> ParquetTable::DescribeColumns() const {
  std::vector<ColumnDescription> columns;
  for (const auto& field : fields_) {
    const arrow::Type::type type = field->type()->id();
    const bool can_hold_ids = !arrow::is_floating(type) && !arrow::is_temporal(type) &&
                              !arrow::is_list(type) && type != arrow::Type::BOOL &&
                              type != arrow::Type::NA;
    columns.push_back({.name = field->name(), .can_hold_ids = can_hold_ids});
  }
  if (range_index_) {
    columns.push_back({.name = range_index_->name,
                       .can_hold_ids = true,
                       .is_row_counter = range_index_->IsRowCounter()});
  }
  return columns;
}

void ParquetTable::SelectValueColumn(size_t column_index) {
  AppendLeafIndices(file_->manifest().schema_fields[column_index], leaf_indices_);
}

absl::Status ParquetTable::SelectIdColumn(size_t column_index) {
  if (range_index_ && column_index == fields_.size()) {
    has_ids_in_range_index_ = true;
    // Arrow keeps the metadata unchanged when it slices, filters or concatenates tables.
    if (range_index_->CountValues() == row_count()) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrFormat(
        "the pandas index '%s' has %d values, but the file has %d rows; export it with index=True",
        range_index_->name, range_index_->CountValues(), row_count()));
  }
  const arrow::Field& field = *fields_[column_index];
  if (!IsIdType(*field.type())) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "column '%s' has type %s; ids must be integers, decimals or numeric strings", field.name(),
        field.type()->ToString()));
  }
  AppendLeafIndices(file_->manifest().schema_fields[column_index], leaf_indices_);
  return absl::OkStatus();
}

absl::StatusOr<ArrowCell> ParquetTable::ReadValue(uint64_t row) {
  RETURN_IF_ERROR(SeekToRow(row));
  return ArrowCell{batch_columns_.front().get(), static_cast<int64_t>(row - batch_first_row_)};
}

absl::StatusOr<absl::int128> ParquetTable::ReadIdValue(uint64_t row, IdSyntax syntax) {
  if (range_index_ && has_ids_in_range_index_) {
    return absl::int128(static_cast<int64_t>(range_index_->GetValue(row)));
  }
  RETURN_IF_ERROR(SeekToRow(row));
  const auto id =
      DecodeId(*batch_columns_.back(), static_cast<int64_t>(row - batch_first_row_), syntax);
  return id.ok() ? id : MakeRowError(row, id.status().message());
}

// Makes `batch_columns_` contain `row`.
absl::Status ParquetTable::SeekToRow(uint64_t row) {
  if (row >= batch_first_row_ && row < batch_end_row_) return absl::OkStatus();
  if (row < batch_first_row_ || row >= row_group_end_row_) RETURN_IF_ERROR(OpenRowGroup(row));
  while (row >= batch_end_row_) {
    batch_first_row_ = batch_end_row_;
    std::shared_ptr<arrow::RecordBatch> batch;
    absl::Status status = FromParquet(batches_->ReadNext(&batch));
    if (status.ok() && (batch == nullptr || batch->num_rows() == 0)) {
      status = absl::InvalidArgumentError("the row group has fewer rows than it declares");
    }
    if (!status.ok()) {
      row_group_end_row_ = 0;
      return AddContext(status, absl::StrCat("at or after row ", batch_first_row_));
    }
    batch_end_row_ += batch->num_rows();
    batch_columns_ = batch->columns();
  }
  return absl::OkStatus();
}

absl::Status ParquetTable::OpenRowGroup(uint64_t row) {
  const auto next_start = std::ranges::upper_bound(row_group_starts_, row);
  const int group = static_cast<int>(next_start - row_group_starts_.begin()) - 1;
  auto batches = file_->GetRecordBatchReader({group}, leaf_indices_);
  RETURN_IF_ERROR(FromParquet(batches.status()));
  batches_ = std::move(batches).ValueUnsafe();
  batch_first_row_ = batch_end_row_ = row_group_starts_[group];
  row_group_end_row_ = *next_start;
  return absl::OkStatus();
}

}  // namespace flashvec
