// Passes the writes that an audit's answers have seen from the leader to the tasks, in batches, so
// that no process holds all of them.
#pragma once

#include <cstddef>
#include <string>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/internal/audit_service.pb.h"
#include "storage/objects/object_store.h"
#include "writelog/write_record.h"

namespace flashvec {

// Fills `changes` and `change_objects` of a sample.
class ChangeWriter {
 public:
  static constexpr size_t kBatchBytes = size_t{2} << 20;

  // The references must outlive the writer.
  ChangeWriter(ObjectStore& store, std::string key_prefix, pb::AnswerSample& sample)
      : store_(store), key_prefix_(std::move(key_prefix)), sample_(sample) {}

  // Revisions ascend. Returns the errors of the store.
  absl::Status AddWrite(const ProjectedWrite& write);

 private:
  ObjectStore& store_;
  const std::string key_prefix_;
  pb::AnswerSample& sample_;
  size_t batch_bytes_ = 0;
};

// Passes each write of `sample` to `consume`, in order, and stops at its first error.
absl::Status ReadChanges(ObjectStore& store, const pb::AnswerSample& sample,
                         absl::FunctionRef<absl::Status(const pb::RowChanges&)> consume);

}  // namespace flashvec
