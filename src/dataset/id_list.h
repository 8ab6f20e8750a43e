// Reads a whole list of ids, such as those to deny or exclude.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"

namespace flashvec {

struct IdListOptions {
  // CSV and Parquet. Empty selects "id", or the only column.
  std::string id_column;
  // More than a denylist or a query accepts; it keeps a wrong file from being read whole.
  uint64_t max_id_count = 10'000'000;
};

// `file` is an id file of id_reader.h, Parquet, CSV with a header, or text with one id per line.
// Errors are those of VectorReader.
absl::StatusOr<std::vector<uint64_t>> ReadIdList(const InputFile& file,
                                                 const IdListOptions& options = {});

}  // namespace flashvec
