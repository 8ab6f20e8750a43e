#include "serve/json/request_json.h"

#include <algorithm>
#include <limits>
#include <string>

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "serve/json/attribute_json.h"
#include "serve/json/filter_json.h"
#include "serve/json/float_literal.h"
#include "util/name.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// A request has lists of attribute names, and no other lists of strings.
constexpr int kMaxStringCount = 1024;

// Accepts a decimal string too, which is the only exact form in some languages.
absl::StatusOr<absl::int128> ReadInteger(JsonValue value, absl::int128 min_value,
                                         uint64_t max_value) {
  std::optional<absl::int128> integer = GetExactInteger(value);
  if (value.is_uint64()) integer = value.get_uint64().value_unsafe();
  if (absl::int128 parsed;
      value.is_string() && absl::SimpleAtoi(value.get_string().value_unsafe(), &parsed)) {
    // An id such as "00123" would return as another text, and may be that of another row.
    if (absl::StrCat(parsed) != value.get_string().value_unsafe()) {
      return CreateValueError(value, "an integer without leading zeros, spaces or a plus sign");
    }
    integer = parsed;
  }
  if (integer && *integer >= min_value && *integer <= max_value) return *integer;
  return CreateValueError(value, absl::StrCat("an integer from ", min_value, " to ", max_value));
}

class RequestReader {
 public:
  RequestReader(absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute,
                Message& request)
      : is_float_attribute_(is_float_attribute),
        request_(request),
        type_(*request.GetDescriptor()),
        reflection_(*request.GetReflection()) {}

  absl::Status ReadFields(JsonValue root) {
    ASSIGN_OR_RETURN(const auto object, GetObject(root));
    absl::flat_hash_set<const FieldDescriptor*> fields;
    for (const auto [name, value] : object) {
      const FieldDescriptor* field = type_.FindFieldByName(name);
      if (field == nullptr) field = type_.FindFieldByCamelcaseName(name);
      if (field == nullptr || !fields.insert(field).second) {
        return absl::InvalidArgumentError(absl::StrCat(
            "'", name, field == nullptr ? "' is no field of " : "' repeats a field of ",
            type_.name()));
      }
      if (!value.is_null()) RETURN_IF_ERROR(AddContext(ReadField(field, value), field->name()));
    }
    return SetInferredFields();
  }

