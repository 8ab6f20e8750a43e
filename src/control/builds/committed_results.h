#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planner.h"
#include "flashvec/v1/build_service.pb.h"

namespace flashvec {

// The winning result of each task of a build's planned stages.
class CommittedResults {
 public:
  // Returns DATA_LOSS if a result belongs to no stage of `build`.
  static absl::StatusOr<CommittedResults> Create(const v1::BuildInfo& build,
                                                 std::span<const pb::TaskResult> results);

  void AddStage(size_t task_count);

  // False also for a task that has not been planned.
  bool Contains(const pb::TaskId& task) const;
  // The task must be planned and have no result.
  void Add(const pb::TaskResult& result);
  // The task must have a result.
  void Discard(const pb::TaskId& task);

  // The stages before the first one that lacks a result. The stage after them is the only one
  // whose tasks may be running.
  std::span<const StageResults> GetCompleteStages() const;

 private:
  bool IsPlanned(const pb::TaskId& task) const;

  // A task without a result has an empty message.
  std::vector<StageResults> stages_;
};

}  // namespace flashvec
