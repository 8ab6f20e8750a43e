#include "cli/commands/id_arguments.h"

#include "cli/index_columns_reader.h"
#include "dataset/id_list.h"
#include "dataset/scalar_type.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {

void AddIdFileOptions(CLI::App& command, const std::string& option_name,
                      const std::string& description, IdArguments& arguments) {
  command
      .add_option(option_name, arguments.path,
                  description + ", as text, CSV, Parquet, .u64bin or .npy")
      ->type_name("FILE");
  CLI::Option* id_column = command.add_option(
      "--id-column", arguments.id_column,
      "The column of " + option_name + " (default: that of the build, id, or the only one)");
  command
      .add_flag("--no-header", arguments.has_no_header,
                "The first line of " + option_name + " is an id, even if it is 0")
      ->excludes(id_column);
}

void AddIdOptions(CLI::App& command, IdArguments& arguments) {
  command.add_option("ID", arguments.texts)->default_str("");
  AddIdFileOptions(command, "--ids", "A file of ids", arguments);
}

absl::StatusOr<std::vector<uint64_t>> ParseIds(const std::vector<std::string>& texts) {
  std::vector<uint64_t> ids;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(ids.emplace_back(), ParseId(text));
  }
  return ids;
}

absl::StatusOr<std::vector<uint64_t>> ReadIdArguments(const IdArguments& arguments,
                                                      const ClusterConnection& cluster,
                                                      const VersionSelector& selector) {
  ASSIGN_OR_RETURN(std::vector<uint64_t> ids, ParseIds(arguments.texts));
  if (arguments.path.empty()) return ids;
  const auto read_index_columns = [&]() -> absl::StatusOr<IndexColumns> {
    absl::StatusOr<IndexColumns> columns = ReadIndexColumns(cluster, selector);
    if (columns.ok()) return columns;
    return AddContext(columns.status(), "set --id-column, since that of the index cannot be read");
  };
  ASSIGN_OR_RETURN(
      const std::vector<uint64_t> file_ids,
      ReadIdList(MakeLocalFile(arguments.path), {.id_column = arguments.id_column,
                                                 .has_no_header = arguments.has_no_header,
                                                 .read_index_columns = read_index_columns}));
  ids.insert(ids.end(), file_ids.begin(), file_ids.end());
  return ids;
}

}  // namespace flashvec
