// The output files of `search`.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>

#include <absl/status/statusor.h>

#include "client/client.h"
#include "util/clock.h"

namespace flashvec {

struct TimedResult {
  SearchResult result;
  std::chrono::system_clock::time_point start_time;
  Duration latency{0};
};

// Writes one row per query: query_index, and either version, ids and distances, or error.
class ResultWriter {
 public:
  // Writes Parquet if `path` ends in .parquet, and JSON Lines otherwise. `has_details` adds
  // start_time_us and latency_us to each row, and epoch and denylist_revision to each answer.
  static absl::StatusOr<std::unique_ptr<ResultWriter>> Create(const std::filesystem::path& path,
                                                              bool has_details);
  virtual ~ResultWriter() = default;

  virtual absl::Status Append(uint64_t query_index, const TimedResult& row) = 0;
  virtual absl::Status Finish() = 0;
};

}  // namespace flashvec
