#include "index/query/result_attributes.h"

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

void ResultAttributes::Reset(const QuerySpec& query) {
  query_ = &query;
  rows_.clear();
}

void ResultAttributes::AddResults(const QueryPlan& plan) {
  if (query_->attribute_columns.empty()) return;
  for (const ShardTask& scan : plan.scans()) {
    rows_.reserve(rows_.size() + scan.result.ids.size());
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      rows_.try_emplace(scan.result.ids[i], Row{scan.tuples.GetTuple(i)});
    }
  }
  for (const auto& [id, tuple] : plan.written_task().results.tuples) {
    rows_[id] = {tuple, /*is_written=*/true};
  }
}

std::string_view ResultAttributes::GetKey(uint64_t id, size_t position) const {
  auto [tuple, is_written] = rows_.at(id);
  if (!is_written && query_->writes.find_updated_key) {
    const auto key = query_->writes.find_updated_key(query_->attribute_columns[position], id);
    if (key) return *key;
  }
  for (size_t i = 0; i < position; ++i) ConsumeKey(tuple);
  return ConsumeKey(tuple);
}

}  // namespace flashvec
