// Reads JSON Lines through simdjson. Blank lines are not rows.
#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <simdjson.h>

#include "dataset/format_reader.h"
#include "dataset/json_text.h"
#include "dataset/json_values.h"
#include "dataset/line_cursor.h"
#include "dataset/scalar_type.h"
#include "index/attributes/attribute_tuple.h"
#include "index/attributes/key_conversion.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Producers that have no 64-bit integers, such as JavaScript, write ids as decimal strings.
absl::StatusOr<absl::int128> DecodeId(std::string_view field, simdjson::dom::element element) {
  using simdjson::SUCCESS;
  if (uint64_t id = 0; element.get(id) == SUCCESS) return absl::int128(id);
  if (int64_t id = 0; element.get(id) == SUCCESS) return absl::int128(id);
  if (std::string_view text; element.get(text) == SUCCESS && ParseId(text).ok()) {
    return ParseIdValue(text, IdSyntax::kCanonical);
  }
  const std::string json = simdjson::minify(element);
  return absl::InvalidArgumentError(absl::StrCat(
      "field '", field, "' is ", GetRewrittenNumber(element).value_or(json).substr(0, 64),
      "; expected a 64-bit integer"));
}

struct AttributeField {
  std::string name;
  // For a file without the field.
  std::string default_key;
};

// The surrogates U+DC80 to U+DCFF stand for bytes that are not UTF-8, as in the output of `get`.
absl::StatusOr<std::string> DecodeEscapedBytesKey(simdjson::dom::array parts) {
  std::string bytes;
  for (size_t index = 0; const simdjson::dom::element part : parts) {
    std::string_view text;
    const bool is_string = part.get(text) == simdjson::SUCCESS;
    if (is_string && index++ % 2 == 0) {
      bytes += text;
    } else if (uint32_t code = 0;
               absl::SimpleAtoi(text, &code) && code >= 0xdc80 && code <= 0xdcff) {
      bytes += static_cast<char>(code & 0xff);
    } else {
      return absl::InvalidArgumentError("the string has an unpaired surrogate, which UTF-8 lacks");
    }
  }
  return MakeStringKey(bytes);
}

absl::StatusOr<std::string> DecodeScalarKey(simdjson::dom::element value) {
  if (value.is_null()) return std::string();
  if (value.is_bool()) return MakeBooleanKey(value.get_bool().value_unsafe());
  if (value.is_string()) return MakeStringKey(value.get_string().value_unsafe());
  if (value.is_int64()) return MakeIntegerKey(value.get_int64().value_unsafe());
  if (double number = 0; !value.is_uint64() && value.get(number) == simdjson::SUCCESS) {
    return MakeFloatKey(number);
  }
  if (const auto text = GetRewrittenNumber(value)) return ParseDecimalKey(*text);
  if (simdjson::dom::array parts; value[kJsonInvalidStringKey].get(parts) == simdjson::SUCCESS) {
    return DecodeEscapedBytesKey(parts);
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "the value is ", value.is_number() ? simdjson::minify(value) : "nested",
      "; expected a string, a signed 64-bit integer, a float, a boolean or a flat list"));
}

absl::StatusOr<std::string> DecodeAttributeKey(simdjson::dom::object object,
                                               const AttributeField& field, bool file_has_field) {
  simdjson::dom::element value;
  if (object[field.name].get(value) != simdjson::SUCCESS) {
    return file_has_field ? "" : field.default_key;
  }
  simdjson::dom::array array;
  if (value.get(array) != simdjson::SUCCESS) return DecodeScalarKey(value);
  std::vector<std::string> elements;
  for (const simdjson::dom::element element : array) {
    ASSIGN_OR_RETURN(elements.emplace_back(), DecodeScalarKey(element));
  }
  // HTTP returns an integer that is not a safe one as a string, also beside numbers.
  if (ContainsNumbers(value)) {
    for (std::string& key : elements) key = ConvertKey(key, KeyType::kInteger).value_or(key);
  }
  return MakeListKey(elements);
}

