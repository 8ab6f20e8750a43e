#pragma once

#include <cstdint>
#include <deque>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>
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

  // Makes AddKeyedTasks assume that the work for a key grows with its bytes in `blobs`. Under inner
  // product, a few partitions have most of the training queries.
  void SetCostBlobs(BlobSpan blobs) { cost_blobs_ = blobs; }

  // Adds at most GetMaxKeyedTaskCount tasks that divide the keys below `key_count`, and
  // passes each to `add_inputs`.
  void AddKeyedTasks(pb::TaskKind kind, uint32_t key_count,
                     absl::FunctionRef<void(pb::TaskInput&)> add_inputs);

  // Lets every task use TaskContext::FindBlob for `kind`, of which `blobs` has one for each key.
  absl::Status AddDirectory(const BlobSet& blobs, pb::BlobKind kind);

  // Declares that a later stage reads `blob`, so that its object is not deleted after this one.
  void RetainBlob(const pb::Blob& blob);

  StagePlan Finish();

 private:
  // A producer and the name of one of its objects.
  using ObjectId = std::pair<const pb::TaskResult*, std::string_view>;

  ObjectId GetObjectId(const pb::Blob& blob) const;
  // Records the transient inputs of a task, and moves its blobs to their smaller serialized form.
  void SerializeBlobs(uint32_t task_index);

  const BuildHistory& history_;
  const pb::StageKind kind_;
  pb::BuildSpec spec_;
  std::deque<pb::TaskInput> tasks_;
  BlobSpan cost_blobs_;
  StagePlan plan_;
  absl::flat_hash_map<ObjectId, size_t> transient_input_indices_;
  std::vector<pb::BlobDirectoryRef> directories_;
  absl::flat_hash_set<ObjectId> retained_objects_;
};

}  // namespace flashvec
