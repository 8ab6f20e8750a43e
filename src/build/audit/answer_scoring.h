// Computes the recall of answers that clients got, against an exact search of the rows that were
// live at each answer's revision, on the workers; see docs/internals/calibration.md.
//
// The top k of every task would be tasks x answers x k entries. So a first stage finds the exact
// distances of each answer's last ids. No correct result is farther than the farthest of them, and
// with that bound, all tasks of the second stage together write a small multiple of k.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "build/planning/stage_plan.h"
#include "flashvec/internal/audit_service.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Runs every task of the plan with RunTask, and returns the results in any order.
using StageFunction = absl::FunctionRef<absl::StatusOr<StageResults>(StagePlan)>;

struct AnswerScore {
  double recall = 0;
  // The exact neighbors that were upserted after the base revision, and those that the answer has.
  // Only those within pb::MergedAnswer::needed_depth count.
  uint32_t written_neighbor_count = 0;
  uint32_t written_hit_count = 0;
  // That of the `merged` answer; see ScoreMergedAnswer.
  std::optional<double> merged_recall;
};

// Returns the score of each answer, all of which came from `manifest` under `denylist`. Writes
// below `object_prefix`, which the caller deletes. Returns the errors of `store` and `run_stage`,
// or FAILED_PRECONDITION for a version without stored rows whose input files have changed.
absl::StatusOr<std::vector<AnswerScore>> ScoreAnswers(const pb::VersionManifest& manifest,
                                                      const pb::ObjectRef& denylist,
                                                      const pb::AnswerSample& sample,
                                                      ObjectStore& store,
                                                      const std::string& object_prefix,
                                                      StageFunction run_stage);

}  // namespace flashvec
