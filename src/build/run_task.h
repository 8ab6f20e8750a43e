#pragma once

#include <stop_token>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Runs one attempt of a task from PlanNextStage. It computes on the calling thread, stays within
// BuildSpec.worker_memory_bytes for it and for each of Task.extra_thread_count, and writes the
// objects of task_objects.h below `attempt_prefix`, which are durable on success. Every attempt of
// a task writes the same bytes; `attempt_prefix` must be unique to the attempt. Returns CANCELLED
// soon after a stop request. See build_error.h for the other errors.
absl::StatusOr<pb::TaskResult> RunTask(const pb::Task& task, std::string_view attempt_prefix,
                                       ObjectStore& store, std::stop_token stop_token = {});

}  // namespace flashvec
