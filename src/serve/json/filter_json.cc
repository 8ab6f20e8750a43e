#include "serve/json/filter_json.h"

#include <algorithm>

#include <absl/strings/str_join.h>

#include "index/attributes/code_filter.h"
#include "serve/json/float_literal.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// In the order of v1::FilterOperator.
constexpr std::string_view kOperatorNames[] = {"$eq",  "$ne", "$in",  "$nin",   "$lt",
                                               "$lte", "$gt", "$gte", "$exists"};
// Bounds the memory of a filter that CheckFilterSize would refuse.
constexpr size_t kMaxMessageCount = 8 * kMaxFilterValueCount;

class FilterReader {
 public:
  explicit FilterReader(absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute)
      : is_float_attribute_(is_float_attribute) {}

  absl::Status ReadConjunction(JsonValue value, size_t depth, v1::Filter& filter) {
    RETURN_IF_ERROR(CountMessage());
    if (depth > kMaxFilterDepth) {
      return absl::InvalidArgumentError(absl::StrCat(
          "filter has too many levels of $and, $or and $not; the limit is ", kMaxFilterDepth));
    }
    ASSIGN_OR_RETURN(const auto object, GetObject(value));
    for (const auto [key, operand] : object) {
      const bool is_logical = key == "$and" || key == "$or" || key == "$not";
      const absl::Status status =
          is_logical ? ReadLogicalOperator(key, operand, depth + 1, *filter.add_conditions())
                     : ReadConditions(key, operand, filter);
      if (status.ok()) continue;
      return AddContext(status, is_logical ? key : absl::StrCat("attribute '", key, "'"));
    }
    return absl::OkStatus();
  }

 private:
  absl::Status CountMessage() {
    if (++message_count_ <= kMaxMessageCount) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrCat("filter exceeds the limit of ",
                                                   kMaxFilterConditionCount, " conditions or ",
                                                   kMaxFilterValueCount, " values"));
  }

  absl::Status ReadLogicalOperator(std::string_view name, JsonValue operand, size_t depth,
                                   v1::FilterCondition& condition) {
    if (name == "$not") {
      condition.set_op(v1::FILTER_OPERATOR_NOT);
      return ReadConjunction(operand, depth, *condition.add_filters());
    }
    condition.set_op(name == "$or" ? v1::FILTER_OPERATOR_OR : v1::FILTER_OPERATOR_AND);
    ASSIGN_OR_RETURN(const auto filters, GetArray(operand));
    for (const JsonValue filter : filters) {
      RETURN_IF_ERROR(ReadConjunction(filter, depth, *condition.add_filters()));
    }
    return absl::OkStatus();
  }

  absl::Status ReadConditions(std::string_view attribute, JsonValue value, v1::Filter& filter) {
    if (!value.is_object() || value.get_object().value_unsafe().size() == 0) {
      return ReadCondition(attribute, "$eq", value, *filter.add_conditions());
    }
    ASSIGN_OR_RETURN(const auto operations, GetObject(value));
    for (const auto [name, operand] : operations) {
      RETURN_IF_ERROR(ReadCondition(attribute, name, operand, *filter.add_conditions()));
    }
    return absl::OkStatus();
  }

  absl::Status ReadCondition(std::string_view attribute, std::string_view name, JsonValue operand,
                             v1::FilterCondition& condition) {
    RETURN_IF_ERROR(CountMessage());
    const auto* entry = std::ranges::find(kOperatorNames, name);
    if (entry == std::end(kOperatorNames)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "the operator is '", name, "'; expected one of ", absl::StrJoin(kOperatorNames, ", ")));
    }
    condition.set_attribute(attribute);
    condition.set_op(static_cast<v1::FilterOperator>(entry - kOperatorNames + 1));
    if (name != "$in" && name != "$nin") {
      return ReadValue(attribute, operand, *condition.add_values());
    }
    if (!operand.is_array()) {
      return absl::InvalidArgumentError(absl::StrCat(name, " needs an array"));
    }
    ASSIGN_OR_RETURN(const auto values, GetArray(operand));
    for (const JsonValue value : values) {
      RETURN_IF_ERROR(ReadValue(attribute, value, *condition.add_values()));
    }
    return absl::OkStatus();
  }

  absl::Status ReadValue(std::string_view attribute, JsonValue value, v1::AttributeValue& result) {
    if (value.is_bool()) {
      result.set_bool_value(value.get_bool().value_unsafe());
    } else if (value.is_string()) {
      result.set_string_value(value.get_string().value_unsafe());
    } else if (const std::optional<double> number = ParseLargeFloatLiteral(value);
               number && is_float_attribute_(attribute)) {
      result.set_float_value(*number);
    } else if (const std::optional<int64_t> integer = GetExactInteger(value)) {
      result.set_int_value(*integer);
    } else if (value.type() == simdjson::dom::element_type::DOUBLE) {
      result.set_float_value(value.get_double().value_unsafe());
    } else {
      return CreateValueError(value, "a string, a signed 64-bit integer, a float or a boolean");
    }
    return CountMessage();
  }

  const absl::FunctionRef<bool(std::string_view)> is_float_attribute_;
  size_t message_count_ = 0;
};

}  // namespace

absl::StatusOr<v1::Filter> ReadFilter(
    JsonValue value, absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute) {
  v1::Filter filter;
  RETURN_IF_ERROR(FilterReader(is_float_attribute).ReadConjunction(value, /*depth=*/0, filter));
  return filter;
}

}  // namespace flashvec
