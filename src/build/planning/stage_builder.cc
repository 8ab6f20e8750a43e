#include "build/planning/stage_builder.h"

#include <algorithm>
#include <string>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "build/planning/build_layout.h"
#include "build/planning/build_progress.h"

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
  return task;
}

void StageBuilder::AddKeyedTasks(pb::TaskKind kind, uint32_t key_count,
                                 absl::FunctionRef<void(pb::TaskInput&)> add_inputs) {
  const auto keys_per_task = static_cast<uint32_t>(DivideRoundingUp(key_count, kMaxStageTaskCount));
  for (uint32_t first_key = 0; first_key < key_count; first_key += keys_per_task) {
    pb::TaskInput& task = AddTask(kind);
    task.set_first_key(first_key);
    task.set_key_count(std::min(keys_per_task, key_count - first_key));
    add_inputs(task);
  }
}

void StageBuilder::AddProducers(pb::TaskInput& task) const {
  absl::flat_hash_set<const pb::TaskResult*> producers;
  for (const pb::Blob& blob : task.blobs()) {
    const pb::TaskResult& producer = history_.reader().GetProducer(blob);
    if (producers.insert(&producer).second) *task.add_producers() = producer;
  }
}

StagePlan StageBuilder::Finish() {
  StagePlan plan;
  plan.name = absl::AsciiStrToLower(
      absl::StrReplaceAll(pb::StageKind_Name(kind_), {{"STAGE_", ""}, {"_", "-"}}));
  const ProgressRange progress = EstimateProgress(history_, kind_);
  plan.progress_begin = progress.begin;
  plan.progress_end = progress.end;
  plan.tasks.resize(tasks_.size());
  for (size_t index = 0; index < plan.tasks.size(); ++index, tasks_.pop_front()) {
    pb::TaskInput& input = tasks_.front();
    input.set_stage_task_count(plan.tasks.size());
    AddProducers(input);
    pb::Task& task = plan.tasks[index];
    task.mutable_id()->set_stage(history_.stage_count());
    task.mutable_id()->set_index(index);
    task.set_extra_thread_count(CountExtraThreads(spec_, history_.layout(), input.kind()));
    task.set_input(input.SerializeAsString());
  }
  return plan;
}

}  // namespace flashvec
