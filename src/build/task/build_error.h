// What a scheduler does about an error of PlanNextStage or RunTask. The classification depends only
// on the code and on the payload that AttributeDataLoss adds.
#pragma once

#include <cstdint>
#include <string_view>

#include <absl/status/status.h>

#include "flashvec/internal/worker_service.pb.h"

namespace flashvec {

inline constexpr uint32_t kPlannerStage = UINT32_MAX;

enum class BuildErrorAction {
  // The store or the worker failed. Try again, a bounded number of times.
  kRetry,
  // The committed output of `damaged_task` is missing or corrupt. Discard that one result, plan its
  // stage again and rerun the task. Keep all other results, and plan the later stages again.
  kRecompute,
  // Bad or changed input, too little memory or an unreachable recall target. Fail the build.
  kFail,
};

struct BuildErrorClass {
  BuildErrorAction action = BuildErrorAction::kRetry;
  // Set for kRecompute. For an object of the planner, its stage is kPlannerStage, and no result is
  // discarded: planning the running stage again rewrites the object.
  pb::TaskId damaged_task;
};

BuildErrorClass ClassifyBuildError(const absl::Status& error);

// The FAILED_PRECONDITION for an input file that differs from its pinned state.
absl::Status MakeChangedInputError(std::string_view uri, bool is_deleted);

// Whether `error` says that an input file is missing or has changed, as it seems to a worker that
// lacks the input's mount.
bool IsMissingInputError(const absl::Status& error);

// Returns `status` unchanged unless it is DATA_LOSS, in which case the result is classified as
// kRecompute for `producer`.
absl::Status AttributeDataLoss(const absl::Status& status, const pb::TaskId& producer);

// Applies AttributeDataLoss if `status` is about an object that the planner or a task of the build
// with `object_prefix` wrote; see GetDamagedObjectKey.
absl::Status AttributeDamagedObject(const absl::Status& status, std::string_view object_prefix);

// Carry an error, with its classification, from a worker to the controller.
void SetReportError(const absl::Status& error, pb::AttemptReport& report);
absl::Status GetReportError(const pb::AttemptReport& report);

}  // namespace flashvec
