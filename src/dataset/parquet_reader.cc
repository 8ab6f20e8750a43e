// Reads an embedding column and an id column from Parquet, through Arrow.
#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include <absl/strings/str_cat.h>
#include <arrow/array.h>
#include <arrow/extension_type.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>

#include "dataset/format_reader.h"
#include "dataset/parquet_attributes.h"
#include "dataset/parquet_table.h"
#include "dataset/scalar_type.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The number of non-null values by which a column is judged.
constexpr size_t kColumnSampleSize = 256;
constexpr ScalarType kSparseIndexType{ScalarType::Kind::kSigned, 4};

// An extension type, such as Arrow's fixed-shape tensor, is read as the type that stores it.
const arrow::DataType& GetStorageType(const std::shared_ptr<arrow::DataType>& type) {
  if (type->id() != arrow::Type::EXTENSION) return *type;
  return *static_cast<const arrow::ExtensionType&>(*type).storage_type();
}

const arrow::Array& GetStorageArray(const arrow::Array* array) {
  if (array->type_id() != arrow::Type::EXTENSION) return *array;
  return *static_cast<const arrow::ExtensionArray&>(*array).storage();
}

// Returns nothing unless `type` is a list, large list or fixed-size list of numbers.
std::optional<ScalarType> GetListScalarType(const std::shared_ptr<arrow::DataType>& type) {
  const arrow::DataType& storage_type = GetStorageType(type);
  if (!arrow::is_list(storage_type.id())) return std::nullopt;
  return GetScalarType(*storage_type.field(0)->type());
}

// As GetListScalarType, but also accepts a Spark ML vector: struct<type, size, indices, values>.
std::optional<ScalarType> GetComponentType(const std::shared_ptr<arrow::DataType>& type) {
  if (type->id() != arrow::Type::STRUCT) return GetListScalarType(type);
  constexpr std::string_view kSparkFieldNames[] = {"type", "size", "indices", "values"};
  if (!std::ranges::equal(type->fields(), kSparkFieldNames, {}, &arrow::Field::name)) {
    return std::nullopt;
  }
  return GetListScalarType(type->field(3)->type());
}

bool IsFractionType(arrow::Type::type id) {
  return arrow::is_floating(id) || arrow::is_decimal(id);
}

// Whether `type` has a list whose elements satisfy `is_element_type`, at any depth.
bool ContainsList(const std::shared_ptr<arrow::DataType>& type,
                  bool (*is_element_type)(arrow::Type::type)) {
  const arrow::DataType& storage_type = GetStorageType(type);
  return std::ranges::any_of(storage_type.fields(), [&](const auto& field) {
    return (storage_type.id() != arrow::Type::STRUCT && is_element_type(field->type()->id())) ||
           ContainsList(field->type(), is_element_type);
  });
}

// The size of the longest list of numbers at any depth of `cell`, ignoring those over `max_size`.
int64_t GetMaxNumberListSize(const ArrowCell& cell, int64_t max_size) {
  const arrow::Array& array = GetStorageArray(cell.array);
  if (array.IsNull(cell.index)) return 0;
  int64_t size = 0;
  if (array.type_id() == arrow::Type::STRUCT) {
    for (const auto& field : static_cast<const arrow::StructArray&>(array).fields()) {
      size = std::max(size, GetMaxNumberListSize({field.get(), cell.index}, max_size));
    }
  } else if (arrow::is_list_like(array.type_id())) {
    const ListRow list = GetListRow(array, cell.index);
    if (arrow::is_numeric(list.values->type_id())) return list.length <= max_size ? list.length : 0;
    for (int64_t i = 0; i < list.length; ++i) {
      size = std::max(size, GetMaxNumberListSize({list.values, list.offset + i}, max_size));
    }
  }
  return size;
}

struct Embedding {
  ListRow components;
  int64_t dimension;
  // Only in a sparse vector: the index of each of `components`, as int32.
  std::optional<ListRow> indices;
};

absl::StatusOr<Embedding> GetEmbedding(uint64_t row, const ArrowCell& cell) {
  const arrow::Array& array = GetStorageArray(cell.array);
  if (array.IsNull(cell.index)) return MakeRowError(row, "the embedding is null");
  if (array.type_id() != arrow::Type::STRUCT) {
    const ListRow components = GetListRow(array, cell.index);
    return Embedding{components, components.length};
  }
  const auto& vectors = static_cast<const arrow::StructArray&>(array);
  const arrow::Array& types = *vectors.field(0);
  const arrow::Array& sizes = *vectors.field(1);
  const arrow::Array& indices = *vectors.field(2);
  ASSIGN_OR_RETURN(Embedding embedding, GetEmbedding(row, {vectors.field(3).get(), cell.index}));
  const bool has_type = arrow::is_integer(types.type_id()) && types.IsValid(cell.index);
  if (has_type && *GetValueBytes(types, cell.index) == kSparkDenseVectorType) return embedding;
  if (sizes.type_id() != arrow::Type::INT32 || sizes.IsNull(cell.index) ||
      GetListScalarType(indices.type()) != kSparseIndexType || indices.IsNull(cell.index)) {
    return MakeRowError(row, "a sparse vector must have a size and indices of type int32");
  }
  embedding.dimension = static_cast<const arrow::Int32Array&>(sizes).Value(cell.index);
  embedding.indices = GetListRow(GetStorageArray(&indices), cell.index);
  return embedding;
}

