// What a scheduler does about an error of PlanNextStage or RunTask. The classification depends only
// on the code and the message, so an error may cross a network as those two.
#pragma once

#include <absl/status/status.h>

#include "flashvec/internal/build.pb.h"

namespace flashvec {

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
  // Set for kRecompute.
  pb::TaskId damaged_task;
};

BuildErrorClass ClassifyBuildError(const absl::Status& error);

// Returns `status` unchanged unless it is DATA_LOSS, in which case the result is classified as
// kRecompute for `producer`.
absl::Status AttributeDataLoss(const absl::Status& status, const pb::TaskId& producer);

}  // namespace flashvec
