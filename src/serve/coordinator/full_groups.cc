#include "serve/coordinator/full_groups.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/attribute_values.h"
#include "index/attributes/code_filter.h"
#include "util/utf8.h"

namespace flashvec {

bool FullGroups::AddRound(const RequestPlan& plan, size_t column_count,
                          v1::SearchRequest& request) {
  const std::span<const uint64_t> ids = plan.GetIds();
  std::map<std::string_view, size_t> row_counts;
  for (const uint64_t id : ids) ++row_counts[plan.attributes().GetKey(id, 0)];
  // Nulls have no cap, and a filter can only name strings in UTF-8.
  std::erase_if(row_counts, [&request](const auto& group) {
    const auto& [key, row_count] = group;
    return key.empty() || row_count < request.max_per_group() ||
           (GetKeyType(key) == KeyType::kString && !IsValidUtf8(key));
  });

  v1::Filter filter = request.filter();
  if (rows_.empty()) {
    // Unlike $nin, this holds for nulls.
    v1::FilterCondition& negation = *filter.add_conditions();
    negation.set_op(v1::FILTER_OPERATOR_NOT);
    v1::FilterCondition& condition = *negation.add_filters()->add_conditions();
    condition.set_attribute(request.group_by());
    condition.set_op(v1::FILTER_OPERATOR_IN);
  }
  v1::FilterCondition& condition =
      *filter.mutable_conditions()->rbegin()->mutable_filters(0)->mutable_conditions(0);
  for (const auto& [key, row_count] : row_counts) *condition.add_values() = MakeKeyValue(key);
  if (row_counts.empty() || !CheckFilterSize(filter).ok()) return false;
  *request.mutable_filter() = std::move(filter);

  for (size_t i = 0; i < ids.size(); ++i) {
    if (!row_counts.contains(plan.attributes().GetKey(ids[i], 0))) continue;
    rows_.push_back({plan.GetDistances()[i], ids[i]});
    for (size_t position = 0; position < column_count; ++position) {
      keys_[ids[i]].emplace_back(plan.attributes().GetKey(ids[i], position));
    }
  }
  scanned_list_count_ += plan.CountScannedLists();
  is_below_target_ |= plan.IsBelowTarget();
  return true;
}

void FullGroups::DiscardRounds(v1::SearchRequest& request) {
  if (rows_.empty()) return;
  request.mutable_filter()->mutable_conditions()->RemoveLast();
  if (request.filter().ByteSizeLong() == 0) request.clear_filter();
  rows_.clear();
  keys_.clear();
}

void FullGroups::MergeInto(v1::SearchResponse& response) const {
  response.mutable_cost()->set_lists_scanned(response.cost().lists_scanned() + scanned_list_count_);
  if (rows_.empty()) return;
  if (is_below_target_) response.set_is_below_target(true);
  std::vector<Neighbor> rows = rows_;
  for (int i = 0; i < response.ids_size(); ++i) {
    rows.push_back({response.distances(i), response.ids(i)});
  }
  std::ranges::sort(rows);
  response.clear_ids();
  response.clear_distances();
  for (const auto [distance, id] : rows) {
    response.add_ids(id);
    response.add_distances(distance);
  }
}

const std::vector<std::string>* FullGroups::FindKeys(uint64_t id) const {
  const auto entry = keys_.find(id);
  return entry != keys_.end() ? &entry->second : nullptr;
}

}  // namespace flashvec
