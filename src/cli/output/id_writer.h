// The output files of `export-ids`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include <absl/status/statusor.h>

namespace flashvec {

class IdWriter {
 public:
  // The extension of `path` selects the format. Parquet and CSV have the column "id", which is
  // signed if `has_signed_ids`. A .u64bin file has the two's complement of a negative id, and is
  // refused if it cannot hold `expected_id_count` rows.
  static absl::StatusOr<std::unique_ptr<IdWriter>> Create(const std::filesystem::path& path,
                                                          bool has_signed_ids,
                                                          uint64_t expected_id_count);
  virtual ~IdWriter() = default;

  virtual absl::Status AppendIds(std::span<const uint64_t> ids) = 0;
  virtual absl::Status Finish() = 0;
};

}  // namespace flashvec
