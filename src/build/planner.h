// Turns a build into a sequence of stages of independent, deterministic tasks; see
// docs/internals/build-pipeline.md. A scheduler drives it as follows:
//
//   1. Call PlanNextStage with the results of all complete stages.
//   2. If the plan has a manifest, the version is verified, calibrated and ready to publish.
//   3. Otherwise run each task of the plan that has no committed result (see run_task.h), commit
//      one result per task, and go to 1. A TransientCollector meanwhile deletes what the committed
//      tasks have consumed.
//
// Errors of the planner and of tasks are handled by ClassifyBuildError; see build_error.h.
#pragma once

#include <span>

#include <absl/status/statusor.h>

#include "build/planning/stage_output_cache.h"
#include "build/planning/stage_plan.h"
#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Returns `spec` with defaults filled in, or INVALID_ARGUMENT naming the field. Does no I/O.
absl::StatusOr<pb::BuildSpec> NormalizeBuildSpec(pb::BuildSpec spec);

// The same arguments give the same plan, in any process. A recomputed result changes only the
// object keys in later tasks, so their committed results stay valid. Reads task summaries from
// `store` unless `cache` has them, which can take seconds, and writes content-addressed objects
// below `<object_prefix>/plan/`, so concurrent calls are harmless.
absl::StatusOr<StagePlan> PlanNextStage(const pb::BuildSpec& spec,
                                        std::span<const StageResults> complete_stages,
                                        ObjectStore& store, StageOutputCache* cache = nullptr);

}  // namespace flashvec
