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

struct ResultFields {
  // Adds start_time_us and latency_us to each row, and epoch, denylist_revision and revision to
  // each answer.
  bool has_details = false;
  // Adds is_below_target to each answer.
  bool has_below_target_flag = false;
};

// Writes one row per query: query_index, and either version, ids and distances, or error. The ids
// of an answer with `has_signed_ids` are written as signed integers.
class ResultWriter {
 public:
  // Writes Parquet if `path` ends in .parquet, and JSON Lines otherwise. An empty `path` selects
  // stdout, and Append returns CANCELLED once its reader, such as `head`, has exited.
  static absl::StatusOr<std::unique_ptr<ResultWriter>> Create(const std::filesystem::path& path,
                                                              ResultFields fields);
  virtual ~ResultWriter() = default;

  virtual absl::Status Append(uint64_t query_index, const TimedResult& row) = 0;
  virtual absl::Status Finish() = 0;
};

}  // namespace flashvec
