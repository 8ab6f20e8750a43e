#include "build/audit/row_history.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/audit/row_changes.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Half of the default memory of a worker thread.
constexpr size_t kMaxBytes = size_t{1} << 30;

}  // namespace

RowHistory::RowHistory(const pb::AnswerSample& sample) {
  for (const pb::SampledAnswer& answer : sample.answers()) {
    answer_revisions_.push_back(answer.revision());
  }
  std::ranges::sort(answer_revisions_);
}

absl::StatusOr<RowHistory> RowHistory::Read(ObjectStore& store, const pb::AnswerSample& sample,
                                            absl::FunctionRef<bool(uint64_t)> is_needed) {
  RowHistory history(sample);
  const auto add_write = [&](const pb::RowChanges& write) {
    uint32_t column_mask = 0;
    for (const uint32_t column : write.columns()) column_mask |= 1U << column;
    std::string_view keys = write.tuples();
    for (const uint64_t id : write.ids()) {
      std::string tuple;
      if (column_mask != 0) tuple = ConsumeSetKeys(column_mask, sample.attributes_size(), keys);
      if (!is_needed(id)) continue;
      history.AddChange(id,
                        {write.revision(), write.removes_rows(), column_mask, std::move(tuple)});
    }
    if (history.byte_count_ <= kMaxBytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        absl::StrCat("the states in which the sampled answers saw the rows of one task exceed ",
                     kMaxBytes >> 20, " MiB"));
  };
  RETURN_IF_ERROR(ReadChanges(store, sample, add_write));
  return history;
}

bool RowHistory::IsObserved(uint64_t first_revision, uint64_t end_revision) const {
  const auto revision = std::ranges::lower_bound(answer_revisions_, first_revision);
  return revision != answer_revisions_.end() && *revision < end_revision;
}

void RowHistory::AddChange(uint64_t id, Change change) {
  auto& changes = changes_by_id_[id];
  // An update after a removal belongs to the row of that upsert, and so stays separate.
  while (!changes.empty() && !IsObserved(changes.back().revision, change.revision) &&
         (change.removes_row || !changes.back().removes_row)) {
    if (!change.removes_row) {
      RowChange merged = changes.back().Decode();
      ApplyChange(change.Decode(), merged);
      change.column_mask = merged.column_mask;
      change.tuple = std::move(merged.tuple);
    }
    byte_count_ -= sizeof(Change) + changes.back().tuple.size();
    changes.pop_back();
  }
  byte_count_ += sizeof(Change) + change.tuple.size();
  changes.push_back(std::move(change));
}

void RowHistory::AppendStates(RowState state, std::span<const float> vector,
                              RowStates& rows) const {
  const auto append_state = [&](uint64_t end_revision) {
    state.end_revision = end_revision;
    if (!IsObserved(state.first_revision, end_revision)) return;
    rows.vectors.AppendRow(vector);
    rows.states.push_back(state);
  };
  std::span<const Change> changes;
  if (const auto entry = changes_by_id_.find(state.id); entry != changes_by_id_.end()) {
    changes = entry->second;
  }
  const auto first_change =
      std::ranges::upper_bound(changes, state.first_revision, {}, &Change::revision);
  for (const Change& change : std::span(first_change, changes.end())) {
    append_state(change.revision);
    RowChange row{.kind = pb::WRITE_KIND_UPSERT, .tuple = std::move(state.attribute_tuple)};
    ApplyChange(change.Decode(), row);
    if (row.kind != pb::WRITE_KIND_UPSERT) return;
    state.first_revision = change.revision;
    state.attribute_tuple = std::move(row.tuple);
  }
  append_state(UINT64_MAX);
}

}  // namespace flashvec
