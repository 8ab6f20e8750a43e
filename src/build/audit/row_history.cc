#include "build/audit/row_history.h"

#include <algorithm>
#include <utility>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

pb::RowChanges DescribeChanges(const ProjectedWrite& write) {
  pb::RowChanges changes;
  changes.set_revision(write.revision);
  changes.mutable_ids()->Assign(write.ids.begin(), write.ids.end());
  changes.set_removes_rows(write.kind != pb::WRITE_KIND_UPDATE);
  if (changes.removes_rows()) return changes;
  changes.mutable_columns()->Assign(write.columns.begin(), write.columns.end());
  changes.set_tuples(write.tuples);
  return changes;
}

RowHistory::RowHistory(const pb::AnswerSample& sample) : column_count_(sample.attributes_size()) {
  for (const pb::SampledAnswer& answer : sample.answers()) {
    answer_revisions_.push_back(answer.revision());
  }
  std::ranges::sort(answer_revisions_);
  for (const pb::RowChanges& write : sample.changes()) {
    std::string_view keys = write.tuples();
    for (const uint64_t id : write.ids()) {
      changes_by_id_[id].push_back({&write, keys});
      for (int column = 0; column < write.columns_size(); ++column) ConsumeKey(keys);
    }
  }
}

void RowHistory::AppendStates(RowState state, std::span<const float> vector,
                              RowStates& rows) const {
  const auto append_state = [&](uint64_t end_revision) {
    state.end_revision = end_revision;
    const auto revision = std::ranges::lower_bound(answer_revisions_, state.first_revision);
    if (revision == answer_revisions_.end() || !state.IsLiveAt(*revision)) return;
    rows.vectors.AppendRow(vector);
    rows.states.push_back(state);
  };
  std::span<const Change> changes;
  if (const auto entry = changes_by_id_.find(state.id); entry != changes_by_id_.end()) {
    changes = entry->second;
  }
  const auto first_change = std::ranges::partition_point(changes, [&](const Change& change) {
    return change.write->revision() <= state.first_revision;
  });
  for (const Change& change : std::span(first_change, changes.end())) {
    append_state(change.write->revision());
    RowChange row{.kind = pb::WRITE_KIND_UPSERT, .tuple = std::move(state.attribute_tuple)};
    ApplyChange(DecodeChange(change), row);
    if (row.kind != pb::WRITE_KIND_UPSERT) return;
    state.first_revision = change.write->revision();
    state.attribute_tuple = std::move(row.tuple);
  }
  append_state(UINT64_MAX);
}

RowChange RowHistory::DecodeChange(const Change& change) const {
  // An upsert ends the earlier row. Its own row begins with another RowState.
  RowChange result{change.write->removes_rows() ? pb::WRITE_KIND_DELETE : pb::WRITE_KIND_UPDATE};
  for (const uint32_t column : change.write->columns()) result.column_mask |= 1U << column;
  std::string_view keys = change.keys;
  result.tuple = ConsumeSetKeys(result.column_mask, column_count_, keys);
  return result;
}

}  // namespace flashvec
