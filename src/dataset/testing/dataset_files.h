// Writes input files for tests, including malformed ones.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>

#include "dataset/input_file.h"
#include "util/matrix.h"

namespace arrow {
class Table;
}

namespace flashvec {

template <typename Value>
std::string EncodeValues(const std::vector<Value>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)};
}

// Writes a whole .fbin file.
absl::Status WriteVectors(const std::filesystem::path& path, MatrixView vectors);

// Writes a whole .u64bin file with one column.
absl::Status WriteIds(const std::filesystem::path& path, std::span<const uint64_t> ids);

// A version 1 .npy file. `descriptor` is for example "<f4" and `shape` "(3, 2)".
std::string EncodeNpy(std::string_view descriptor, std::string_view shape, std::string_view data,
                      bool is_fortran_order = false);

// A Parquet file that records the Arrow schema, as pyarrow does.
std::string EncodeParquet(const arrow::Table& table, int64_t row_group_size);

// Creates missing parent directories.
InputFile WriteInputFile(const std::filesystem::path& path, std::string_view bytes);

}  // namespace flashvec
