// The output files of `search`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include <absl/status/statusor.h>

#include "client/client.h"

namespace flashvec {

// Writes one row per query: query_index, and either version, ids and distances, or error.
class ResultWriter {
 public:
  // Writes Parquet if `path` ends in .parquet, and JSON Lines otherwise.
  static absl::StatusOr<std::unique_ptr<ResultWriter>> Create(const std::filesystem::path& path);
  virtual ~ResultWriter() = default;

  virtual absl::Status Append(uint64_t query_index, const SearchResult& result) = 0;
  virtual absl::Status Finish() = 0;
};

}  // namespace flashvec