 private:
  absl::Status ReadField(const FieldDescriptor* field, JsonValue value) {
    if (field->message_type() == v1::Filter::descriptor()) {
      ASSIGN_OR_RETURN(static_cast<v1::Filter&>(*reflection_.MutableMessage(&request_, field)),
                       ReadFilter(value, is_float_attribute_));
      return absl::OkStatus();
    }
    if (field->message_type() == v1::AttributeValues::descriptor()) {
      return ReadAttributes(field, value);
    }
    if (!field->is_repeated()) return ReadScalar(field, value);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_FLOAT && value.at(0).is_array()) {
      return ReadMatrix(field, value);
    }
    return ReadArray(field, value);
  }

  absl::Status ReadAttributes(const FieldDescriptor* field, JsonValue value) {
    ASSIGN_OR_RETURN(const auto columns, GetObject(value));
    for (const auto [name, column] : columns) {
      auto& values = static_cast<v1::AttributeValues&>(*reflection_.AddMessage(&request_, field));
      values.set_name(name);
      RETURN_IF_ERROR(AddContext(ReadAttributeValues(column, is_float_attribute_, values),
                                 absl::StrCat("'", name, "'")));
    }
    return absl::OkStatus();
  }

  absl::Status ReadArray(const FieldDescriptor* field, JsonValue value) {
    ASSIGN_OR_RETURN(const auto elements, GetArray(value));
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING && elements.size() > kMaxStringCount) {
      return absl::InvalidArgumentError(absl::StrCat("the limit is ", kMaxStringCount, " names"));
    }
    for (const JsonValue element : elements) RETURN_IF_ERROR(ReadScalar(field, element));
    return absl::OkStatus();
  }

  absl::Status ReadMatrix(const FieldDescriptor* field, JsonValue value) {
    ASSIGN_OR_RETURN(const auto rows, GetArray(value));
    for (const JsonValue row : rows) {
      const int offset = reflection_.FieldSize(request_, field);
      absl::Status status = ReadArray(field, row);
      const int row_size = reflection_.FieldSize(request_, field) - offset;
      if (matrix_row_count_ == 0) matrix_column_count_ = row_size;
      if (status.ok() && row_size != matrix_column_count_) {
        status = absl::InvalidArgumentError(
            absl::StrCat("it has ", row_size, " values, and row 0 has ", matrix_column_count_));
      }
      if (!status.ok()) return AddContext(status, absl::StrCat("row ", matrix_row_count_));
      ++matrix_row_count_;
    }
    return absl::OkStatus();
  }

  absl::Status ReadScalar(const FieldDescriptor* field, JsonValue value) {
#define FLASHVEC_STORE_VALUE(Type, result)                                \
  (field->is_repeated() ? reflection_.Add##Type(&request_, field, result) \
                        : reflection_.Set##Type(&request_, field, result))
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_FLOAT:
        if (!value.is_number()) return CreateValueError(value, "a number");
        FLASHVEC_STORE_VALUE(Float, static_cast<float>(value.get_double().value_unsafe()));
        break;
      case FieldDescriptor::CPPTYPE_UINT32: {
        ASSIGN_OR_RETURN(const auto integer,
                         ReadInteger(value, 0, std::numeric_limits<uint32_t>::max()));
        FLASHVEC_STORE_VALUE(UInt32, static_cast<uint32_t>(integer));
        break;
      }
      case FieldDescriptor::CPPTYPE_UINT64: {
        // Only ids have this type.
        const bool is_id = field->type() == FieldDescriptor::TYPE_FIXED64;
        ASSIGN_OR_RETURN(const auto integer,
                         ReadInteger(value, is_id ? std::numeric_limits<int64_t>::min() : 0,
                                     std::numeric_limits<uint64_t>::max()));
        has_negative_id_ |= integer < 0;
        has_large_id_ |= is_id && integer > std::numeric_limits<int64_t>::max();
        FLASHVEC_STORE_VALUE(UInt64, static_cast<uint64_t>(integer));
        break;
      }
      case FieldDescriptor::CPPTYPE_BOOL:
        if (!value.is_bool()) return CreateValueError(value, "a boolean");
        FLASHVEC_STORE_VALUE(Bool, value.get_bool().value_unsafe());
        break;
      case FieldDescriptor::CPPTYPE_STRING:
        if (!value.is_string()) return CreateValueError(value, "a string");
        FLASHVEC_STORE_VALUE(String, std::string(value.get_string().value_unsafe()));
        break;
      case FieldDescriptor::CPPTYPE_ENUM: {
        ASSIGN_OR_RETURN(const int number, ReadEnum(*field->enum_type(), value));
        FLASHVEC_STORE_VALUE(EnumValue, number);
        break;
      }
      default:
        return absl::UnimplementedError("the field has no JSON form");
    }
#undef FLASHVEC_STORE_VALUE
    return absl::OkStatus();
  }

  // Accepts "PRIORITY_BATCH", "batch" and its number. The first value of `type` is
  // PREFIX_UNSPECIFIED.
  static absl::StatusOr<int> ReadEnum(const google::protobuf::EnumDescriptor& type,
                                      JsonValue value) {
    const std::string_view prefix = absl::StripSuffix(type.value(0)->name(), "UNSPECIFIED");
    const std::string_view text = value.is_string() ? value.get_string().value_unsafe() : "";
    std::string names;
    for (int index = 0; index < type.value_count(); ++index) {
      const std::string_view full_name = type.value(index)->name();
      const std::string name = absl::AsciiStrToLower(absl::StripPrefix(full_name, prefix));
      const int number = type.value(index)->number();
      if (text == name || text == full_name ||
          (value.is_int64() && value.get_int64().value_unsafe() == number)) {
        return number;
      }
      absl::StrAppend(&names, index == 0 ? "one of " : ", ", name);
    }
    return CreateValueError(value, names);
  }

  absl::Status SetInferredFields() {
    if (const auto* field = type_.FindFieldByName("has_signed_ids"); field && has_negative_id_) {
      if (has_large_id_) {
        return absl::InvalidArgumentError("ids has both negative ids and ids above 2^63 - 1");
      }
      reflection_.SetBool(&request_, field, true);
    }
    if (matrix_row_count_ == 0) return absl::OkStatus();
    for (const auto& [name, size] : {std::pair("vector_count", matrix_row_count_),
                                     std::pair("dimension", matrix_column_count_)}) {
      const FieldDescriptor* field = type_.FindFieldByName(name);
      if (field == nullptr) continue;
      const uint32_t given_size = reflection_.GetUInt32(request_, field);
      if (given_size != 0 && std::cmp_not_equal(given_size, size)) {
        return absl::InvalidArgumentError(
            absl::StrCat(name, " is ", given_size, ", but that of the matrix is ", size));
      }
      reflection_.SetUInt32(&request_, field, size);
    }
    return absl::OkStatus();
  }

  const absl::FunctionRef<bool(std::string_view)> is_float_attribute_;
  Message& request_;
  const google::protobuf::Descriptor& type_;
  const google::protobuf::Reflection& reflection_;
  bool has_negative_id_ = false;
  bool has_large_id_ = false;
  // A request has at most one matrix.
  int matrix_row_count_ = 0;
  int matrix_column_count_ = 0;
};

