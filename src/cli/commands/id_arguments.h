// The ids of deny, allow, delete, get and search.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"

namespace flashvec {

struct IdArguments {
  // Signed or unsigned 64-bit decimals.
  std::vector<std::string> texts;
  // Empty, or a file for ReadIdList.
  std::string path;
  // See IdListOptions.
  std::string id_column;
  bool has_no_header = false;
};

// Adds `option_name` for `arguments.path`, and the options that describe that file.
void AddIdFileOptions(CLI::App& command, const std::string& option_name,
                      const std::string& description, IdArguments& arguments);

// Adds the positional argument ID, and the options of a file --ids.
void AddIdOptions(CLI::App& command, IdArguments& arguments);

absl::StatusOr<std::vector<uint64_t>> ParseIds(const std::vector<std::string>& texts);

// Returns the ids of `arguments.texts`, followed by those of the file. The columns of a table are
// matched with those of the index and model tag of `selector`.
absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const IdArguments& arguments,
                                                      const ClusterConnection& cluster,
                                                      const VersionSelector& selector);

}  // namespace flashvec
