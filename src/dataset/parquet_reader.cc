// Reads an embedding column and an id column from Parquet, through Arrow.
#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include <absl/strings/str_cat.h>
#include <arrow/array.h>
#include <arrow/extension_type.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>
#include <parquet/properties.h>

#include "dataset/arrow_status.h"
#include "dataset/format_reader.h"
#include "dataset/scalar_type.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Together they bound memory use whatever the size of a row group.
constexpr int64_t kDecodeBatchRowCount = 1024;
constexpr int64_t kStreamBufferBytes = int64_t{4} << 20;

// The Parquet library reports corrupt content as an I/O error, which a build would retry. Only an
// error with an operating system or S3 cause is worth a retry.
absl::Status FromParquet(const arrow::Status& status) {
  const bool is_transport_error =
      status.detail() != nullptr || status.message().find("AWS Error") != std::string::npos;
  if (status.ok() || is_transport_error) return FromArrow(status);
  return absl::InvalidArgumentError(status.message());
}

std::optional<ScalarType> GetScalarType(const arrow::DataType& type) {
  using Kind = ScalarType::Kind;
  const auto byte_count = static_cast<size_t>(type.byte_width());
  if (arrow::is_floating(type.id())) return ScalarType{Kind::kFloat, byte_count};
  if (arrow::is_signed_integer(type.id())) return ScalarType{Kind::kSigned, byte_count};
  if (arrow::is_unsigned_integer(type.id())) return ScalarType{Kind::kUnsigned, byte_count};
  return std::nullopt;
}

// An extension type, such as Arrow's fixed-shape tensor, is read as the type that stores it.
const arrow::DataType& GetStorageType(const std::shared_ptr<arrow::DataType>& type) {
  if (type->id() != arrow::Type::EXTENSION) return *type;
  return *static_cast<const arrow::ExtensionType&>(*type).storage_type();
}

const arrow::Array& GetStorageArray(const std::shared_ptr<arrow::Array>& array) {
  if (array->type_id() != arrow::Type::EXTENSION) return *array;
  return *static_cast<const arrow::ExtensionArray&>(*array).storage();
}

// Returns nothing unless `type` is a list, large list or fixed-size list of numbers.
std::optional<ScalarType> GetListScalarType(const std::shared_ptr<arrow::DataType>& type) {
  const arrow::DataType& storage_type = GetStorageType(type);
  if (!arrow::is_list(storage_type.id())) return std::nullopt;
  return GetScalarType(*storage_type.field(0)->type());
}

const char* GetValueBytes(const arrow::Array& array, int64_t index) {
  return array.data()->buffers[1]->data_as<char>() +
         (array.offset() + index) * array.type()->byte_width();
}

// One row of a list array: `length` values from index `offset` of `values`.
struct ListRow {
  const arrow::Array* values;
  int64_t offset;
  int64_t length;
};

ListRow GetListRow(const arrow::Array& lists, int64_t row) {
  const auto get_row = [row](const auto& typed_lists) {
    return ListRow{typed_lists.values().get(), typed_lists.value_offset(row),
                   typed_lists.value_length(row)};
  };
  switch (lists.type_id()) {
    case arrow::Type::LIST:
      return get_row(static_cast<const arrow::ListArray&>(lists));
    case arrow::Type::LARGE_LIST:
      return get_row(static_cast<const arrow::LargeListArray&>(lists));
    default:
      return get_row(static_cast<const arrow::FixedSizeListArray&>(lists));
  }
}

class ParquetReader final : public VectorReader {
 public:
  absl::Status Initialize(const ByteSource& source, const VectorReaderOptions& options) {
    RETURN_IF_ERROR(OpenFile(source));
    RETURN_IF_ERROR(ResolveColumns(options));
    if (row_group_starts_.back() == 0) return absl::OkStatus();
    RETURN_IF_ERROR(SeekToRow(0));
    const arrow::Array& lists = GetStorageArray(batch_->columns()[0]);
    if (lists.IsNull(0)) return MakeRowError(0, "the embedding is null");
    schema_.dimension = GetListRow(lists, 0).length;
    return ValidateDimension(schema_.dimension);
  }

