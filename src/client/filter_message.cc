#include "client/filter_message.h"

namespace flashvec {

v1::Filter CreateFilterMessage(std::span<const FilterCondition> conditions) {
  v1::Filter filter;
  for (const FilterCondition& condition : conditions) {
    v1::FilterCondition& message = *filter.add_conditions();
    message.set_attribute(condition.attribute);
    message.set_op(static_cast<v1::FilterOperator>(condition.op));
    for (const AttributeValue& value : condition.values) {
      v1::AttributeValue& output = *message.add_values();
      if (const auto* boolean = std::get_if<bool>(&value)) output.set_bool_value(*boolean);
      if (const auto* integer = std::get_if<int64_t>(&value)) output.set_int_value(*integer);
      if (const auto* text = std::get_if<std::string>(&value)) output.set_string_value(*text);
    }
  }
  return filter;
}

}  // namespace flashvec
