#include "cli/output/attribute_output.h"

#include <cmath>
#include <string>
#include <vector>

#include <absl/functional/overload.h>
#include <absl/time/time.h>
#include <arrow/array.h>
#include <arrow/builder.h>
#include <nlohmann/json.hpp>

namespace flashvec {
namespace {

using Json = nlohmann::ordered_json;

std::string FormatTime(std::string_view format, absl::Duration time_since_epoch) {
  return absl::FormatTime(format, absl::UnixEpoch() + time_since_epoch, absl::UTCTimeZone());
}

template <typename Value>
arrow::Status AppendValue(const Value& value, arrow::ArrayBuilder& builder) {
  return static_cast<arrow::CTypeTraits<Value>::BuilderType&>(builder).Append(value);
}

arrow::Status AppendValue(Date date, arrow::ArrayBuilder& builder) {
  return static_cast<arrow::Date32Builder&>(builder).Append(
      static_cast<int32_t>(date.time_since_epoch().count()));
}

arrow::Status AppendValue(Timestamp time, arrow::ArrayBuilder& builder) {
  return static_cast<arrow::TimestampBuilder&>(builder).Append(time.time_since_epoch().count());
}

arrow::Status AppendValue(const std::optional<AttributeValue>& value, arrow::ArrayBuilder& builder);

template <typename Element>
arrow::Status AppendValue(const std::vector<Element>& elements, arrow::ArrayBuilder& builder) {
  auto& lists = static_cast<arrow::ListBuilder&>(builder);
  ARROW_RETURN_NOT_OK(lists.Append());
  for (const Element& element : elements) {
    ARROW_RETURN_NOT_OK(AppendValue(element, *lists.value_builder()));
  }
  return arrow::Status::OK();
}

arrow::Status AppendValue(const std::optional<AttributeValue>& value,
                          arrow::ArrayBuilder& builder) {
  if (!value) return builder.AppendNull();
  return std::visit([&builder](const auto& typed) { return AppendValue(typed, builder); }, *value);
}

// `type` is that of strings, or of nested lists of them.
std::shared_ptr<arrow::DataType> ConvertToBinaryType(const arrow::DataType& type) {
  if (type.id() != arrow::Type::LIST) return arrow::binary();
  return arrow::list(ConvertToBinaryType(*type.field(0)->type()));
}

}  // namespace

Json ConvertAttributeToJson(const std::optional<AttributeValue>& value) {
  const absl::Overload convert{
      [](const auto& typed) -> Json { return typed; },
      // JSON has no such numbers, and the library would write a null.
      [](double number) -> Json {
        return std::isinf(number) ? Json(number > 0 ? "Infinity" : "-Infinity") : Json(number);
      },
      [](Date date) -> Json {
        return FormatTime("%E4Y-%m-%d", absl::Hours(24) * date.time_since_epoch().count());
      },
      [](Timestamp time) -> Json {
        return FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", absl::FromChrono(time.time_since_epoch()));
      }};
  return value ? std::visit(convert, *value) : Json();
}

Json ConvertAttributesToJson(std::span<const AttributeArray> attributes) {
  Json object = Json::object();
  for (const auto& [name, values] : attributes) {
    Json& array = object[name] = Json::array();
    for (const auto& value : values) array.push_back(ConvertAttributeToJson(value));
  }
  return object;
}

std::shared_ptr<arrow::DataType> GetArrowType(
    const google::protobuf::RepeatedPtrField<v1::AttributeValues>& attributes) {
  // By v1::AttributeType. DecodeAttributeArrays reads any other as integers.
  const arrow::DataTypeVector types = {arrow::int64(),
                                       arrow::boolean(),
                                       arrow::int64(),
                                       arrow::utf8(),
                                       arrow::float64(),
                                       arrow::date32(),
                                       arrow::timestamp(arrow::TimeUnit::MICRO, "UTC"),
                                       arrow::list(arrow::int64()),
                                       arrow::list(arrow::utf8())};
  arrow::FieldVector fields;
  for (const v1::AttributeValues& attribute : attributes) {
    const int type = v1::AttributeType_IsValid(attribute.type()) ? attribute.type() : 0;
    fields.push_back(arrow::field(attribute.name(), arrow::list(types[type])));
  }
  return arrow::struct_(fields);
}

arrow::Status AppendAttributes(std::span<const AttributeArray> attributes,
                               arrow::ArrayBuilder& builder) {
  ARROW_RETURN_NOT_OK(static_cast<arrow::StructBuilder&>(builder).Append());
  for (int index = 0; const AttributeArray& attribute : attributes) {
    ARROW_RETURN_NOT_OK(AppendValue(attribute.values, *builder.child(index++)));
  }
  return arrow::Status::OK();
}

std::shared_ptr<arrow::DataType> ChooseStoredType(const arrow::StructArray& attributes) {
  arrow::FieldVector fields = attributes.type()->fields();
  for (int index = 0; index < attributes.num_fields(); ++index) {
    // The builder's arrays can be invalid only through their strings.
    if (attributes.field(index)->ValidateFull().ok()) continue;
    fields[index] = fields[index]->WithType(ConvertToBinaryType(*fields[index]->type()));
  }
  return arrow::struct_(fields);
}

}  // namespace flashvec
