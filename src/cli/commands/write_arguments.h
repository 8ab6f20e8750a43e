// What the commands that write rows share.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "client/client.h"
#include "dataset/input_selection.h"
#include "dataset/write_input.h"

namespace flashvec {

struct WriteInputArguments {
  std::vector<std::string> inputs;
  InputSelectionOptions selection;
  std::string file_order;
  std::optional<uint64_t> expected_row_count;
  std::string ids_file;
  std::string id_column;
  bool uses_row_index_ids = false;
  std::string embedding_column;
  std::optional<std::string> attribute_columns;
};

// Adds an option for each field but `embedding_column`.
void AddWriteInputOptions(CLI::App& command, WriteInputArguments& arguments);

// Lists the files, which are to be read with their vectors and with `schema`.
absl::StatusOr<WriteInputOptions> ResolveWriteInput(const Config& config,
                                                    const WriteInputArguments& arguments,
                                                    const pb::IndexSchema& schema);

absl::StatusOr<std::unique_ptr<Client>> CreateWriteClient(const ClusterConnection& cluster);

}  // namespace flashvec
