#pragma once

#include <cstddef>

#include <absl/functional/function_ref.h>

namespace flashvec {

// The number of CPUs in this process's affinity mask.
size_t GetAvailableCpuCount();

// Calls `body(index)` for every index in [0, count) on up to `thread_count` threads, including
// the calling one, and returns when all calls have returned.
void RunInParallel(size_t count, size_t thread_count, absl::FunctionRef<void(size_t)> body);

}  // namespace flashvec
