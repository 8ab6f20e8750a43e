#include "build/task/task_limits.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

namespace flashvec {

size_t GetMaxStageTaskCount(uint64_t vector_count) {
  return std::clamp<uint64_t>(vector_count / 500'000, 8192, 65'536);
}

size_t GetShuffleBufferBytes(const pb::BuildSpec& spec) {
  // A full buffer must not yield a small segment, or shuffle passes would never end.
  return std::clamp(spec.worker_memory_bytes() / 8, 16 * kMebibyte, 1024 * kMebibyte);
}

uint64_t GetLoadedRowBytes(size_t dimension) {
  return dimension * sizeof(float) + sizeof(uint64_t) + sizeof(std::string_view);
}

absl::Status RequireWorkerMemory(const pb::BuildSpec& spec, uint32_t thread_count, uint64_t bytes,
                                 std::string_view purpose) {
  const uint64_t max_bytes = thread_count * spec.worker_memory_bytes();
  if (bytes <= max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("a worker needs ", DivideRoundingUp(bytes, kMebibyte), " MiB for ", purpose,
                   ", but the worker memory limit is ", max_bytes / kMebibyte, " MiB"));
}

}  // namespace flashvec
