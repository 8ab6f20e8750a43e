// The workers' side of answer_scoring.h. Each task reads a part of a version's rows or, without a
// snapshot, the upserts between the two revisions of its spec. For each of `TaskInput.answers`, it
// writes some of the rows that were live at the answer's revision as neighbors.
#pragma once

#include <span>

#include <absl/status/statusor.h>

#include "build/audit/merged_answers.h"
#include "build/task/task_context.h"
#include "flashvec/internal/audit_service.pb.h"
#include "index/kernels/exact_neighbor.h"

namespace flashvec {

// Writes the rows that have the answer's `ids`.
absl::Status RunMeasureAnswersTask(TaskContext& context);

// Writes the k nearest rows, with ties, among those within the answer's `max_distance` that are
// neither in its sorted `exclude_ids` nor in the spec's denylist. Also writes the MergedRows of
// the answers with a `parent_index`.
absl::Status RunSearchExactlyTask(TaskContext& context);

// Returns for each answer the k nearest, with ties, of the neighbors that the tasks wrote. Adds
// to `merged_rows`.
absl::StatusOr<GroundTruth> MergeAuditNeighbors(ObjectStore& store, const pb::AnswerSample& sample,
                                                std::span<const pb::TaskResult> results,
                                                MergedRows& merged_rows);

}  // namespace flashvec
