// The limits on the number and the memory of tasks, which both the planner and the tasks apply.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/status/status.h>

#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

inline constexpr uint64_t kMebibyte = 1 << 20;

// With about 20 such stages at 200 billion vectors, a build has fewer than 200,000 tasks.
inline constexpr size_t kMaxStageTaskCount = 8192;

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// The capacity of one ShuffleWriter.
size_t GetShuffleBufferBytes(const pb::BuildSpec& spec);

// The memory of one row of VectorRecords, without its payload.
uint64_t GetLoadedRowBytes(size_t dimension);

// Returns RESOURCE_EXHAUSTED, stating `bytes` and `purpose`, if they exceed the spec's limit.
absl::Status RequireWorkerMemory(const pb::BuildSpec& spec, uint64_t bytes,
                                 std::string_view purpose);

}  // namespace flashvec