bool IsIntegerList(simdjson::dom::element element) {
  simdjson::dom::array array;
  if (element.get(array) != simdjson::SUCCESS) return false;
  for (const simdjson::dom::element value : array) {
    if (!value.is_int64() && !value.is_uint64()) return false;
  }
  return true;
}

// The size of the longest list of numbers at any depth of `element`, ignoring those over
// `max_size`.
size_t GetMaxNumberListSize(simdjson::dom::element element, size_t max_size) {
  size_t size = 0;
  if (simdjson::dom::array array; element.get(array) == simdjson::SUCCESS) {
    if (ContainsNumbers(element)) return array.size() <= max_size ? array.size() : 0;
    for (const simdjson::dom::element value : array) {
      size = std::max(size, GetMaxNumberListSize(value, max_size));
    }
  } else if (simdjson::dom::object object; element.get(object) == simdjson::SUCCESS) {
    for (const auto field : object) {
      size = std::max(size, GetMaxNumberListSize(field.value, max_size));
    }
  }
  return size;
}

// `flashvec get` writes these fields, or the first four for an id that it does not find.
bool IsRowOfGet(simdjson::dom::object object) {
  constexpr std::string_view kNames[] = {"id",       "found",  "version",
                                         "revision", "vector", "attributes"};
  if (object.size() != 4 && object.size() != std::size(kNames)) return false;
  return std::ranges::all_of(std::span(kNames).first(object.size()), [&](std::string_view name) {
    return object[name].error() == simdjson::SUCCESS;
  });
}

struct Embedding {
  simdjson::dom::array components;
  uint64_t dimension = 0;
  // Only in a sparse vector: the index of each of `components`.
  std::optional<simdjson::dom::array> indices;
};

absl::Status DecodeNumbers(uint64_t row, simdjson::dom::array numbers, std::span<float> output) {
  size_t index = 0;
  for (const simdjson::dom::element element : numbers) {
    const double value = element.is_number() ? element.get_double().value_unsafe()
                                             : GetNumber(element).value_or(NAN);
    if (std::isnan(value)) {
      output[index] = NAN;
      return MakeRowError(row, absl::StrCat("component ", index, " is not a number"));
    }
    output[index++] = static_cast<float>(value);
  }
  return absl::OkStatus();
}

absl::Status DecodeEmbedding(uint64_t row, const Embedding& embedding, std::span<float> output) {
  if (!embedding.indices) return DecodeNumbers(row, embedding.components, output);
  std::vector<float> values(embedding.components.size());
  RETURN_IF_ERROR(DecodeNumbers(row, embedding.components, values));
  std::vector<uint64_t> indices;
  for (const simdjson::dom::element element : *embedding.indices) {
    if (element.get(indices.emplace_back()) == simdjson::SUCCESS) continue;
    return MakeRowError(row, "an index of the sparse vector is not an unsigned integer");
  }
  return ExpandSparseVector(row, indices, values, output);
}

class JsonLinesReader final : public VectorReader {
 public:
  explicit JsonLinesReader(ByteSource source) : source_(std::move(source)) {}

  // Infers the schema from the first row.
  absl::Status Initialize(std::string_view path, const VectorReaderOptions& options) {
    LineCursor cursor(source_, 0);
    ASSIGN_OR_RETURN(const std::string_view line, cursor.ReadLine());
    if (line.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const simdjson::dom::object object, ParseObject(0, line));

    std::vector<ColumnDescription> columns;
    for (const auto [name, value] : object) {
      columns.push_back(
          {.name = std::string(name),
           .is_number_list = ContainsNumbers(value) ||
                             (IsSparkVector(value) && !options.accepts_ambiguous_columns)});
    }
    ASSIGN_OR_RETURN(const ColumnSelection selection, SelectColumns(columns, options));
    ignores_vectors_ = options.ignores_vectors;
    if (!ignores_vectors_) embedding_field_ = columns[selection.embedding_index].name;
    schema_.has_ids = selection.id_index.has_value();
    if (schema_.has_ids) id_field_ = columns[*selection.id_index].name;
    schema_.other_columns = selection.other_columns;
    ignores_ids_ = options.ignores_ids;
    schema_.embedding_column = embedding_field_;
    is_embedding_field_inferred_ = options.embedding_column.empty();
    accepts_ambiguous_columns_ = options.accepts_ambiguous_columns;
    is_embedding_field_preferred_ = embedding_field_ == options.preferred_embedding_column;
    options_ = options;
    accepts_invalid_vectors_ = options.accepts_invalid_vectors;
    for (const std::string& name : options.attribute_columns) {
      attribute_fields_.push_back({name, FindPartitionKey(path, name, options).value_or("")});
    }
    if (ignores_vectors_) return absl::OkStatus();
    ASSIGN_OR_RETURN(const Embedding embedding, GetEmbedding(0, object));
    schema_.dimension = embedding.dimension;
    RETURN_IF_ERROR(ValidateDimension(schema_.dimension));
    return CheckOtherFields(0, object);
  }

