// Writes big-ann-benchmarks matrices to local files: a uint32 row count, a uint32 column count
// and row-major values, all little-endian.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <span>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

namespace flashvec {

// Streams a matrix of `Element`: float (.fbin), uint8_t (.u8bin), int8_t (.i8bin) or uint64_t
// (.u64bin). Readers reject the file until Finish has succeeded.
template <typename Element>
class MatrixWriter {
 public:
  // Replaces the file at `path`, unless `expected_row_count` is beyond the limit of AppendRows.
  static absl::StatusOr<MatrixWriter> Create(const std::filesystem::path& path, size_t column_count,
                                             uint64_t expected_row_count = 0);

  // `values` holds whole rows. Returns OUT_OF_RANGE beyond the format's limit of 2^32 - 1 rows.
  absl::Status AppendRows(std::span<const Element> values);

  // Writes the header and closes the file.
  absl::Status Finish();

 private:
  MatrixWriter(const std::filesystem::path& path, size_t column_count);
  absl::Status GetStreamStatus() const;

  std::filesystem::path path_;
  std::ofstream stream_;
  size_t column_count_;
  uint64_t row_count_ = 0;
};

}  // namespace flashvec
