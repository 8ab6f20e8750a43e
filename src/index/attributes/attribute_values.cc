#include "index/attributes/attribute_values.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_dictionary.h"

namespace flashvec {
namespace {

// By v1::AttributeType.
constexpr KeyType kKeyTypes[] = {KeyType::kNull,      KeyType::kBoolean,     KeyType::kInteger,
                                 KeyType::kString,    KeyType::kFloat,       KeyType::kDate,
                                 KeyType::kTimestamp, KeyType::kIntegerList, KeyType::kStringList};

// Appends a zero or an empty string for a null.
void AppendScalar(std::string_view key, v1::AttributeValues& values) {
  switch (values.type()) {
    case v1::ATTRIBUTE_TYPE_BOOLEAN:
      return values.add_bool_values(key == MakeBooleanKey(true));
    case v1::ATTRIBUTE_TYPE_FLOAT:
      if (key.empty()) return values.add_float_values(0);
      return values.add_float_values(IsIntegerKey(key) ? static_cast<double>(DecodeIntegerKey(key))
                                                       : DecodeFloatKey(key));
    case v1::ATTRIBUTE_TYPE_STRING:
    case v1::ATTRIBUTE_TYPE_STRING_LIST:
      if (!key.empty()) key.remove_prefix(1);
      values.mutable_string_data()->append(key);
      return values.add_string_sizes(key.size());
    default:
      return values.add_int_values(key.empty() ? 0 : DecodeIntegerKey(key));
  }
}

// The size of the field that `values.type()` selects. Without a type, that of the largest.
int CountValuesOfType(const v1::AttributeValues& values) {
  switch (values.type()) {
    case v1::ATTRIBUTE_TYPE_UNSPECIFIED:
      return std::max({values.bool_values_size(), values.int_values_size(),
                       values.float_values_size(), values.string_sizes_size()});
    case v1::ATTRIBUTE_TYPE_BOOLEAN:
      return values.bool_values_size();
    case v1::ATTRIBUTE_TYPE_FLOAT:
      return values.float_values_size();
    case v1::ATTRIBUTE_TYPE_STRING:
    case v1::ATTRIBUTE_TYPE_STRING_LIST:
      return values.string_sizes_size();
    default:
      return values.int_values_size();
  }
}

uint64_t SumSizes(const google::protobuf::RepeatedField<uint32_t>& sizes) {
  return std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
}

template <typename... Arguments>
absl::Status FormatError(const absl::FormatSpec<Arguments...>& format,
                         const Arguments&... arguments) {
  return absl::InvalidArgumentError(absl::StrFormat(format, arguments...));
}

}  // namespace

std::string MakeValueKey(const v1::AttributeValue& value) {
  if (value.has_bool_value()) return MakeBooleanKey(value.bool_value());
  if (value.has_int_value()) return MakeIntegerKey(value.int_value());
  if (value.has_string_value()) return MakeStringKey(value.string_value());
  if (value.has_float_value()) return MakeFloatKey(value.float_value());
  if (value.has_date_value()) return MakeIntegerKey(value.date_value(), KeyType::kDate);
  if (!value.has_timestamp_value()) return "";
  return MakeIntegerKey(value.timestamp_value(), KeyType::kTimestamp);
}

v1::AttributeValue MakeKeyValue(std::string_view key) {
  v1::AttributeValue value;
  const KeyType type = GetKeyType(key);
  if (type == KeyType::kBoolean) value.set_bool_value(key == MakeBooleanKey(true));
  if (type == KeyType::kInteger) value.set_int_value(DecodeIntegerKey(key));
  if (type == KeyType::kString) value.set_string_value(key.substr(1));
  if (type == KeyType::kFloat) value.set_float_value(DecodeFloatKey(key));
  if (type == KeyType::kDate) value.set_date_value(DecodeIntegerKey(key));
  if (type == KeyType::kTimestamp) value.set_timestamp_value(DecodeIntegerKey(key));
  return value;
}

v1::AttributeValues CreateAttributeValues(const pb::AttributeColumn& column) {
  v1::AttributeValues values;
  values.set_name(column.name());
  values.set_type(static_cast<v1::AttributeType>(
      std::ranges::find(kKeyTypes, GetColumnType(column)) - kKeyTypes));
  return values;
}

void AppendAttributeValue(std::string_view key, v1::AttributeValues& values) {
  values.add_is_null(key.empty());
  if (values.type() != v1::ATTRIBUTE_TYPE_INTEGER_LIST &&
      values.type() != v1::ATTRIBUTE_TYPE_STRING_LIST) {
    return AppendScalar(key, values);
  }
  uint32_t size = 0;
  VisitScalarKeys(key, [&](std::string_view element) {
    AppendScalar(element, values);
    ++size;
  });
  values.add_list_sizes(size);
}

absl::Status CheckAttributeSizes(const v1::AttributeValues& values, int row_count) {
  if (!v1::AttributeType_IsValid(values.type())) {
    return FormatError("attribute '%s' has the unknown type %d", values.name(), values.type());
  }
  const int value_count = CountValuesOfType(values);
  if (values.bool_values_size() + values.int_values_size() + values.float_values_size() +
          values.string_sizes_size() >
      value_count) {
    return FormatError("attribute '%s' has values of several types", values.name());
  }
  if (!values.is_null().empty() && values.is_null_size() != row_count) {
    return FormatError("is_null of attribute '%s' has %d values for %d ids", values.name(),
                       values.is_null_size(), row_count);
  }
  const bool has_lists = !values.list_sizes().empty();
  const int value_row_count = has_lists ? values.list_sizes_size() : value_count;
  const bool is_all_null = std::ranges::count(values.is_null(), true) == row_count;
  if (value_row_count != row_count && (value_row_count > 0 || !is_all_null)) {
    return FormatError("attribute '%s' has %d values for %d ids", values.name(), value_row_count,
                       row_count);
  }
  if (has_lists && std::cmp_not_equal(SumSizes(values.list_sizes()), value_count)) {
    return FormatError("attribute '%s' has %d elements; list_sizes adds up to %d", values.name(),
                       value_count, SumSizes(values.list_sizes()));
  }
  const uint64_t string_bytes = SumSizes(values.string_sizes());
  if (string_bytes == values.string_data().size()) return absl::OkStatus();
  return FormatError("string_data of attribute '%s' has %d bytes; string_sizes adds up to %d",
                     values.name(), values.string_data().size(), string_bytes);
}

absl::StatusOr<std::string> AttributeValueReader::ReadNextKey() {
  const int row = row_++;
  absl::StatusOr<std::string> key = "";
  if (values_->list_sizes().empty()) {
    key = ReadNextScalarKey();
  } else if (const uint32_t size = values_->list_sizes(row); size > kMaxAttributeListSize) {
    return FormatError("the list has %d elements; the limit is %d", size, kMaxAttributeListSize);
  } else {
    std::vector<std::string> elements(size);
    for (std::string& element : elements) element = ReadNextScalarKey();
    key = MakeListKey(elements);
  }
  if (!values_->is_null().empty() && values_->is_null(row)) return std::string();
  return key;
}

std::string AttributeValueReader::ReadNextScalarKey() {
  const v1::AttributeValues& values = *values_;
  const int index = value_index_++;
  if (!values.bool_values().empty()) return MakeBooleanKey(values.bool_values(index));
  if (!values.float_values().empty()) return MakeFloatKey(values.float_values(index));
  if (!values.int_values().empty()) {
    const KeyType type = kKeyTypes[values.type()];
    return MakeIntegerKey(values.int_values(index), IsNumericType(type) ? type : KeyType::kInteger);
  }
  if (values.string_sizes().empty()) return "";
  const std::string_view text =
      std::string_view(values.string_data()).substr(string_offset_, values.string_sizes(index));
  string_offset_ += text.size();
  return MakeStringKey(text);
}

}  // namespace flashvec
