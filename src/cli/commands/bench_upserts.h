// The options of `bench --upserts` and `--updates`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "bench/write_load.h"
#include "cli/commands/query_arguments.h"
#include "cli/commands/write_arguments.h"

namespace flashvec {

struct UpsertArguments {
  // Without `inputs`, nothing is written.
  WriteInputArguments input;
  WriteOperation operation = WriteOperation::kUpsert;
  std::optional<uint64_t> first_id;
  double rows_per_second = 0;
  // 0 selects the rows of 10 ms.
  size_t rows_per_call = 0;
};

// `command` must have the option --groundtruth.
void AddUpsertOptions(CLI::App& command, UpsertArguments& arguments);

absl::StatusOr<WriteLoad> CreateWriteLoad(const ClusterConnection& cluster,
                                          const UpsertArguments& arguments,
                                          const QueryArguments& query,
                                          std::span<const float> probe_vector);

}  // namespace flashvec
