// Reads a whole list of ids, such as those to deny or exclude.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/index_columns.h"
#include "dataset/input_file.h"

namespace flashvec {

struct IdListOptions {
  // CSV and Parquet. Empty selects the id column of the index, or else "id", or else the only
  // column unless that is an attribute.
  std::string id_column;
  // Text. The first line is an id, even if it is "0".
  bool has_no_header = false;
  // Called at most once, and only for a file with named columns and without `id_column`.
  std::function<absl::StatusOr<IndexColumns>()> read_index_columns = [] { return IndexColumns(); };
  // More than a denylist or a query accepts; it keeps a wrong file from being read whole.
  uint64_t max_id_count = 10'000'000;
};

// `file` is an id file of id_reader.h, Parquet, CSV with a header, or text with one id per line.
// Errors are those of VectorReader.
absl::StatusOr<std::vector<uint64_t>> ReadIdList(const InputFile& file,
                                                 const IdListOptions& options = {});

}  // namespace flashvec
