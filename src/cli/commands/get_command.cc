// get and get-revision: read rows by id, and the position of the writes.
#include <algorithm>
#include <filesystem>
#include <fstream>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "bench/search_transport.h"
#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/commands/id_arguments.h"
#include "cli/output/attribute_output.h"
#include "dataset/file_format.h"
#include "rpc/write_limits.h"
#include "serve/json/json_string.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct GetArguments {
  VersionSelector selector;
  IdArguments ids;
  std::filesystem::path output;
  uint64_t min_revision = 0;
  double timeout_ms = 30'000;
};

void ConvertRows(std::span<const uint64_t> ids, const GetResult& result,
                 absl::FunctionRef<void(Json)> consume_row) {
  const std::vector<AttributeArray> attributes = result.DecodeAttributes();
  for (size_t i = 0; i < ids.size(); ++i) {
    Json row = {{"id", result.has_signed_ids ? Json(static_cast<int64_t>(ids[i])) : Json(ids[i])},
                {"found", result.found[i] != 0},
                {"version", result.version},
                {"revision", result.revision}};
    if (result.found[i] != 0) {
      row["vector"] = std::span(result.vectors).subspan(i * result.dimension, result.dimension);
      row["attributes"] = Json::object();
      for (const auto& [name, values] : attributes) {
        row["attributes"][name] = ConvertAttributeToJson(values.at(i));
      }
    }
    consume_row(std::move(row));
  }
}

absl::StatusOr<CommandResult> RunGet(const GlobalOptions& global, const GetArguments& arguments) {
  if (arguments.ids.texts.empty() && arguments.ids.path.empty()) {
    return absl::InvalidArgumentError("expected ids or --ids FILE");
  }
  if (std::error_code missing;
      std::filesystem::equivalent(arguments.output, arguments.ids.path, missing)) {
    return absl::InvalidArgumentError("--output would overwrite --ids: " + arguments.ids.path);
  }
  if (const auto format = GetFileFormat(arguments.output.string());
      format.ok() && *format != FileFormat::kJsonLines) {
    return absl::InvalidArgumentError("get writes JSON Lines, so --output should end in .jsonl: " +
                                      arguments.output.string());
  }
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const auto ids, ReadIdArguments(arguments.ids, cluster, arguments.selector));
  ASSIGN_OR_RETURN(const auto addresses, cluster.ListNodeAddresses(FrontEnd::kNative));
  ASSIGN_OR_RETURN(const auto client,
                   CreateClient(addresses, cluster.security(), /*thread_count=*/1));

  CommandResult output{.json = {{"found", 0}, {"missing", 0}}};
  std::ofstream file;
  if (arguments.output.empty()) {
    output.json["rows"] = Json::array();
  } else {
    file.open(arguments.output);
  }
  size_t found_count = 0;
  for (size_t first = 0; first < ids.size() && file.good(); first += kMaxWriteRowCount) {
    const auto part =
        std::span(ids).subspan(first, std::min(kMaxWriteRowCount, ids.size() - first));
    const GetResult result = client->Get(
        {.index = arguments.selector.index,
         .ids = part,
         .timeout = std::chrono::microseconds(static_cast<int64_t>(arguments.timeout_ms * 1e3)),
         .model_tag = arguments.selector.model_tag,
         .version = arguments.selector.version,
         .min_revision = arguments.min_revision});
    RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(result.code), result.error_message));
    found_count += std::ranges::count(result.found, 1);
    ConvertRows(part, result, [&](Json row) {
      const std::string line = FormatJson(row) + '\n';
      if (file.is_open()) {
        file << line;
      } else {
        output.text += line;
        output.json["rows"].push_back(std::move(row));
      }
    });
  }
  output.json["found"] = found_count;
  output.json["missing"] = ids.size() - found_count;
  if (arguments.output.empty()) return output;
  if (!file.flush()) return absl::ErrnoToStatus(errno, "cannot write " + arguments.output.string());
  output.text = absl::StrFormat("Found %d of %d ids, and wrote them to %s.\n", found_count,
                                ids.size(), arguments.output);
  return output;
}

absl::StatusOr<CommandResult> RunGetRevision(const GlobalOptions& global,
                                             const VersionSelector& selector) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  uint64_t revision = 0;
  // The first build of an index needs a revision too.
  const absl::StatusOr<v1::IndexInfo> index = cluster.GetIndex(selector.index);
  if (!absl::IsNotFound(index.status())) RETURN_IF_ERROR(index.status());
  if (index.ok() && index->has_writes()) {
    ASSIGN_OR_RETURN(const auto addresses, cluster.ListNodeAddresses(FrontEnd::kNative));
    ASSIGN_OR_RETURN(const auto client,
                     CreateClient(addresses, cluster.security(), /*thread_count=*/1));
    const WriteResult result = client->GetRevision(selector.index);
    RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(result.code), result.error_message));
    revision = result.revision;
  }
  return CommandResult{.json = {{"revision", revision}}, .text = absl::StrCat(revision, "\n")};
}

}  // namespace

void AddGetCommand(CommandLine& command_line) {
  auto [get_revision, selector] = command_line.AddCommand(
      "get-revision", "Print the --as-of-revision for an export that begins now", RunGetRevision);
  get_revision.add_option("INDEX", selector.index)->required();

  auto [command, arguments] =
      command_line.AddCommand("get", "Print the vector and the attributes of each id", RunGet);
  command.add_option("INDEX", arguments.selector.index)->required();
  AddIdOptions(command, arguments.ids);
  command.add_option("--output", arguments.output, "Write the JSON Lines to this file instead")
      ->type_name("FILE");
  command.add_option("--model-tag", arguments.selector.model_tag,
                     "The embedding model of the vectors");
  command
      .add_option("--version", arguments.selector.version,
                  "A canary or standby version to read instead of the served one")
      ->check(CLI::PositiveNumber)
      ->default_str("");
  command
      .add_option("--min-revision", arguments.min_revision,
                  "The rows include the writes up to this revision")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--timeout-ms", arguments.timeout_ms, "For each call of up to 10,000 ids")
      ->check(MakeRangeValidator(0.001, 3.6e6));
}

}  // namespace flashvec
