#include "cli/output/proto_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <nlohmann/json.hpp>

#include "index/metric.h"

namespace flashvec {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using nlohmann::ordered_json;

// `index` selects an element of a repeated field, and is ignored otherwise.
ordered_json ConvertValue(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define FLASHVEC_GET_VALUE(Type)                                              \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return FLASHVEC_GET_VALUE(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return FLASHVEC_GET_VALUE(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return FLASHVEC_GET_VALUE(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return FLASHVEC_GET_VALUE(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return FLASHVEC_GET_VALUE(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return FLASHVEC_GET_VALUE(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return FLASHVEC_GET_VALUE(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return GetEnumName(*field->enum_type(), FLASHVEC_GET_VALUE(EnumValue));
    case FieldDescriptor::CPPTYPE_STRING:
      return FLASHVEC_GET_VALUE(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ConvertToJson(FLASHVEC_GET_VALUE(Message));
  }
#undef FLASHVEC_GET_VALUE
  return nullptr;
}

ordered_json ConvertField(const Message& message, const FieldDescriptor* field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    if (field->has_presence() && !reflection.HasField(message, field)) return nullptr;
    return ConvertValue(message, field, 0);
  }
  ordered_json elements = field->is_map() ? ordered_json::object() : ordered_json::array();
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    ordered_json element = ConvertValue(message, field, index);
    if (field->is_map()) {
      elements[element["key"].get<std::string>()] = element["value"];
    } else {
      elements.push_back(std::move(element));
    }
  }
  return elements;
}

}  // namespace

ordered_json ConvertToJson(const Message& message) {
  ordered_json object = ordered_json::object();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    object[std::string(field->name())] = ConvertField(message, field);
  }
  return object;
}

std::string GetEnumName(const google::protobuf::EnumDescriptor& type, int number) {
  const google::protobuf::EnumValueDescriptor* value = type.FindValueByNumber(number);
  if (value == nullptr) return std::to_string(number);
  if (&type == v1::Metric_descriptor() && number != v1::METRIC_UNSPECIFIED) {
    return std::string(GetMetricName(static_cast<Metric>(number)));
  }
  const std::string_view prefix = absl::StripSuffix(type.value(0)->name(), "UNSPECIFIED");
  return absl::AsciiStrToLower(absl::StripPrefix(value->name(), prefix));
}

}  // namespace flashvec
