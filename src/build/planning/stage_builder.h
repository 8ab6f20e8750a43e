#pragma once

#include <cstdint>
#include <deque>

#include <absl/functional/function_ref.h>

#include "build/planning/build_history.h"
#include "build/planning/stage_plan.h"
#include "build/task/blob_set.h"
#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

void AddBlobs(BlobSpan blobs, pb::TaskInput& task);
void AddBlob(const pb::Blob& blob, pb::TaskInput& task);

// Adds the blobs of `kind` for the keys that `task` works on.
void AddKeyedBlobs(const BlobSet& blobs, pb::BlobKind kind, pb::TaskInput& task);

// Collects the tasks of the stage that follows `history`.
class StageBuilder {
 public:
  // `history` must outlive the builder.
  StageBuilder(const BuildHistory& history, pb::StageKind kind);

  // The reference stays valid until Finish.
  pb::TaskInput& AddTask(pb::TaskKind kind);

  // Adds at most kMaxStageTaskCount tasks that divide the keys below `key_count` evenly, and passes
  // each to `add_inputs`.
  void AddKeyedTasks(pb::TaskKind kind, uint32_t key_count,
                     absl::FunctionRef<void(pb::TaskInput&)> add_inputs);

  StagePlan Finish();

 private:
  void AddProducers(pb::TaskInput& task) const;

  const BuildHistory& history_;
  const pb::StageKind kind_;
  pb::BuildSpec spec_;
  std::deque<pb::TaskInput> tasks_;
};

}  // namespace flashvec
