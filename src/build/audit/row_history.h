// Lets one pass over the rows score answers of different revisions, each against the rows that were
// live at its own.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "dataset/vector_reader.h"
#include "flashvec/internal/audit_service.pb.h"
#include "writelog/row_change.h"

namespace flashvec {

pb::RowChanges DescribeChanges(const ProjectedWrite& write);

// A row as it was from `first_revision` until just before `end_revision`.
struct RowState {
  bool IsLiveAt(uint64_t revision) const {
    return first_revision <= revision && revision < end_revision;
  }

  uint64_t id = 0;
  uint64_t first_revision = 0;
  uint64_t end_revision = UINT64_MAX;
  std::string attribute_tuple;
};

struct RowStates {
  // Canonical, one for each of `states`.
  Matrix vectors;
  std::vector<RowState> states;
};

class RowHistory {
 public:
  // `sample` must outlive the history.
  explicit RowHistory(const pb::AnswerSample& sample);

  bool HasChanges(uint64_t id) const { return changes_by_id_.contains(id); }

  // Appends those states of the row that begins as `state` in which an answer has seen it.
  void AppendStates(RowState state, std::span<const float> vector, RowStates& rows) const;

 private:
  struct Change {
    const pb::RowChanges* write = nullptr;
    // Begins with the row's keys in `write`.
    std::string_view keys;
  };

  RowChange DecodeChange(const Change& change) const;

  const uint32_t column_count_;
  // Ascending.
  std::vector<uint64_t> answer_revisions_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Change, 1>> changes_by_id_;
};

}  // namespace flashvec