  const VectorSchema& schema() const override { return schema_; }

  absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) override {
    std::vector<RowRange> ranges;
    RowRange pending;
    for (size_t group = 0; group + 1 < row_group_starts_.size(); ++group) {
      const uint64_t row_count = row_group_starts_[group + 1] - row_group_starts_[group];
      if (pending.row_count + row_count > max_row_count) {
        AppendEvenRanges(pending, max_row_count, ranges);
        pending = {row_group_starts_[group], 0};
      }
      pending.row_count += row_count;
    }
    AppendEvenRanges(pending, max_row_count, ranges);
    for (RowRange& range : ranges) {
      range.continues_row_group = !std::ranges::binary_search(row_group_starts_, range.first_row);
    }
    return ranges;
  }

  absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) override {
    RETURN_IF_ERROR(ValidateRowRange(range, row_group_starts_.back()));
    VectorBatch result{Matrix(range.row_count, schema_.dimension)};
    if (schema_.has_ids) result.ids.resize(range.row_count);
    for (size_t i = 0; i < range.row_count; ++i) {
      const uint64_t row = range.first_row + i;
      RETURN_IF_ERROR(SeekToRow(row));
      RETURN_IF_ERROR(DecodeEmbedding(row, result.vectors.row(i)));
      if (schema_.has_ids) RETURN_IF_ERROR(DecodeId(row, result.ids[i]));
    }
    return result;
  }

 private:
  absl::Status OpenFile(const ByteSource& source) {
    parquet::ReaderProperties file_properties;
    file_properties.enable_buffered_stream();
    file_properties.set_buffer_size(kStreamBufferBytes);
    file_properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties;
    arrow_properties.set_pre_buffer(false);
    arrow_properties.set_batch_size(kDecodeBatchRowCount);
    parquet::arrow::FileReaderBuilder builder;
    RETURN_IF_ERROR(FromParquet(builder.Open(source.arrow_file(), file_properties)));
    RETURN_IF_ERROR(FromParquet(builder.properties(arrow_properties)->Build(&file_)));

    const parquet::FileMetaData& metadata = *file_->parquet_reader()->metadata();
    for (int group = 0; group < metadata.num_row_groups(); ++group) {
      const int64_t row_count = metadata.RowGroup(group)->num_rows();
      if (row_count < 0 || row_count > std::numeric_limits<uint32_t>::max()) {
        return absl::InvalidArgumentError(
            absl::StrCat("row group ", group, " declares ", row_count, " rows"));
      }
      row_group_starts_.push_back(row_group_starts_.back() + row_count);
    }
    return absl::OkStatus();
  }

  absl::Status ResolveColumns(const VectorReaderOptions& options) {
    const std::vector<parquet::arrow::SchemaField>& fields = file_->manifest().schema_fields;
    std::vector<ColumnDescription> columns;
    columns.reserve(fields.size());
    for (const parquet::arrow::SchemaField& field : fields) {
      columns.push_back({field.field->name(), GetListScalarType(field.field->type()).has_value()});
    }
    ASSIGN_OR_RETURN(const ColumnSelection selection, SelectColumns(columns, options));

    const parquet::arrow::SchemaField& embedding = fields[selection.embedding_index];
    ASSIGN_OR_RETURN(schema_.element_type,
                     GetElementType(*GetListScalarType(embedding.field->type())));
    leaf_indices_ = {embedding.children[0].column_index};
    if (!selection.id_index) return absl::OkStatus();

    const parquet::arrow::SchemaField& id = fields[*selection.id_index];
    const std::optional<ScalarType> id_type = GetScalarType(*id.field->type());
    if (!id_type) {
      return absl::InvalidArgumentError(absl::StrCat("column '", id.field->name(), "' has type ",
                                                     id.field->type()->ToString(),
                                                     "; ids must be 32- or 64-bit integers"));
    }
    id_type_ = *id_type;
    schema_.has_ids = true;
    leaf_indices_.push_back(id.column_index);
    return ValidateIdType(id_type_);
  }

  // Makes `batch_` contain `row`. A row group can only be decoded from its start, so consecutive
  // ranges are cheapest when one reader reads them in order.
  absl::Status SeekToRow(uint64_t row) {
    if (row >= batch_first_row_ && row < batch_end_row_) return absl::OkStatus();
    if (row < batch_first_row_ || row >= row_group_end_row_) RETURN_IF_ERROR(OpenRowGroup(row));
    while (row >= batch_end_row_) {
      batch_first_row_ = batch_end_row_;
      absl::Status status = FromParquet(batches_->ReadNext(&batch_));
      if (status.ok() && (batch_ == nullptr || batch_->num_rows() == 0)) {
        status = absl::InvalidArgumentError("the row group has fewer rows than it declares");
      }
      if (!status.ok()) {
        row_group_end_row_ = 0;
        return AddContext(status, absl::StrCat("at or after row ", batch_first_row_));
      }
      batch_end_row_ += batch_->num_rows();
    }
    return absl::OkStatus();
  }

  absl::Status OpenRowGroup(uint64_t row) {
    const auto next_start = std::ranges::upper_bound(row_group_starts_, row);
    const int group = static_cast<int>(next_start - row_group_starts_.begin()) - 1;
    auto batches = file_->GetRecordBatchReader({group}, leaf_indices_);
    RETURN_IF_ERROR(FromParquet(batches.status()));
    batches_ = std::move(batches).ValueUnsafe();
    batch_first_row_ = batch_end_row_ = row_group_starts_[group];
    row_group_end_row_ = *next_start;
    return absl::OkStatus();
  }

  absl::Status DecodeEmbedding(uint64_t row, std::span<float> output) const {
    const arrow::Array& lists = GetStorageArray(batch_->columns()[0]);
    const auto index = static_cast<int64_t>(row - batch_first_row_);
    if (lists.IsNull(index)) return MakeRowError(row, "the embedding is null");
    const ListRow list = GetListRow(lists, index);
    if (std::cmp_not_equal(list.length, output.size())) {
      return MakeRowDimensionError(row, list.length, output.size());
    }
    if (list.values->null_count() > 0) {
      for (int64_t i = 0; i < list.length; ++i) {
        if (!list.values->IsNull(list.offset + i)) continue;
        return MakeRowError(row, absl::StrCat("component ", i, " is null"));
      }
    }
    DecodeComponents(schema_.element_type, GetValueBytes(*list.values, list.offset), output);
    return absl::OkStatus();
  }

  absl::Status DecodeId(uint64_t row, uint64_t& id) const {
    const arrow::Array& ids = *batch_->columns()[1];
    const auto index = static_cast<int64_t>(row - batch_first_row_);
    if (ids.IsNull(index)) return MakeRowError(row, "the id is null");
    DecodeIds(id_type_, GetValueBytes(ids, index), {&id, 1});
    return absl::OkStatus();
  }

  std::unique_ptr<parquet::arrow::FileReader> file_;
  VectorSchema schema_;
  ScalarType id_type_;
  std::vector<int> leaf_indices_;                 // The embedding, then the id.
  std::vector<uint64_t> row_group_starts_ = {0};  // Ends with the row count of the file.

  std::unique_ptr<arrow::RecordBatchReader> batches_;
  uint64_t row_group_end_row_ = 0;
  std::shared_ptr<arrow::RecordBatch> batch_;
  uint64_t batch_first_row_ = 0;
  uint64_t batch_end_row_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<VectorReader>> OpenParquetReader(
    const ByteSource& source, const VectorReaderOptions& options) {
  auto reader = std::make_unique<ParquetReader>();
  RETURN_IF_ERROR(reader->Initialize(source, options));
  return reader;
}

}  // namespace flashvec