absl::Status CheckNoNulls(uint64_t row, const ListRow& list, std::string_view element_name) {
  if (list.values->null_count() == 0) return absl::OkStatus();
  for (int64_t i = 0; i < list.length; ++i) {
    if (!list.values->IsNull(list.offset + i)) continue;
    return MakeRowError(row, absl::StrCat(element_name, " ", i, " is null"));
  }
  return absl::OkStatus();
}

struct AttributeSource {
  std::string name;
  ParquetTable table;
  // If set, the value of every row, and `table` is not open.
  std::optional<std::string> partition_key;
};

class ParquetReader final : public VectorReader {
 public:
  explicit ParquetReader(ByteSource source) : source_(std::move(source)) {}

  absl::Status Initialize(std::string_view path, const VectorReaderOptions& options) {
    RETURN_IF_ERROR(table_.Open(source_, options.max_decoder_bytes));
    // pandas cannot infer the column types of a part without rows.
    if (table_.row_count() == 0) return absl::OkStatus();
    RETURN_IF_ERROR(ResolveColumns(options));
    for (const std::string& name : options.attribute_columns) {
      RETURN_IF_ERROR(OpenAttributeColumn(path, name, options));
    }
    if (options.ignores_vectors) return absl::OkStatus();
    ASSIGN_OR_RETURN(const Embedding embedding, ReadEmbedding(0));
    schema_.dimension = embedding.dimension;
    RETURN_IF_ERROR(ValidateDimension(schema_.dimension));
    if (!options.embedding_column.empty() || options.accepts_ambiguous_columns) {
      return absl::OkStatus();
    }
    return schema_.embedding_column == options.preferred_embedding_column
               ? CheckNoOtherVectors(options)
               : CheckOtherColumns(options);
  }

  const VectorSchema& schema() const override { return schema_; }

  absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) override {
    const std::vector<uint64_t>& group_starts = table_.row_group_starts();
    std::vector<RowRange> ranges;
    RowRange pending;
    for (size_t group = 0; group + 1 < group_starts.size(); ++group) {
      const uint64_t row_count = group_starts[group + 1] - group_starts[group];
      if (pending.row_count + row_count > max_row_count) {
        AppendEvenRanges(pending, max_row_count, ranges);
        pending = {group_starts[group], 0};
      }
      pending.row_count += row_count;
    }
    AppendEvenRanges(pending, max_row_count, ranges);
    for (RowRange& range : ranges) {
      range.continues_row_group = !std::ranges::binary_search(group_starts, range.first_row);
      range.stored_attribute_mask = stored_attribute_mask_;
    }
    return ranges;
  }

  absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) override {
    RETURN_IF_ERROR(ValidateRowRange(range, table_.row_count()));
    VectorBatch result{Matrix(range.row_count, schema_.dimension)};
    if (schema_.has_ids) result.ids.resize(range.row_count);
    for (size_t i = 0; i < range.row_count; ++i) {
      const uint64_t row = range.first_row + i;
      if (schema_.dimension > 0) RETURN_IF_ERROR(DecodeEmbedding(row, result.vectors.row(i)));
      if (!attributes_.empty()) {
        RETURN_IF_ERROR(ReadAttributes(row, range.stored_attribute_mask,
                                       result.attribute_tuples.emplace_back()));
      }
      if (!schema_.has_ids) continue;
      ASSIGN_OR_RETURN(const absl::int128 id, table_.ReadIdValue(row, IdSyntax::kCanonical));
      result.ids[i] = static_cast<uint64_t>(id);
      result.id_range.AddValue(id);
    }
    return result;
  }

 private:
  std::vector<ColumnDescription> DescribeColumns() const {
    const arrow::FieldVector& fields = table_.fields();
    std::vector<ColumnDescription> columns = table_.DescribeColumns();
    for (size_t i = 0; i < fields.size(); ++i) {
      columns[i].is_number_list = GetComponentType(fields[i]->type()).has_value();
      columns[i].can_encode_vector = !arrow::is_primitive(fields[i]->type()->id());
      columns[i].contains_vector = ContainsList(fields[i]->type(), IsFractionType) ||
                                   ContainsList(fields[i]->type(), arrow::is_integer);
    }
    return columns;
  }

  absl::Status ResolveColumns(const VectorReaderOptions& options) {
    const arrow::FieldVector& fields = table_.fields();
    std::vector<ColumnDescription> columns = DescribeColumns();
    if (options.accepts_ambiguous_columns) {
      // A pandas range index follows the fields.
      columns.resize(fields.size());
      for (size_t i = 0; i < fields.size(); ++i) {
        columns[i].is_number_list = GetListScalarType(fields[i]->type()).has_value();
      }
    }
    ASSIGN_OR_RETURN(ColumnSelection selection, SelectColumns(columns, options));
    if (!options.ignores_vectors) {
      schema_.embedding_column = fields[selection.embedding_index]->name();
      ASSIGN_OR_RETURN(
          schema_.element_type,
          GetElementType(*GetComponentType(fields[selection.embedding_index]->type())));
      table_.SelectValueColumn(selection.embedding_index);
    }
    schema_.has_ids = selection.id_index.has_value();
    schema_.other_columns = std::move(selection.other_columns);
    if (selection.id_index) return table_.SelectIdColumn(*selection.id_index);
    if (const auto& index = table_.range_index(); index && index->IsRowCounter()) {
      schema_.row_counter_start = index->start;
    }
    return absl::OkStatus();
  }

  // Returns the distinct results of GetMaxNumberListSize for the first rows that have a list.
  absl::StatusOr<std::set<size_t>> SampleListSizes(size_t column_index,
                                                   const VectorReaderOptions& options,
                                                   int64_t max_size = INT64_MAX) const {
    ParquetTable column;
    RETURN_IF_ERROR(column.Open(source_, options.max_decoder_bytes));
    column.SelectValueColumn(column_index);
    std::set<size_t> sizes;
    for (uint64_t row = 0, count = 0; row < column.row_count() && count < kColumnSampleSize;
         ++row) {
      ASSIGN_OR_RETURN(const ArrowCell cell, column.ReadValue(row));
      const int64_t size = GetMaxNumberListSize(cell, max_size);
      if (size == 0) continue;
      sizes.insert(size);
      ++count;
    }
    return sizes;
  }

  // Whether the column `column_index` has bytes, or text that MayBeVectorText accepts in its first
  // row with a value.
  absl::StatusOr<bool> MayEncodeVectors(size_t column_index,
                                        const VectorReaderOptions& options) const {
    ParquetTable column;
    RETURN_IF_ERROR(column.Open(source_, options.max_decoder_bytes));
    column.SelectValueColumn(column_index);
    for (uint64_t row = 0; row < column.row_count(); ++row) {
      ASSIGN_OR_RETURN(const ArrowCell cell, column.ReadValue(row));
      if (cell.array->IsNull(cell.index)) continue;
      const arrow::Type::type type = cell.array->type_id();
      if (type == arrow::Type::BINARY || type == arrow::Type::LARGE_BINARY ||
          type == arrow::Type::BINARY_VIEW || type == arrow::Type::FIXED_SIZE_BINARY) {
        return true;
      }
      const std::string key = DecodeAttributeKey(cell).value_or("");
      if (key == MakeStringKey("")) continue;
      return GetKeyType(key) == KeyType::kString &&
             MayBeVectorText(key.substr(1), schema_.dimension);
    }
    return false;
  }

  // Nested integers are quantized embeddings, unless their lists are shorter than the selected
  // ones, as those of colors and category ids are.
  absl::Status CheckOtherColumns(const VectorReaderOptions& options) const {
    std::vector<ColumnDescription> columns = DescribeColumns();
    for (size_t i = 0; i < table_.fields().size(); ++i) {
      // Reads only a column whose values decide.
      ColumnDescription candidate = columns[i];
      candidate.contains_vector = true;
      if (columns[i].is_number_list ||
          std::ranges::count(schema_.other_columns, columns[i].name) == 0 ||
          CheckEmbeddingIsUnambiguous({&candidate, 1}, schema_.embedding_column, options).ok()) {
        continue;
      }
      if (!columns[i].contains_vector) {
        if (options.is_query_log || table_.fields()[i]->type()->num_fields() > 0) continue;
        ASSIGN_OR_RETURN(columns[i].contains_vector, MayEncodeVectors(i, options));
        continue;
      }
      if (options.is_query_log) {
        ASSIGN_OR_RETURN(const auto sizes, SampleListSizes(i, options, schema_.dimension));
        columns[i].contains_vector = sizes.contains(schema_.dimension);
        continue;
      }
      if (ContainsList(table_.fields()[i]->type(), IsFractionType)) continue;
      ASSIGN_OR_RETURN(const std::set<size_t> sizes, SampleListSizes(i, options));
      columns[i].contains_vector = !sizes.empty() && *sizes.begin() >= schema_.dimension;
    }
    return CheckEmbeddingIsUnambiguous(columns, schema_.embedding_column, options);
  }

  absl::Status CheckNoOtherVectors(const VectorReaderOptions& options) const {
    for (size_t i = 0; i < table_.fields().size(); ++i) {
      const arrow::Field& field = *table_.fields()[i];
      const std::optional<ScalarType> type = GetComponentType(field.type());
      if (field.name() == schema_.embedding_column ||
          !(type ? GetElementType(*type).ok() : ContainsList(field.type(), IsFractionType))) {
        continue;
      }
      ASSIGN_OR_RETURN(const std::set<size_t> sizes, SampleListSizes(i, options));
      if (sizes != std::set{schema_.dimension}) continue;
      return absl::InvalidArgumentError(
          DescribeQueryColumnConflict(schema_.embedding_column, field.name()));
    }
    return absl::OkStatus();
  }

  absl::Status OpenAttributeColumn(std::string_view path, const std::string& name,
                                   const VectorReaderOptions& options) {
    const arrow::FieldVector& fields = table_.fields();
    const auto field = std::ranges::find(fields, name, &arrow::Field::name);
    if (field != fields.end() && FindPartitionKey(path, name, options)) {
      stored_attribute_mask_ |= 1U << attributes_.size();
    }
    AttributeSource& attribute = attributes_.emplace_back(name);
    if (field == fields.end()) {
      attribute.partition_key = FindPartitionKey(path, name, options);
      if (attribute.partition_key) return absl::OkStatus();
      return MakeColumnError(table_.DescribeColumns(),
                             absl::StrCat("no column is named '", name, "'"));
    }
    schema_.attribute_types[name] = GetAttributeType(*(*field)->type());
    RETURN_IF_ERROR(attribute.table.Open(source_));
    attribute.table.SelectValueColumn(field - fields.begin());
    return absl::OkStatus();
  }

  absl::Status ReadAttributes(uint64_t row, uint32_t stored_attribute_mask, std::string& tuple) {
    for (size_t index = 0; auto& [name, table, partition_key] : attributes_) {
      const bool ignores_directory = (stored_attribute_mask >> index++ & 1) != 0;
      if (partition_key) {
        RETURN_IF_ERROR(AppendAttribute(row, name, ignores_directory ? "" : *partition_key, tuple));
        continue;
      }
      ASSIGN_OR_RETURN(const ArrowCell cell, table.ReadValue(row));
      RETURN_IF_ERROR(AppendAttribute(row, name, DecodeAttributeKey(cell), tuple));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<Embedding> ReadEmbedding(uint64_t row) {
    ASSIGN_OR_RETURN(const ArrowCell cell, table_.ReadValue(row));
    return GetEmbedding(row, cell);
  }

  absl::Status DecodeEmbedding(uint64_t row, std::span<float> output) {
    ASSIGN_OR_RETURN(const Embedding embedding, ReadEmbedding(row));
    if (std::cmp_not_equal(embedding.dimension, output.size())) {
      return MakeRowDimensionError(row, embedding.dimension, output.size());
    }
    const ListRow& components = embedding.components;
    RETURN_IF_ERROR(CheckNoNulls(row, components, "component"));
    const char* bytes = GetValueBytes(*components.values, components.offset);
    if (!embedding.indices) {
      DecodeComponents(schema_.element_type, bytes, output);
      return absl::OkStatus();
    }
    const ListRow& index_list = *embedding.indices;
    RETURN_IF_ERROR(CheckNoNulls(row, index_list, "sparse index"));
    std::vector<uint64_t> indices(index_list.length);
    DecodeIds(kSparseIndexType, GetValueBytes(*index_list.values, index_list.offset), indices);
    std::vector<float> values(components.length);
    DecodeComponents(schema_.element_type, bytes, values);
    return ExpandSparseVector(row, indices, values, output);
  }

  const ByteSource source_;
  ParquetTable table_;
  std::vector<AttributeSource> attributes_;
  uint32_t stored_attribute_mask_ = 0;
  VectorSchema schema_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<VectorReader>> OpenParquetReader(
    std::string_view path, const ByteSource& source, const VectorReaderOptions& options) {
  auto reader = std::make_unique<ParquetReader>(source);
  RETURN_IF_ERROR(reader->Initialize(path, options));
  return reader;
}

}  // namespace flashvec
