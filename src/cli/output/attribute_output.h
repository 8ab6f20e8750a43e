// Returned attributes in the output files of commands.
#pragma once

#include <memory>
#include <span>

#include <arrow/result.h>
#include <arrow/type_fwd.h>
#include <nlohmann/json_fwd.hpp>

#include "client/client.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Dates and timestamps become ISO 8601 strings, which filters and writes accept.
nlohmann::ordered_json ConvertAttributeToJson(const std::optional<AttributeValue>& value);
// Returns an object with an array for each attribute.
nlohmann::ordered_json ConvertAttributesToJson(std::span<const AttributeArray> attributes);

// Returns a struct with a list for each attribute.
std::shared_ptr<arrow::DataType> GetArrowType(
    const google::protobuf::RepeatedPtrField<v1::AttributeValues>& attributes);
// `builder` has the result of GetArrowType for the messages of `attributes`.
arrow::Status AppendAttributes(std::span<const AttributeArray> attributes,
                               arrow::ArrayBuilder& builder);

// Returns the type of `attributes`, a result of that builder, with binary instead of the strings of
// each attribute that has bytes which are not UTF-8.
std::shared_ptr<arrow::DataType> ChooseStoredType(const arrow::StructArray& attributes);

}  // namespace flashvec
