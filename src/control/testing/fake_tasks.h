// Tasks and reports without content, for tests of the scheduler.
#pragma once

#include <cstddef>
#include <vector>

#include <absl/status/status.h>

#include "build/task/build_error.h"
#include "flashvec/internal/worker_service.pb.h"

namespace flashvec {

inline std::vector<pb::Task> CreateFakeTasks(size_t task_count) {
  std::vector<pb::Task> tasks(task_count);
  for (size_t index = 0; index < task_count; ++index) tasks[index].mutable_id()->set_index(index);
  return tasks;
}

inline pb::AttemptReport CreateFakeReport(const pb::Assignment& assignment,
                                          const absl::Status& status = {}) {
  pb::AttemptReport report;
  report.set_attempt_id(assignment.attempt_id());
  SetReportError(status, report);
  if (status.ok()) {
    *report.mutable_result()->mutable_id() = assignment.task().id();
    report.mutable_result()->mutable_summary()->set_key(assignment.attempt_prefix() + "/output");
  }
  return report;
}

}  // namespace flashvec
