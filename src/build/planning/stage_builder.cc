#include "build/planning/stage_builder.h"

#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/log/check.h>

#include "build/planning/build_layout.h"
#include "build/planning/build_progress.h"
#include "build/planning/key_division.h"
#include "build/task/blob_directory.h"
#include "build/task/task_objects.h"

namespace flashvec {

void AddBlobs(BlobSpan blobs, pb::TaskInput& task) {
  task.mutable_blobs()->Add(blobs.begin(), blobs.end());
}

void AddBlob(const pb::Blob& blob, pb::TaskInput& task) { *task.add_blobs() = blob; }

void AddKeyedBlobs(const BlobSet& blobs, pb::BlobKind kind, pb::TaskInput& task) {
  AddBlobs(blobs.Find(kind, task.first_key(), task.key_count()), task);
}

StageBuilder::StageBuilder(const BuildHistory& history, pb::StageKind kind)
    : history_(history), kind_(kind), spec_(history.spec()) {
  // There may be thousands.
  if (kind != pb::STAGE_PIN) spec_.clear_inputs();
}

pb::TaskInput& StageBuilder::AddTask(pb::TaskKind kind) {
  plan_.tasks.emplace_back();
  pb::TaskInput& task = tasks_.emplace_back();
  task.set_stage_kind(kind_);
  task.set_history_fingerprint(history_.fingerprint());
  task.set_kind(kind);
  *task.mutable_spec() = spec_;
  *task.mutable_layout() = history_.layout();
  task.set_extra_thread_count(CountExtraThreads(spec_, history_.layout(), kind));
  return task;
}

void StageBuilder::AddKeyedTasks(pb::TaskKind kind, uint32_t key_count,
                                 absl::FunctionRef<void(pb::TaskInput&)> add_inputs) {
  uint32_t first_key = 0;
  for (const uint32_t task_key_count :
       DivideKeys(EstimateKeyCosts(key_count, cost_blobs_),
                  GetMaxKeyedTaskCount(history_.layout().vector_count()))) {
    pb::TaskInput& task = AddTask(kind);
    task.set_first_key(std::exchange(first_key, first_key + task_key_count));
    task.set_key_count(task_key_count);
    add_inputs(task);
    SerializeBlobs(tasks_.size() - 1);
  }
}

absl::Status StageBuilder::AddDirectory(const BlobSet& blobs, pb::BlobKind kind) {
  ASSIGN_OR_RETURN(const EncodedBlobDirectory encoded,
                   EncodeBlobDirectory(blobs.Find(kind), history_.reader()));
  ASSIGN_OR_RETURN(const pb::ObjectRef object,
                   history_.WritePlanObject("directory", encoded.bytes));
  pb::BlobDirectoryRef& ref = directories_.emplace_back();
  ref.set_kind(kind);
  *ref.mutable_directory() = encoded.ref;
  ref.mutable_directory()->set_key(object.key());
  return absl::OkStatus();
}

StageBuilder::ObjectId StageBuilder::GetObjectId(const pb::Blob& blob) const {
  return {&history_.reader().GetProducer(blob), GetObjectName(blob)};
}

void StageBuilder::RetainBlob(const pb::Blob& blob) {
  if (IsTransient(blob)) retained_objects_.insert(GetObjectId(blob));
}

void StageBuilder::SerializeBlobs(uint32_t task_index) {
  pb::TaskInput part;
  part.mutable_blobs()->Swap(tasks_[task_index].mutable_blobs());
  std::vector<TransientInput>& inputs = plan_.transient_inputs;
  for (const pb::Blob& blob : part.blobs()) {
    if (!IsTransient(blob)) continue;
    const ObjectId object = GetObjectId(blob);
    const auto [position, is_new] = transient_input_indices_.try_emplace(object, inputs.size());
    if (is_new) {
      const auto& [producer, name] = object;
      const auto size = producer->transient_object_sizes().find(name);
      inputs.push_back(
          {.producer = producer->id(),
           .key = GetObjectKey(*producer, name),
           .size = size == producer->transient_object_sizes().end() ? 0 : size->second});
    }
    std::vector<uint32_t>& readers = inputs[position->second].reader_tasks;
    if (readers.empty() || readers.back() != task_index) readers.push_back(task_index);
  }
  *part.mutable_producers() = history_.reader().ListProducers(part.blobs());
  CHECK(part.AppendToString(plan_.tasks[task_index].mutable_input()));
}

StagePlan StageBuilder::Finish() {
  plan_.name = GetStageName(kind_);
  plan_.vector_bytes =
      history_.layout().vector_count() * history_.layout().dimension() * sizeof(float);
  const ProgressRange progress = EstimateProgress(history_, kind_);
  plan_.progress_begin = progress.begin;
  plan_.progress_end = progress.end;
  for (size_t index = 0; index < tasks_.size(); ++index) {
    SerializeBlobs(index);
    pb::TaskInput& input = tasks_[index];
    input.set_stage_task_count(tasks_.size());
    input.mutable_directories()->Assign(directories_.begin(), directories_.end());
    pb::Task& task = plan_.tasks[index];
    task.mutable_id()->set_stage(history_.stage_count());
    task.mutable_id()->set_index(index);
    task.set_extra_thread_count(input.extra_thread_count());
    // A parser merges concatenated messages.
    CHECK(input.AppendToString(task.mutable_input()));
    task.mutable_input()->shrink_to_fit();
  }
  for (const auto& [object, index] : transient_input_indices_) {
    plan_.transient_inputs[index].is_last_use = !retained_objects_.contains(object);
  }
  return std::move(plan_);
}

}  // namespace flashvec
