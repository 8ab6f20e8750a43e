#include "client/attribute_messages.h"

#include <algorithm>
#include <string_view>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

void AppendValue(bool value, v1::AttributeValues& message) { message.add_bool_values(value); }
void AppendValue(int64_t value, v1::AttributeValues& message) { message.add_int_values(value); }
void AppendValue(double value, v1::AttributeValues& message) { message.add_float_values(value); }

void AppendValue(const std::string& value, v1::AttributeValues& message) {
  message.add_string_sizes(value.size());
  message.mutable_string_data()->append(value);
}

template <typename Unit>
void AppendValue(std::chrono::sys_time<Unit> value, v1::AttributeValues& message) {
  message.add_int_values(value.time_since_epoch().count());
}

template <typename Element>
void AppendValue(const std::vector<Element>& elements, v1::AttributeValues& message) {
  message.add_list_sizes(elements.size());
  for (const Element& element : elements) AppendValue(element, message);
}

// The alternatives of AttributeValue have the order of the enum.
v1::AttributeType GetType(const AttributeValue& value) {
  return static_cast<v1::AttributeType>(value.index() + 1);
}

bool IsEmptyList(const AttributeValue& value) {
  if (const auto* integers = std::get_if<std::vector<int64_t>>(&value)) return integers->empty();
  const auto* strings = std::get_if<std::vector<std::string>>(&value);
  return strings != nullptr && strings->empty();
}

template <typename Value>
absl::Status AppendValues(const AttributeArray& attribute, v1::AttributeValues& message) {
  const Value empty_value{};
  const bool has_lists = message.type() >= v1::ATTRIBUTE_TYPE_INTEGER_LIST;
  for (size_t row = 0; row < attribute.values.size(); ++row) {
    const std::optional<AttributeValue>& element = attribute.values[row];
    const bool is_empty = !element || (has_lists && IsEmptyList(*element));
    const Value* value = is_empty ? &empty_value : std::get_if<Value>(&*element);
    if (value == nullptr) {
      return absl::InvalidArgumentError(
          absl::StrFormat("row %d, attribute '%s': the value has another type than those before it",
                          row, attribute.name));
    }
    AppendValue(*value, message);
  }
  return absl::OkStatus();
}

template <typename Value>
Value GetElement(const google::protobuf::RepeatedField<Value>& values, int index) {
  return index < values.size() ? values[index] : Value();
}

class ValueDecoder {
 public:
  explicit ValueDecoder(const v1::AttributeValues& message)
      : message_(message), string_data_(message.string_data()) {}

  // Rows ascend from 0.
  AttributeValue ReadRow(int row) {
    switch (message_.type()) {
      case v1::ATTRIBUTE_TYPE_BOOLEAN:
        return GetElement(message_.bool_values(), row);
      case v1::ATTRIBUTE_TYPE_FLOAT:
        return GetElement(message_.float_values(), row);
      case v1::ATTRIBUTE_TYPE_STRING:
        return ReadString();
      case v1::ATTRIBUTE_TYPE_DATE:
        return Date(std::chrono::days(ReadInteger()));
      case v1::ATTRIBUTE_TYPE_TIMESTAMP:
        return Timestamp(std::chrono::microseconds(ReadInteger()));
      case v1::ATTRIBUTE_TYPE_INTEGER_LIST:
        return ReadList(row, message_.int_values_size(), &ValueDecoder::ReadInteger);
      case v1::ATTRIBUTE_TYPE_STRING_LIST:
        return ReadList(row, message_.string_sizes_size(), &ValueDecoder::ReadString);
      default:
        return ReadInteger();
    }
  }

 private:
  int64_t ReadInteger() { return GetElement(message_.int_values(), index_++); }

  std::string ReadString() {
    std::string text(string_data_.substr(0, GetElement(message_.string_sizes(), index_++)));
    string_data_.remove_prefix(text.size());
    return text;
  }

  template <typename Element>
  std::vector<Element> ReadList(int row, int element_count, Element (ValueDecoder::*read)()) {
    std::vector<Element> elements(
        std::min<size_t>(GetElement(message_.list_sizes(), row), element_count - index_));
    for (Element& element : elements) element = (this->*read)();
    return elements;
  }

  const v1::AttributeValues& message_;
  std::string_view string_data_;
  int index_ = 0;
};

}  // namespace

absl::Status EncodeAttributeArray(const AttributeArray& attribute, v1::AttributeValues& message) {
  message.set_name(attribute.name);
  const AttributeValue* typed_value = nullptr;
  for (const std::optional<AttributeValue>& value : attribute.values) {
    message.add_is_null(!value);
    if (value && (typed_value == nullptr || IsEmptyList(*typed_value))) typed_value = &*value;
  }
  if (std::ranges::count(message.is_null(), true) == 0) message.clear_is_null();
  if (typed_value == nullptr) return absl::OkStatus();
  message.set_type(GetType(*typed_value));
  return std::visit(
      [&]<typename Value>(const Value&) { return AppendValues<Value>(attribute, message); },
      *typed_value);
}

std::vector<AttributeArray> DecodeAttributeArrays(
    const google::protobuf::RepeatedPtrField<v1::AttributeValues>& messages) {
  std::vector<AttributeArray> attributes;
  for (const v1::AttributeValues& message : messages) {
    auto& values = attributes.emplace_back(message.name()).values;
    values.reserve(message.is_null_size());
    ValueDecoder decoder(message);
    for (int row = 0; row < message.is_null_size(); ++row) {
      values.emplace_back(decoder.ReadRow(row));
      if (message.is_null(row)) values.back().reset();
    }
  }
  return attributes;
}

}  // namespace flashvec
