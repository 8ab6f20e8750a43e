// repair-log and adopt-store: the commands that give up what the object store has lost.
#include <absl/strings/str_cat.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/commands/change_call.h"
#include "cli/output/proto_json.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Admin = v1::AdminService::Stub;

// Both commands read whole logs.
LeaderCallOptions GetCallOptions() { return {.request_timeout = std::chrono::hours(24)}; }

absl::StatusOr<CommandResult> RunRepairLog(const GlobalOptions& global,
                                           const v1::RepairLogRequest& arguments) {
  v1::RepairLogRequest request = arguments;
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::RepairLogResponse response,
                   SendChange(cluster, &Admin::RepairLog, request, GetCallOptions()));
  CommandResult result{.json = ConvertToJson(response)};
  for (const v1::RevisionRange& range : response.lost_ranges()) {
    absl::StrAppend(&result.text, "Gave up the writes of revisions ", range.first_revision(),
                    " to ", range.last_revision(), ".\n");
  }
  absl::StrAppend(&result.text, "The write log of index ", request.index(),
                  " is intact up to revision ", response.revision(), ".\n");
  return result;
}

absl::StatusOr<CommandResult> RunAdoptStore(const GlobalOptions& global, const NoArguments&) {
  v1::AdoptStoreRequest request;
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const v1::AdoptStoreResponse response,
                   SendChange(cluster, &Admin::AdoptStore, request, GetCallOptions()));
  CommandResult result{.json = ConvertToJson(response)};
  for (const std::string& change : response.changes()) absl::StrAppend(&result.text, change, "\n");
  absl::StrAppend(&result.text, "The catalog agrees with the object store.\n");
  return result;
}

}  // namespace

void AddRecoveryCommands(CommandLine& command_line) {
  auto [repair, request] = command_line.AddCommand(
      "repair-log", "Give up the writes whose log objects are missing or damaged", RunRepairLog);
  repair.add_option("INDEX", *request.mutable_index())->required();
  command_line.AddCommand(
      "adopt-store", "Give up the versions and writes that a restored backup lacks", RunAdoptStore);
}

}  // namespace flashvec
