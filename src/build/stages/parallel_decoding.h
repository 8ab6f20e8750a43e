// Reads several input files at a time within the memory of one task.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {

// Calls `decode(index, max_decoder_bytes)` for each index below `count`, and returns the error with
// the lowest index. A Parquet page is decoded whole, and may be a whole row group. The threads
// therefore share half of `memory_bytes`, where 0 is no limit, and calls that return
// RESOURCE_EXHAUSTED are repeated on fewer threads.
inline absl::Status DecodeInParallel(size_t count, size_t max_thread_count, uint64_t memory_bytes,
                                     absl::FunctionRef<absl::Status(size_t, int64_t)> decode) {
  std::vector<absl::Status> statuses(count, absl::ResourceExhaustedError(""));
  for (size_t thread_count = max_thread_count; thread_count > 0; thread_count /= 2) {
    const int64_t max_decoder_bytes =
        memory_bytes > 0 ? static_cast<int64_t>(memory_bytes / 2 / thread_count) : INT64_MAX;
    RunInParallel(count, thread_count, [&](size_t index) {
      if (absl::IsResourceExhausted(statuses[index])) {
        statuses[index] = decode(index, max_decoder_bytes);
      }
    });
  }
  for (const absl::Status& status : statuses) RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

}  // namespace flashvec
