// The keys of the objects that an attempt of a task writes below its prefix:
//
//   output    the blobs that stay until the build ends, and then the task's summary
//   unsorted  the segments that span several keys, which only the next shuffle pass reads
//   <kind>    the other segments of each single-use kind
//
// All but the first are transient: they are deleted once the tasks that read them have committed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

inline constexpr std::string_view kMainObjectName = "output";
// Follows the object prefix in the keys of the planner's objects.
inline constexpr std::string_view kPlanDirectory = "/plan/";

bool IsTransient(const pb::Blob& blob);

// The name of the object that holds `blob`.
std::string_view GetObjectName(const pb::Blob& blob);

// The key of the object `name` of the attempt that returned `result`.
std::string GetObjectKey(const pb::TaskResult& result, std::string_view name);

std::string GetStagePrefix(std::string_view object_prefix, uint32_t stage);
std::string GetAttemptPrefix(std::string_view stage_prefix, uint32_t task_index,
                             uint64_t attempt_id);

// The task that wrote the object `key`, if that is one of the build with `object_prefix`.
std::optional<pb::TaskId> FindProducer(std::string_view object_prefix, std::string_view key);

}  // namespace flashvec
