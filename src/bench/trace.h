// Recorded requests, which the load generator replays.
#pragma once

#include <cstddef>
#include <filesystem>
#include <vector>

#include <absl/status/statusor.h>

#include "bench/workload.h"

namespace flashvec {

// Reads the columns offset_us, query_index and k of a CSV file, and divides the offsets by `speed`.
// The result is in order of time. Returns INVALID_ARGUMENT, naming the row, for a malformed value
// or a query_index of `query_count` or more. The header is row 1.
absl::StatusOr<std::vector<BenchRequest>> ReadTrace(const std::filesystem::path& path, double speed,
                                                    size_t query_count);

}  // namespace flashvec
