// Lets one pass over the rows score answers of different revisions, each against the rows that were
// live at its own.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/vector_reader.h"
#include "flashvec/internal/audit_service.pb.h"
#include "storage/objects/object_store.h"
#include "writelog/row_change.h"

namespace flashvec {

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
  // Has no changes.
  explicit RowHistory(const pb::AnswerSample& sample);

  // Keeps only the changes of the ids that satisfy `is_needed`, and at most two of those for each
  // id between two answers. Returns the errors of `store`, or RESOURCE_EXHAUSTED above 1 GiB.
  static absl::StatusOr<RowHistory> Read(ObjectStore& store, const pb::AnswerSample& sample,
                                         absl::FunctionRef<bool(uint64_t)> is_needed);

  bool HasChanges(uint64_t id) const { return changes_by_id_.contains(id); }

  // Appends those states of the row that begins as `state` in which an answer has seen it.
  void AppendStates(RowState state, std::span<const float> vector, RowStates& rows) const;

 private:
  struct Change {
    // An upsert ends the earlier row like a delete. Its own row begins with another RowState.
    RowChange Decode() const {
      return {removes_row ? pb::WRITE_KIND_DELETE : pb::WRITE_KIND_UPDATE, column_mask, tuple};
    }

    uint64_t revision = 0;
    bool removes_row = false;
    // See RowChange.
    uint32_t column_mask = 0;
    std::string tuple;
  };

  // Whether an answer has a revision from `first_revision` until just before `end_revision`.
  bool IsObserved(uint64_t first_revision, uint64_t end_revision) const;
  void AddChange(uint64_t id, Change change);

  size_t byte_count_ = 0;
  // Ascending.
  std::vector<uint64_t> answer_revisions_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Change, 1>> changes_by_id_;
};

}  // namespace flashvec