// Whether `token` is a float from 2^64 to 1e20 in the form that ParseLargeFloatLiteral accepts.
// simdjson reports NUMBER_ERROR for it, but parses its negation as a big integer.
bool IsOverflowingFloatLiteral(std::string_view token, simdjson::dom::parser& parser) {
  constexpr std::string_view kMaxUint64 = "18446744073709551615";
  if (token.size() != kMaxUint64.size() || token <= kMaxUint64) return false;
  const absl::StatusOr<JsonValue> value = ParseJsonText(parser, absl::StrCat("-", token));
  return value.ok() && ParseLargeFloatLiteral(*value).has_value();
}

// Returns `text` with the exponent 0 after each such literal outside strings.
std::string AppendFloatExponents(std::string_view text, simdjson::dom::parser& parser) {
  std::string result;
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    if (text[begin] == '"') {
      end = begin + 1;
      while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
      ++end;
    } else {
      end = std::max(begin + 1, text.find_first_not_of("0123456789+-.eE", begin));
    }
    const std::string_view token = text.substr(begin, end - begin);
    absl::StrAppend(&result, token, IsOverflowingFloatLiteral(token, parser) ? "e0" : "");
  }
  return result;
}

}  // namespace

absl::Status ParseRequestJson(
    std::string_view index, std::string_view text,
    absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute, Message& request) {
  RETURN_IF_ERROR(ValidateName("index", index));
  const FieldDescriptor* index_field = request.GetDescriptor()->FindFieldByName("index");
  request.GetReflection()->SetString(&request, index_field, std::string(index));
  if (text.empty()) return absl::OkStatus();
  simdjson::dom::parser parser;
  // An integer literal beyond 64 bits may stand for a float.
  parser.number_as_string(true);
  absl::StatusOr<JsonValue> root = ParseJsonText(parser, text);
  if (!root.ok()) root = ParseJsonText(parser, AppendFloatExponents(text, parser));
  RETURN_IF_ERROR(root.status());
  RETURN_IF_ERROR(RequestReader(is_float_attribute, request).ReadFields(*root));
  if (request.GetReflection()->GetString(request, index_field) == index) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("index differs from '", index, "', which the path names"));
}

absl::StatusOr<v1::Filter> ParseFilterJson(std::string_view text) {
  simdjson::dom::parser parser;
  ASSIGN_OR_RETURN(const JsonValue root, ParseJsonText(parser, text));
  return ReadFilter(root, /*is_float_attribute=*/[](std::string_view) { return false; });
}

}  // namespace flashvec
