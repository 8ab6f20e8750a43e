#include "serve/json/attribute_json.h"

#include <algorithm>

#include "index/attributes/key_conversion.h"
#include "serve/json/float_literal.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Returns ATTRIBUTE_TYPE_UNSPECIFIED for a null or a nested value.
v1::AttributeType GetScalarType(JsonValue value) {
  if (value.is_bool()) return v1::ATTRIBUTE_TYPE_BOOLEAN;
  if (value.is_string()) return v1::ATTRIBUTE_TYPE_STRING;
  if (value.is_bigint()) return v1::ATTRIBUTE_TYPE_FLOAT;
  if (!value.is_number()) return v1::ATTRIBUTE_TYPE_UNSPECIFIED;
  return value.is_uint64() || GetExactInteger(value) ? v1::ATTRIBUTE_TYPE_INTEGER
                                                     : v1::ATTRIBUTE_TYPE_FLOAT;
}

// Returns ATTRIBUTE_TYPE_UNSPECIFIED if all rows are null. A string of ParseNumberString is a
// number beside another number. Otherwise it stays a string, which the node converts to its
// attribute's type.
v1::AttributeType InferType(simdjson::dom::array rows) {
  v1::AttributeType type = v1::ATTRIBUTE_TYPE_UNSPECIFIED;
  bool has_list = false;
  bool has_number_string = false;
  bool has_float = false;
  const auto add_scalar = [&](JsonValue value) {
    const v1::AttributeType scalar_type = GetScalarType(value);
    if (std::string_view text; value.get(text) == simdjson::SUCCESS) {
      if (const std::optional<std::string> key = ParseNumberString(text)) {
        has_number_string = true;
        has_float |= !IsIntegerKey(*key);
        return;
      }
    }
    has_float |= scalar_type == v1::ATTRIBUTE_TYPE_FLOAT;
    if (type == v1::ATTRIBUTE_TYPE_UNSPECIFIED || value.is_string()) type = scalar_type;
  };
  for (const JsonValue row : rows) {
    if (simdjson::dom::array elements; row.get(elements) == simdjson::SUCCESS) {
      has_list |= type == v1::ATTRIBUTE_TYPE_UNSPECIFIED;
      for (const JsonValue element : elements) add_scalar(element);
    } else {
      add_scalar(row);
    }
  }
  if (type == v1::ATTRIBUTE_TYPE_UNSPECIFIED && has_number_string) type = v1::ATTRIBUTE_TYPE_STRING;
  if (has_list) {
    return type == v1::ATTRIBUTE_TYPE_STRING ? v1::ATTRIBUTE_TYPE_STRING_LIST
                                             : v1::ATTRIBUTE_TYPE_INTEGER_LIST;
  }
  return type == v1::ATTRIBUTE_TYPE_INTEGER && has_float ? v1::ATTRIBUTE_TYPE_FLOAT : type;
}

bool HasLargeFloatLiteral(simdjson::dom::array rows) {
  return std::any_of(rows.begin(), rows.end(),
                     [](JsonValue row) { return ParseLargeFloatLiteral(row).has_value(); });
}

bool IsList(v1::AttributeType type) { return type >= v1::ATTRIBUTE_TYPE_INTEGER_LIST; }

// Returns the key of the numeric `type` with exactly the value of `value`.
std::optional<std::string> ConvertNumber(JsonValue value, KeyType type) {
  if (type == KeyType::kFloat) {
    if (const auto number = ParseLargeFloatLiteral(value)) return MakeFloatKey(*number);
  }
  absl::StatusOr<std::string> key;
  if (value.is_string()) {
    key = MakeStringKey(value.get_string().value_unsafe());
  } else if (value.is_int64()) {
    key = MakeIntegerKey(value.get_int64().value_unsafe());
  } else if (value.is_uint64()) {
    key = ParseDecimalKey(simdjson::minify(value));
  } else if (value.is_number()) {
    key = MakeFloatKey(value.get_double().value_unsafe());
  }
  if (key.ok()) key = ConvertKey(*key, type);
  return key.ok() ? std::optional(*std::move(key)) : std::nullopt;
}

// A null appends the placeholder that its row needs.
absl::Status AppendScalar(JsonValue value, v1::AttributeValues& values) {
  const bool is_null = value.is_null() && !IsList(values.type());
  switch (values.type()) {
    case v1::ATTRIBUTE_TYPE_UNSPECIFIED:
      return is_null ? absl::OkStatus() : CreateValueError(value, "a scalar, an array or null");
    case v1::ATTRIBUTE_TYPE_BOOLEAN:
      if (!is_null && !value.is_bool()) return CreateValueError(value, "a boolean");
      values.add_bool_values(!is_null && value.get_bool().value_unsafe());
      break;
    case v1::ATTRIBUTE_TYPE_FLOAT: {
      const auto key = is_null ? MakeFloatKey(0) : ConvertNumber(value, KeyType::kFloat);
      if (!key) return CreateValueError(value, "a number that float64 represents exactly");
      values.add_float_values(DecodeFloatKey(*key));
      break;
    }
    case v1::ATTRIBUTE_TYPE_STRING:
    case v1::ATTRIBUTE_TYPE_STRING_LIST: {
      if (!is_null && !value.is_string()) return CreateValueError(value, "a string");
      const std::string_view text = is_null ? "" : value.get_string().value_unsafe();
      values.add_string_sizes(text.size());
      values.mutable_string_data()->append(text);
      break;
    }
    default:
      const auto key = is_null ? MakeIntegerKey(0) : ConvertNumber(value, KeyType::kInteger);
      if (!key) return CreateValueError(value, "a signed 64-bit integer");
      values.add_int_values(DecodeIntegerKey(*key));
  }
  return absl::OkStatus();
}

absl::Status AppendRow(JsonValue row, v1::AttributeValues& values) {
  values.add_is_null(row.is_null());
  if (!IsList(values.type())) return AppendScalar(row, values);
  uint32_t list_size = 0;
  if (!row.is_null()) {
    ASSIGN_OR_RETURN(const auto elements, GetArray(row));
    for (const JsonValue element : elements) {
      RETURN_IF_ERROR(AppendScalar(element, values));
      ++list_size;
    }
  }
  values.add_list_sizes(list_size);
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadAttributeValues(
    JsonValue column, absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute,
    v1::AttributeValues& values) {
  ASSIGN_OR_RETURN(const auto rows, GetArray(column));
  values.set_type(InferType(rows));
  if (values.type() == v1::ATTRIBUTE_TYPE_INTEGER && HasLargeFloatLiteral(rows) &&
      is_float_attribute(values.name())) {
    values.set_type(v1::ATTRIBUTE_TYPE_FLOAT);
  }
  for (const JsonValue row : rows) {
    if (const absl::Status status = AppendRow(row, values); !status.ok()) {
      return AddContext(status, absl::StrCat("row ", values.is_null_size() - 1));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