  const VectorSchema& schema() const override { return schema_; }

  absl::Status VisitOtherColumns(ColumnVisitor visit) override {
    LineCursor cursor(source_, 0);
    std::vector<std::string> names;
    for (uint64_t row = 0;; ++row) {
      ASSIGN_OR_RETURN(const std::string_view line, cursor.ReadLine());
      if (line.empty()) return absl::OkStatus();
      ASSIGN_OR_RETURN(const simdjson::dom::object object, ParseObject(row, line));
      names.clear();
      for (const auto [name, value] : object) {
        if ((ignores_vectors_ || name != embedding_field_) && (ignores_ids_ || name != id_field_)) {
          names.emplace_back(name);
        }
      }
      visit(names);
    }
  }

  absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) override {
    std::vector<RowRange> ranges;
    uint32_t stored_attribute_mask = 0;
    LineCursor cursor(source_, 0);
    for (uint64_t row = 0;; ++row) {
      ASSIGN_OR_RETURN(const std::string_view line, cursor.ReadLine());
      if (line.empty()) break;
      if (row % max_row_count == 0) ranges.push_back({row, 0, cursor.line_offset()});
      ++ranges.back().row_count;
      RETURN_IF_ERROR(AddStoredAttributes(row, line, stored_attribute_mask));
    }
    for (RowRange& range : ranges) range.stored_attribute_mask = stored_attribute_mask;
    return ranges;
  }

  absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) override {
    VectorBatch batch{Matrix(0, schema_.dimension)};
    // A component takes at least two bytes, which bounds the reservation by the file size.
    batch.vectors.ReserveRows(
        std::min(range.row_count, source_.size() / (2 * schema_.dimension + 1)));
    LineCursor cursor(source_, range.byte_offset);
    for (uint64_t row = range.first_row; row < range.first_row + range.row_count; ++row) {
      ASSIGN_OR_RETURN(const std::string_view line, cursor.ReadLine());
      if (line.empty()) return MakeRowError(row, "the file ends before this row");
      ASSIGN_OR_RETURN(const simdjson::dom::object object, ParseObject(row, line));
      if (ignores_vectors_) {
        RETURN_IF_ERROR(CheckHasFieldsOfFirstRow(row, object));
      } else {
        RETURN_IF_ERROR(AppendEmbedding(row, object, batch.vectors));
        RETURN_IF_ERROR(CheckOtherFields(row, object));
      }
      if (!ignores_ids_) RETURN_IF_ERROR(AppendId(row, object, batch));
      if (!attribute_fields_.empty()) batch.attribute_tuples.emplace_back();
      for (size_t index = 0; const AttributeField& field : attribute_fields_) {
        const bool file_has_field = (range.stored_attribute_mask >> index++ & 1) != 0;
        RETURN_IF_ERROR(AppendAttribute(row, field.name,
                                        DecodeAttributeKey(object, field, file_has_field),
                                        batch.attribute_tuples.back()));
      }
    }
    return batch;
  }

 private:
  // The result is valid until the next call.
  absl::StatusOr<simdjson::dom::object> ParseObject(uint64_t row, std::string_view line) {
    simdjson::dom::object object;
    const simdjson::error_code error = ParseJson(parser_, line).get(object);
    if (error == simdjson::SUCCESS) {
      return IsRowOfGet(object) ? FlattenRowOfGet(row, object) : object;
    }
    return MakeRowError(row, absl::StrCat("expected one JSON object on the line, in UTF-8 (",
                                          simdjson::error_message(error), ")"));
  }

  // Returns the id, the vector and the attributes as the fields of one object.
  absl::StatusOr<simdjson::dom::object> FlattenRowOfGet(uint64_t row,
                                                        simdjson::dom::object object) {
    simdjson::dom::object attributes;
    if (object["attributes"].get(attributes) != simdjson::SUCCESS) {
      return MakeRowError(row, "`flashvec get` did not find this id; remove the row");
    }
    std::string json = simdjson::minify(attributes);
    json.back() = attributes.size() > 0 ? ',' : ' ';
    for (const std::string_view name : {"id", "vector"}) {
      const std::string value = simdjson::minify(object[name].value_unsafe());
      if (simdjson::dom::element attribute; attributes[name].get(attribute) != simdjson::SUCCESS) {
        absl::StrAppend(&json, "\"", name, "\":", value, ",");
      } else if (simdjson::minify(attribute) != value) {
        return MakeRowError(row, absl::StrCat("a field and an attribute are named '", name, "'"));
      }
    }
    json.back() = '}';
    if (parser_.parse(json).get(object) == simdjson::SUCCESS) return object;
    return MakeRowError(row, "the row is not a result of `flashvec get`");
  }

  // Updates a RowRange::stored_attribute_mask. Parses only a line that can have a new field.
  absl::Status AddStoredAttributes(uint64_t row, std::string_view line, uint32_t& mask) {
    for (size_t index = 0; index < attribute_fields_.size(); ++index) {
      const std::string& name = attribute_fields_[index].name;
      if ((mask >> index & 1) != 0 ||
          (!absl::StrContains(line, name) && !absl::StrContains(line, '\\'))) {
        continue;
      }
      ASSIGN_OR_RETURN(const simdjson::dom::object object, ParseObject(row, line));
      if (object[name].error() == simdjson::SUCCESS) mask |= 1U << index;
    }
    return absl::OkStatus();
  }

  // The field with the ids may be missing in the first row.
  absl::Status CheckHasOnlyEmbedding(uint64_t row, simdjson::dom::object object) const {
    if (!schema_.other_columns.empty() || accepts_ambiguous_columns_) return absl::OkStatus();
    for (const auto [name, value] : object) {
      if (name == embedding_field_) continue;
      return MakeRowError(
          row, "row 0 has no id, but " + DescribeIdCandidates(std::vector{std::string(name)}));
    }
    return absl::OkStatus();
  }

  absl::Status CheckHasFieldsOfFirstRow(uint64_t row, simdjson::dom::object object) const {
    constexpr std::string_view kRule = "; every row of an update must have the same fields";
    for (const std::string& name : schema_.other_columns) {
      if (object[name].error() == simdjson::SUCCESS) continue;
      return MakeRowError(row, absl::StrCat("field '", name, "' is missing", kRule));
    }
    for (const auto [name, value] : object) {
      if (name == id_field_ || std::ranges::count(schema_.other_columns, name) > 0) continue;
      return MakeRowError(row, absl::StrCat("field '", name, "' is not in the first row", kRule));
    }
    return absl::OkStatus();
  }

  absl::Status CheckNoOtherVector(uint64_t row, simdjson::dom::object object) const {
    for (const auto [name, value] : object) {
      if (name == embedding_field_ || GetVectorDimension(value) != schema_.dimension) continue;
      // A list of ids may have that length by chance.
      if (IsIntegerList(value) && !IsIntegerList(object[embedding_field_].value_unsafe())) continue;
      return MakeRowError(row, DescribeQueryColumnConflict(embedding_field_, name));
    }
    return absl::OkStatus();
  }

  // The field with the embeddings may be null or missing in the first row.
  absl::Status CheckOtherFields(uint64_t row, simdjson::dom::object object) const {
    if (!is_embedding_field_inferred_ || accepts_ambiguous_columns_) return absl::OkStatus();
    if (is_embedding_field_preferred_) return CheckNoOtherVector(row, object);
    const size_t max_size = options_.is_query_log ? schema_.dimension : SIZE_MAX;
    std::vector<ColumnDescription> columns;
    for (const auto [name, value] : object) {
      columns.push_back(
          {.name = std::string(name),
           .can_encode_vector = !GetNumber(value) && !value.is_bool(),
           .contains_vector =
               value.is_string()
                   ? !options_.is_query_log &&
                         MayBeVectorText(value.get_string().value_unsafe(), schema_.dimension)
                   : GetMaxNumberListSize(value, max_size) >= schema_.dimension});
    }
    const absl::Status status = CheckEmbeddingIsUnambiguous(columns, embedding_field_, options_);
    return status.ok() ? status : MakeRowError(row, status.message());
  }

  absl::StatusOr<Embedding> GetEmbedding(uint64_t row, simdjson::dom::object object) const {
    using simdjson::SUCCESS;
    const auto field = object[embedding_field_];
    const bool is_spark_vector = field.error() == SUCCESS && IsSparkVector(field.value_unsafe());
    Embedding embedding;
    if ((is_spark_vector ? field["values"] : field).get(embedding.components) != SUCCESS) {
      return MakeRowError(
          row, absl::StrCat("field '", embedding_field_, "' is missing or not an array"));
    }
    embedding.dimension = embedding.components.size();
    if (!is_spark_vector || field["type"].get_int64().value_unsafe() == kSparkDenseVectorType) {
      return embedding;
    }
    if (field["size"].get(embedding.dimension) != SUCCESS ||
        field["indices"].get(embedding.indices.emplace()) != SUCCESS ||
        embedding.components.size() > embedding.dimension) {
      return MakeRowError(row, "a sparse vector must have a size, indices and at most size values");
    }
    return embedding;
  }

  absl::Status AppendEmbedding(uint64_t row, simdjson::dom::object object, Matrix& vectors) const {
    ASSIGN_OR_RETURN(const Embedding embedding, GetEmbedding(row, object));
    if (embedding.dimension != schema_.dimension) {
      return MakeRowDimensionError(row, embedding.dimension, schema_.dimension);
    }
    vectors.ResizeRows(vectors.row_count() + 1);
    const std::span<float> vector = vectors.row(vectors.row_count() - 1);
    const absl::Status status = DecodeEmbedding(row, embedding, vector);
    const auto is_nan = [](float component) { return std::isnan(component); };
    return accepts_invalid_vectors_ && std::ranges::any_of(vector, is_nan) ? absl::OkStatus()
                                                                           : status;
  }

  absl::Status AppendId(uint64_t row, simdjson::dom::object object, VectorBatch& batch) const {
    simdjson::dom::element element;
    const bool has_id = object[id_field_].get(element) == simdjson::SUCCESS;
    if (has_id != schema_.has_ids) {
      return MakeRowError(has_id ? 0 : row, absl::StrCat("field '", id_field_, "' is missing"));
    }
    if (!has_id) return CheckHasOnlyEmbedding(row, object);
    const absl::StatusOr<absl::int128> id = DecodeId(id_field_, element);
    if (!id.ok()) return MakeRowError(row, id.status().message());
    batch.ids.push_back(static_cast<uint64_t>(*id));
    batch.id_range.AddValue(*id);
    return absl::OkStatus();
  }

  const ByteSource source_;
  VectorReaderOptions options_;
  simdjson::dom::parser parser_;
  VectorSchema schema_{.element_type = ElementType::kFloat64};
  std::string embedding_field_;
  std::string id_field_ = "id";
  bool ignores_ids_ = false;
  bool ignores_vectors_ = false;
  bool is_embedding_field_inferred_ = false;
  bool is_embedding_field_preferred_ = false;
  bool accepts_invalid_vectors_ = false;
  bool accepts_ambiguous_columns_ = false;
  std::vector<AttributeField> attribute_fields_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<VectorReader>> OpenJsonLinesReader(
    std::string_view path, const ByteSource& source, const VectorReaderOptions& options) {
  auto reader = std::make_unique<JsonLinesReader>(source);
  RETURN_IF_ERROR(reader->Initialize(path, options));
  return reader;
}

}  // namespace flashvec
