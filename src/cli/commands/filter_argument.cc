#include "cli/commands/filter_argument.h"

#include "serve/json/request_json.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// JSON has no dates or timestamps.
AttributeValue ConvertValue(const v1::AttributeValue& value) {
  if (value.has_bool_value()) return value.bool_value();
  if (value.has_int_value()) return value.int_value();
  if (value.has_float_value()) return value.float_value();
  return value.string_value();
}

std::vector<FilterCondition> ConvertFilter(const v1::Filter& filter) {
  std::vector<FilterCondition> conditions;
  for (const v1::FilterCondition& message : filter.conditions()) {
    FilterCondition& condition =
        conditions.emplace_back(message.attribute(), static_cast<FilterOperator>(message.op()));
    for (const auto& value : message.values()) condition.values.push_back(ConvertValue(value));
    for (const auto& operand : message.filters()) {
      condition.filters.push_back(ConvertFilter(operand));
    }
  }
  return conditions;
}

}  // namespace

absl::StatusOr<std::vector<FilterCondition>> ParseFilter(std::string_view text) {
  ASSIGN_OR_RETURN(const v1::Filter filter, ParseFilterJson(text));
  return ConvertFilter(filter);
}

}  // namespace flashvec
