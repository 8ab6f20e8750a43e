// status, versions and builds: the commands that only read the controller's state.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/output/proto_json.h"
#include "cli/output/status_text.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct IndexArguments {
  std::string index;
};

absl::StatusOr<CommandResult> RunStatus(const GlobalOptions& global, const NoArguments&) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::ClusterStatus status, cluster.GetClusterStatus());
  ASSIGN_OR_RETURN(const v1::ListWorkersResponse workers, cluster.ListWorkers());
  ASSIGN_OR_RETURN(const v1::ListBuildsResponse builds, cluster.ListBuilds(""));

  CommandResult result{.json = ConvertToJson(status),
                       .text = absl::StrCat(FormatNodes(status), "\n", FormatWorkers(workers))};
  result.json.update(ConvertToJson(workers));
  result.json.update(ConvertToJson(builds));
  for (const v1::IndexInfo& index : status.indexes()) {
    absl::StrAppend(&result.text, "\n", FormatIndex(index));
  }
  for (const v1::BuildInfo& build : builds.builds()) {
    if (build.state() >= v1::BUILD_STATE_PUBLISHED) continue;
    absl::StrAppend(&result.text, "\nBuilding ", build.index(), " version ", build.version(), ": ",
                    FormatBuildProgress(build), "\n");
  }
  for (const std::string& warning : status.warnings()) {
    absl::StrAppend(&result.text, "\nWarning: ", warning, "\n");
  }
  if (!status.store_errors().empty()) {
    result.status = absl::FailedPreconditionError(absl::StrJoin(status.store_errors(), "; "));
  }
  return result;
}

absl::StatusOr<CommandResult> RunVersions(const GlobalOptions& global,
                                          const IndexArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::IndexInfo index, cluster.GetIndex(arguments.index));
  CommandResult result{.json = ConvertToJson(index), .text = FormatIndex(index)};
  for (const v1::VersionInfo& version : index.versions()) {
    if (version.state() != v1::VERSION_STATE_SERVING) continue;
    absl::StrAppend(&result.text, "\nVersion ", version.version(), ". ",
                    FormatRecall(version.summary().recall()));
  }
  return result;
}

absl::StatusOr<CommandResult> RunBuilds(const GlobalOptions& global,
                                        const IndexArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::ListBuildsResponse builds, cluster.ListBuilds(arguments.index));
  return CommandResult{.json = ConvertToJson(builds), .text = FormatBuilds(builds)};
}

}  // namespace

void AddStatusCommands(CommandLine& command_line) {
  command_line.AddCommand("status", "Show the nodes, workers, indexes and builds", RunStatus);
  auto [versions, versions_arguments] =
      command_line.AddCommand("versions", "Show the versions of an index", RunVersions);
  versions.add_option("INDEX", versions_arguments.index)->required();
  auto [builds, builds_arguments] =
      command_line.AddCommand("builds", "Show running and recent builds", RunBuilds);
  builds.add_option("INDEX", builds_arguments.index, "Default: all indexes");
}

}  // namespace flashvec
