#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/id_value.h"
#include "dataset/input_file.h"

namespace flashvec {

// An id file is a .u64bin matrix with one column, or a .npy array of 32- or 64-bit integers with
// shape (n,) or (n, 1). Negative ids are returned as their 64-bit two's complement. Errors are
// those of VectorReader.

absl::StatusOr<uint64_t> CountIds(const InputFile& file);

// Extends `id_range` unless it is null.
absl::StatusOr<std::vector<uint64_t>> ReadIds(const InputFile& file, uint64_t first_row,
                                              uint64_t row_count, IdRange* id_range = nullptr);

}  // namespace flashvec
