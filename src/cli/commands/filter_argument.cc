#include "cli/commands/filter_argument.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <string>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "cli/command.h"
#include "index/attributes/code_filter.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// In the order of FilterOperator.
constexpr std::string_view kOperatorNames[] = {"$eq",  "$ne", "$in",  "$nin",   "$lt",
                                               "$lte", "$gt", "$gte", "$exists"};

absl::Status ParseValue(const Json& value, AttributeValue& result) {
  const double number = value.is_number() ? value.get<double>() : 0;
  if (value.is_boolean()) {
    result = value.get<bool>();
  } else if (value.is_string()) {
    result = value.get<std::string>();
  } else if (value.is_number_float() &&
             (std::abs(number) >= 0x1p53 || number != std::trunc(number))) {
    result = number;
  } else if (value.is_number() && (!value.is_number_unsigned() || value.get<int64_t>() >= 0)) {
    result = value.get<int64_t>();
  } else {
    return absl::InvalidArgumentError(
        absl::StrCat("a value is ", value.is_structured() ? "nested" : value.dump(),
                     "; expected a string, a signed 64-bit integer, a float or a boolean"));
  }
  return absl::OkStatus();
}

absl::StatusOr<FilterCondition> ParseCondition(const std::string& attribute, std::string_view name,
                                               const Json& operand) {
  const auto* entry = std::ranges::find(kOperatorNames, name);
  if (entry == std::end(kOperatorNames)) {
    return absl::InvalidArgumentError(absl::StrCat("the operator is '", name, "'; expected one of ",
                                                   absl::StrJoin(kOperatorNames, ", ")));
  }
  FilterCondition condition{attribute, static_cast<FilterOperator>(entry - kOperatorNames + 1)};
  if (condition.op != FilterOperator::kIn && condition.op != FilterOperator::kNotIn) {
    RETURN_IF_ERROR(ParseValue(operand, condition.values.emplace_back()));
    return condition;
  }
  if (!operand.is_array()) return absl::InvalidArgumentError(absl::StrCat(name, " needs an array"));
  for (const Json& value : operand) {
    RETURN_IF_ERROR(ParseValue(value, condition.values.emplace_back()));
  }
  return condition;
}

// The parser would keep only the last of two equal keys, and so drop a condition.
absl::StatusOr<Json> ParseObject(std::string_view text) {
  std::vector<std::set<std::string>> key_sets;
  bool has_repeated_key = false;
  const auto check_key = [&](int /*depth*/, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::object_start) key_sets.emplace_back();
    if (event == Json::parse_event_t::object_end) key_sets.pop_back();
    if (event == Json::parse_event_t::key) {
      has_repeated_key |= !key_sets.back().insert(value.get<std::string>()).second;
    }
    return true;
  };
  Json object = Json::parse(text, check_key, /*allow_exceptions=*/false);
  if (object.is_object() && !has_repeated_key) return object;
  return absl::InvalidArgumentError(
      R"(expected a JSON object without repeated keys, such as {"price": {"$gt": 5, "$lt": 50}})");
}

using Conditions = std::vector<FilterCondition>;

absl::StatusOr<Conditions> ParseConjunction(const Json& object, size_t depth);

absl::StatusOr<FilterCondition> ParseLogicalOperator(const std::string& name, const Json& operand,
                                                     size_t depth) {
  FilterCondition condition{.op = FilterOperator::kNot};
  if (name == "$not") {
    ASSIGN_OR_RETURN(condition.filters.emplace_back(), ParseConjunction(operand, depth));
    return condition;
  }
  condition.op = name == "$or" ? FilterOperator::kOr : FilterOperator::kAnd;
  if (!operand.is_array()) return absl::InvalidArgumentError(name + " needs an array of filters");
  for (const Json& filter : operand) {
    ASSIGN_OR_RETURN(condition.filters.emplace_back(), ParseConjunction(filter, depth));
  }
  return condition;
}

absl::StatusOr<Conditions> ParseConjunction(const Json& object, size_t depth) {
  if (!object.is_object()) return absl::InvalidArgumentError("a nested filter is not an object");
  if (depth > kMaxFilterDepth) {
    return absl::InvalidArgumentError(absl::StrCat(
        "filter has too many levels of $and, $or and $not; the limit is ", kMaxFilterDepth));
  }
  Conditions conditions;
  for (const auto& item : object.items()) {
    const auto add_condition = [&](std::string_view name, const Json& operand) {
      auto condition = ParseCondition(item.key(), name, operand);
      if (condition.ok()) conditions.push_back(std::move(*condition));
      return AddContext(condition.status(), absl::StrCat("attribute '", item.key(), "'"));
    };
    if (item.key() == "$and" || item.key() == "$or" || item.key() == "$not") {
      ASSIGN_OR_RETURN(conditions.emplace_back(),
                       ParseLogicalOperator(item.key(), item.value(), depth + 1));
    } else if (!item.value().is_object() || item.value().empty()) {
      RETURN_IF_ERROR(add_condition("$eq", item.value()));
    } else {
      for (const auto& operation : item.value().items()) {
        RETURN_IF_ERROR(add_condition(operation.key(), operation.value()));
      }
    }
  }
  return conditions;
}

}  // namespace

absl::StatusOr<std::vector<FilterCondition>> ParseFilter(std::string_view text) {
  ASSIGN_OR_RETURN(const Json object, ParseObject(text));
  return ParseConjunction(object, /*depth=*/0);
}

}  // namespace flashvec
