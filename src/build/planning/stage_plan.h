// What the planner and a scheduler exchange; see build/planner.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "flashvec/internal/build.pb.h"

namespace flashvec {

// One result for each task of a stage, in task order.
using StageResults = std::vector<pb::TaskResult>;

// A transient object that a stage reads; see build/task/task_objects.h.
struct TransientInput {
  pb::TaskId producer;
  std::string key;
  uint64_t size = 0;
  // The indices of the tasks that read it.
  std::vector<uint32_t> reader_tasks;
  // False if it also has segments that a later stage reads.
  bool is_last_use = true;
};

struct StagePlan {
  // For display, such as "assign". Shuffle passes and retries repeat a name.
  std::string name;
  // tasks[i] has the id {number of complete stages, i}. Empty only if `manifest` is set.
  std::vector<pb::Task> tasks;
  std::vector<TransientInput> transient_inputs;
  // The build's vectors as float32; 0 until the first stage has counted them.
  uint64_t vector_bytes = 0;
  // The estimated share of the build's work that is done at the start and at the end of the stage.
  double progress_begin = 0;
  double progress_end = 0;
  // For the user, from the stage before; see v1::BuildInfo::warnings.
  std::vector<std::string> warnings;
  // Set when the build is finished; see ReadManifest.
  std::optional<pb::ObjectRef> manifest;
};

}  // namespace flashvec
