// The limits on the number and the memory of tasks, which both the planner and the tasks apply.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/status/status.h>

#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

inline constexpr uint64_t kMebibyte = 1 << 20;

// The most tasks of one stage: 8,192, and up to 65,536 so that a task has about 500,000 of the
// build's `vector_count` vectors. It bounds the state of a build in etcd and in the controller.
size_t GetMaxStageTaskCount(uint64_t vector_count);

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// The capacity of one ShuffleWriter.
size_t GetShuffleBufferBytes(const pb::BuildSpec& spec);

// The memory of one row of VectorRecords, without its payload.
uint64_t GetLoadedRowBytes(size_t dimension);

// Returns RESOURCE_EXHAUSTED, stating `bytes` and `purpose`, if they exceed the spec's limit for
// `thread_count` threads.
absl::Status RequireWorkerMemory(const pb::BuildSpec& spec, uint32_t thread_count, uint64_t bytes,
                                 std::string_view purpose);

}  // namespace flashvec
