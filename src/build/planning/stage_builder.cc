#include "build/planning/stage_builder.h"

#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/log/check.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "build/planning/build_layout.h"
#include "build/planning/build_progress.h"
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
  pb::TaskInput& task = tasks_.emplace_back();
  task.set_stage_kind(kind_);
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
       DivideKeys(key_count, GetMaxStageTaskCount(history_.layout().vector_count()))) {
    pb::TaskInput& task = AddTask(kind);
    task.set_first_key(std::exchange(first_key, first_key + task_key_count));
    task.set_key_count(task_key_count);
    add_inputs(task);
  }
}

absl::Status StageBuilder::AddDirectory(const BlobSet& blobs, pb::BlobKind kind) {
  const EncodedBlobDirectory encoded = EncodeBlobDirectory(blobs.Find(kind), history_.reader());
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

std::vector<TransientInput> StageBuilder::ListTransientInputs() const {
  std::vector<TransientInput> inputs;
  absl::flat_hash_map<ObjectId, size_t> input_indices;
  for (uint32_t task = 0; task < tasks_.size(); ++task) {
    for (const pb::Blob& blob : tasks_[task].blobs()) {
      if (!IsTransient(blob)) continue;
      const ObjectId object = GetObjectId(blob);
      const auto [position, is_new] = input_indices.try_emplace(object, inputs.size());
      if (is_new) {
        const auto& [producer, name] = object;
        const auto size = producer->transient_object_sizes().find(name);
        inputs.push_back(
            {.producer = producer->id(),
             .key = GetObjectKey(*producer, name),
             .size = size == producer->transient_object_sizes().end() ? 0 : size->second,
             .is_last_use = !retained_objects_.contains(object)});
      }
      std::vector<uint32_t>& readers = inputs[position->second].reader_tasks;
      if (readers.empty() || readers.back() != task) readers.push_back(task);
    }
  }
  return inputs;
}

StagePlan StageBuilder::Finish() {
  StagePlan plan;
  plan.name = absl::AsciiStrToLower(
      absl::StrReplaceAll(pb::StageKind_Name(kind_), {{"STAGE_", ""}, {"_", "-"}}));
  const ProgressRange progress = EstimateProgress(history_, kind_);
  plan.progress_begin = progress.begin;
  plan.progress_end = progress.end;
  plan.transient_inputs = ListTransientInputs();
  plan.tasks.resize(tasks_.size());
  for (size_t index = 0; index < plan.tasks.size(); ++index, tasks_.pop_front()) {
    pb::TaskInput& input = tasks_.front();
    input.set_stage_task_count(plan.tasks.size());
    *input.mutable_producers() = history_.reader().ListProducers(input.blobs());
    input.mutable_directories()->Assign(directories_.begin(), directories_.end());
    pb::Task& task = plan.tasks[index];
    task.mutable_id()->set_stage(history_.stage_count());
    task.mutable_id()->set_index(index);
    task.set_extra_thread_count(input.extra_thread_count());
    CHECK(input.SerializeToString(task.mutable_input()));
  }
  return plan;
}

}  // namespace flashvec
