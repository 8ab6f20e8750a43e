// Turns a build into a sequence of stages of independent, deterministic tasks; see
// docs/building.md. A scheduler drives it as follows:
//
//   1. Call PlanNextStage with the results of all complete stages.
//   2. If the plan has a manifest, the version is verified, calibrated and ready to publish.
//   3. Otherwise run each task of the plan that has no committed result (see run_task.h), commit
//      one result per task, and go to 1.
//
// Errors of the planner and of tasks are handled by ClassifyBuildError; see build_error.h.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planning/summary_cache.h"
#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// One result for each task of a stage, in task order.
using StageResults = std::vector<pb::TaskResult>;

struct StagePlan {
  // For display, such as "assign". Shuffle passes and retries repeat a name.
  std::string name;
  // tasks[i] has the id {number of complete stages, i}. Empty only if `manifest` is set.
  std::vector<pb::Task> tasks;
  // The estimated share of the build's work that is done at the start and at the end of the stage.
  double progress_begin = 0;
  double progress_end = 0;
  // Set when the build is finished; see ReadManifest.
  std::optional<pb::ObjectRef> manifest;
};

// Returns `spec` with defaults filled in, or INVALID_ARGUMENT naming the field. Does no I/O.
absl::StatusOr<pb::BuildSpec> NormalizeBuildSpec(pb::BuildSpec spec);

// The same arguments give the same plan, in any process. A recomputed result changes only the
// object keys in later tasks, so their committed results stay valid. Reads task summaries from
// `store` unless `cache` has them, which can take seconds, and writes content-addressed objects
// below
// `<object_prefix>/plan/`, so concurrent calls are harmless.
absl::StatusOr<StagePlan> PlanNextStage(const pb::BuildSpec& spec,
                                        std::span<const StageResults> complete_stages,
                                        ObjectStore& store, SummaryCache* cache = nullptr);

}  // namespace flashvec
