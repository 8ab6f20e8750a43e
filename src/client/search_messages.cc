#include "client/search_messages.h"

#include "client/attribute_messages.h"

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
      if (const auto* number = std::get_if<double>(&value)) output.set_float_value(*number);
      if (const auto* date = std::get_if<Date>(&value)) {
        output.set_date_value(date->time_since_epoch().count());
      }
      if (const auto* time = std::get_if<Timestamp>(&value)) {
        output.set_timestamp_value(time->time_since_epoch().count());
      }
    }
    for (const auto& operand : condition.filters) {
      *message.add_filters() = CreateFilterMessage(operand);
    }
  }
  return filter;
}

v1::SearchRequest CreateSearchRequest(const SearchQuery& query) {
  v1::SearchRequest request;
  request.set_index(query.index);
  request.mutable_query()->Add(query.vector.begin(), query.vector.end());
  request.set_vector_count(query.vector_count);
  if (query.query_id) request.set_query_id(*query.query_id);
  request.set_k(query.k);
  request.set_k_per_vector(query.k_per_vector);
  request.set_group_by(query.group_by);
  request.set_max_per_group(query.max_per_group);
  request.set_priority(static_cast<v1::Priority>(query.priority));
  request.set_model_tag(query.model_tag);
  request.set_version(query.version);
  request.set_skip_search(query.skip_search);
  request.mutable_return_attributes()->Add(query.return_attributes.begin(),
                                           query.return_attributes.end());
  if (!query.filter.empty()) *request.mutable_filter() = CreateFilterMessage(query.filter);
  request.mutable_exclude_ids()->Add(query.exclude_ids.begin(), query.exclude_ids.end());
  request.set_min_revision(query.min_revision);
  request.set_allow_below_target(query.allow_below_target);
  return request;
}

SearchResult CreateSearchResult(const v1::SearchResponse& response) {
  v1::SearchResponse attributes;
  *attributes.mutable_attributes() = response.attributes();
  const v1::SearchCost& cost = response.cost();
  return {.ids = {response.ids().begin(), response.ids().end()},
          .distances = {response.distances().begin(), response.distances().end()},
          .version = response.version(),
          .epoch = response.epoch(),
          .denylist_revision = response.denylist_revision(),
          .revision = response.revision(),
          .has_signed_ids = response.has_signed_ids(),
          .is_below_target = response.is_below_target(),
          .lists_scanned = cost.lists_scanned(),
          .drive_reads = cost.drive_reads(),
          .drive_bytes_read = cost.drive_bytes_read(),
          .node_count = cost.node_count(),
          .phase_times_us = {cost.phase_times_us().begin(), cost.phase_times_us().end()},
          .serialized_attributes = attributes.SerializeAsString()};
}

std::vector<AttributeArray> SearchResult::DecodeAttributes() const {
  v1::SearchResponse response;
  if (!response.ParseFromString(serialized_attributes)) return {};
  return DecodeAttributeArrays(response.attributes());
}

}  // namespace flashvec
