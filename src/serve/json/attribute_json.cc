#include "serve/json/attribute_json.h"

#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Returns ATTRIBUTE_TYPE_UNSPECIFIED if all rows are null.
v1::AttributeType InferType(simdjson::dom::array rows) {
  v1::AttributeType type = v1::ATTRIBUTE_TYPE_UNSPECIFIED;
  for (const JsonValue row : rows) {
    if (row.is_bool()) return v1::ATTRIBUTE_TYPE_BOOLEAN;
    if (row.is_string()) return v1::ATTRIBUTE_TYPE_STRING;
    if (row.is_number()) {
      if (!row.is_uint64() && !GetExactInteger(row)) return v1::ATTRIBUTE_TYPE_FLOAT;
      type = v1::ATTRIBUTE_TYPE_INTEGER;
    } else if (row.is_array()) {
      if (row.at(0).is_string()) return v1::ATTRIBUTE_TYPE_STRING_LIST;
      type = v1::ATTRIBUTE_TYPE_INTEGER_LIST;
    }
  }
  return type;
}

bool IsList(v1::AttributeType type) { return type >= v1::ATTRIBUTE_TYPE_INTEGER_LIST; }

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
    case v1::ATTRIBUTE_TYPE_FLOAT:
      if (!is_null && !value.is_number()) return CreateValueError(value, "a number");
      values.add_float_values(is_null ? 0 : value.get_double().value_unsafe());
      break;
    case v1::ATTRIBUTE_TYPE_STRING:
    case v1::ATTRIBUTE_TYPE_STRING_LIST: {
      if (!is_null && !value.is_string()) return CreateValueError(value, "a string");
      const std::string_view text = is_null ? "" : value.get_string().value_unsafe();
      values.add_string_sizes(text.size());
      values.mutable_string_data()->append(text);
      break;
    }
    default:
      const std::optional<int64_t> integer = is_null ? 0 : GetExactInteger(value);
      if (!integer) return CreateValueError(value, "a signed 64-bit integer");
      values.add_int_values(*integer);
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

absl::Status ReadAttributeValues(JsonValue column, v1::AttributeValues& values) {
  ASSIGN_OR_RETURN(const auto rows, GetArray(column));
  values.set_type(InferType(rows));
  for (const JsonValue row : rows) {
    if (const absl::Status status = AppendRow(row, values); !status.ok()) {
      return AddContext(status, absl::StrCat("row ", values.is_null_size() - 1));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
