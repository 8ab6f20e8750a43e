#include "serve/json/response_json.h"

#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <string_view>

#include <absl/log/log.h>
#include <absl/strings/str_cat.h>
#include <absl/time/time.h>

#include "flashvec/v1/search.pb.h"
#include "index/attributes/key_conversion.h"
#include "serve/json/json_string.h"

namespace flashvec {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Writes the shortest text that converts back to `number`. A library that first builds a document
// would take longer than the search itself.
template <typename Number>
void AppendNumber(Number number, std::string& json) {
  if (!std::isfinite(number)) {
    json += std::isnan(number) ? R"("NaN")" : number > 0 ? R"("Infinity")" : R"("-Infinity")";
    return;
  }
  std::array<char, 32> text;
  json.append(text.data(), std::to_chars(text.begin(), text.end(), number).ptr - text.data());
}

void AppendQuotedNumber(auto number, std::string& json) {
  json += '"';
  AppendNumber(number, json);
  json += '"';
}

// The shortest text of a large float may be an integer, which a request could not contain.
void AppendFloatAttribute(double number, std::string& json) {
  if (!std::isfinite(number) || std::abs(number) < 0x1p53) return AppendNumber(number, json);
  std::array<char, 32> text;
  json.append(text.data(),
              std::to_chars(text.begin(), text.end(), number, std::chars_format::scientific).ptr);
}

void AppendArray(int size, const auto& append_element, std::string& json) {
  json += '[';
  for (int index = 0; index < size; ++index) {
    if (index > 0) json += ',';
    append_element(index);
  }
  json += ']';
}

// `values` was created by this process, so its sizes are consistent.
void AppendAttribute(const v1::AttributeValues& values, std::string& json) {
  int value_index = 0;
  std::string_view string_data = values.string_data();
  const auto append_time = [&](std::string_view format, absl::Duration unit, int index) {
    const absl::Time time = absl::UnixEpoch() + unit * values.int_values(index);
    json += absl::FormatTime(format, time, absl::UTCTimeZone());
  };
  const auto append_scalar = [&](int /*position*/) {
    const int index = value_index++;
    switch (values.type()) {
      case v1::ATTRIBUTE_TYPE_BOOLEAN:
        json += values.bool_values(index) ? "true" : "false";
        break;
      case v1::ATTRIBUTE_TYPE_FLOAT:
        return AppendFloatAttribute(values.float_values(index), json);
      case v1::ATTRIBUTE_TYPE_STRING:
      case v1::ATTRIBUTE_TYPE_STRING_LIST:
        AppendJsonString(string_data.substr(0, values.string_sizes(index)), json);
        return string_data.remove_prefix(values.string_sizes(index));
      case v1::ATTRIBUTE_TYPE_DATE:
        return append_time(R"("%E4Y-%m-%d")", absl::Hours(24), index);
      case v1::ATTRIBUTE_TYPE_TIMESTAMP:
        return append_time(R"("%E4Y-%m-%dT%H:%M:%E*SZ")", absl::Microseconds(1), index);
      default:
        // JavaScript would round a larger number.
        return IsSafeInteger(values.int_values(index))
                   ? AppendNumber(values.int_values(index), json)
                   : AppendQuotedNumber(values.int_values(index), json);
    }
  };
  const auto append_row = [&](int row) {
    const size_t offset = json.size();
    if (values.type() >= v1::ATTRIBUTE_TYPE_INTEGER_LIST) {
      AppendArray(static_cast<int>(values.list_sizes(row)), append_scalar, json);
    } else {
      append_scalar(row);
    }
    if (values.is_null(row)) json.replace(offset, std::string::npos, "null");
  };
  AppendArray(values.is_null_size(), append_row, json);
}

class MessageWriter {
 public:
  MessageWriter(const Message& message, std::string& json)
      : message_(message),
        type_(*message.GetDescriptor()),
        reflection_(*message.GetReflection()),
        json_(json) {
    const FieldDescriptor* field = type_.FindFieldByName("has_signed_ids");
    has_signed_ids_ = field != nullptr && reflection_.GetBool(message, field);
  }

  void AppendMessage() {
    json_ += '{';
    for (int index = 0; index < type_.field_count(); ++index) {
      absl::StrAppend(&json_, index > 0 ? ",\"" : "\"", type_.field(index)->name(), "\":");
      AppendField(type_.field(index));
    }
    json_ += '}';
  }

 private:
  void AppendField(const FieldDescriptor* field) {
    if (!field->is_repeated()) return AppendValue(field, 0);
    if (field->message_type() == v1::AttributeValues::descriptor()) return AppendAttributes(field);
    const int size = reflection_.FieldSize(message_, field);
    if (field->name() != "vectors" || size == 0) {
      return AppendArray(size, [&](int index) { AppendValue(field, index); }, json_);
    }
    const auto dimension =
        static_cast<int>(reflection_.GetUInt32(message_, type_.FindFieldByName("dimension")));
    const auto append_vector = [&](int row) {
      AppendArray(
          dimension, [&](int index) { AppendValue(field, row * dimension + index); }, json_);
    };
    AppendArray(size / dimension, append_vector, json_);
  }

  void AppendAttributes(const FieldDescriptor* field) {
    json_ += '{';
    for (int index = 0; index < reflection_.FieldSize(message_, field); ++index) {
      const auto& values = static_cast<const v1::AttributeValues&>(
          reflection_.GetRepeatedMessage(message_, field, index));
      if (index > 0) json_ += ',';
      AppendJsonString(values.name(), json_);
      json_ += ':';
      AppendAttribute(values, json_);
    }
    json_ += '}';
  }

  // `index` selects an element of a repeated field, and is ignored otherwise.
  void AppendValue(const FieldDescriptor* field, int index) {
#define FLASHVEC_GET_VALUE(Type)                                                \
  (field->is_repeated() ? reflection_.GetRepeated##Type(message_, field, index) \
                        : reflection_.Get##Type(message_, field))
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT32:
        return AppendNumber(FLASHVEC_GET_VALUE(UInt32), json_);
      case FieldDescriptor::CPPTYPE_UINT64:
        if (has_signed_ids_ && field->name() == "ids") {
          return AppendQuotedNumber(static_cast<int64_t>(FLASHVEC_GET_VALUE(UInt64)), json_);
        }
        return AppendQuotedNumber(FLASHVEC_GET_VALUE(UInt64), json_);
      case FieldDescriptor::CPPTYPE_FLOAT:
        return AppendNumber(FLASHVEC_GET_VALUE(Float), json_);
      case FieldDescriptor::CPPTYPE_DOUBLE:
        return AppendNumber(FLASHVEC_GET_VALUE(Double), json_);
      case FieldDescriptor::CPPTYPE_BOOL:
        json_ += FLASHVEC_GET_VALUE(Bool) ? "true" : "false";
        return;
      case FieldDescriptor::CPPTYPE_STRING:
        return AppendJsonString(FLASHVEC_GET_VALUE(String), json_);
      case FieldDescriptor::CPPTYPE_MESSAGE:
        return MessageWriter(FLASHVEC_GET_VALUE(Message), json_).AppendMessage();
      default:
        LOG(FATAL) << field->full_name() << " has no JSON form";
    }
#undef FLASHVEC_GET_VALUE
  }

  const Message& message_;
  const google::protobuf::Descriptor& type_;
  const google::protobuf::Reflection& reflection_;
  std::string& json_;
  bool has_signed_ids_ = false;
};

}  // namespace

std::string FormatResponseJson(const Message& response) {
  std::string json;
  MessageWriter(response, json).AppendMessage();
  json += '\n';
  return json;
}

}  // namespace flashvec
