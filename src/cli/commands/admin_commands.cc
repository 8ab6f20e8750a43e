// The commands that change what is served, and where.
#include <algorithm>
#include <iostream>
#include <span>
#include <thread>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/commands/change_call.h"
#include "cli/commands/id_arguments.h"
#include "cli/output/proto_json.h"
#include "cli/output/status_text.h"
#include "rpc/grpc/slow_transfer.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Admin = v1::AdminService::Stub;

constexpr auto kDrainPollInterval = std::chrono::milliseconds(200);
// How long `drain` waits for a node that can take the replicas, as when one is restarting.
constexpr auto kDrainPlacementTimeout = std::chrono::seconds(30);
// Publish answers only when the nodes have loaded the version.
constexpr auto kPublishTimeout = std::chrono::hours(24);

struct DenylistArguments {
  std::string index;
  IdArguments ids;
  bool replace_lost_denylist = false;
  std::string request_id;
};

struct DrainArguments {
  std::string node_id;
  std::string request_id;
  bool cancel = false;
  bool detach = false;
};

void AddRequestIdOption(CLI::App& command, std::string& request_id) {
  command.add_option("--request-id", request_id,
                     "Repeating the command with this id changes nothing more");
}

// Runs a command that is one call and shows the resulting index.
template <auto kMethod, typename Request>
absl::StatusOr<CommandResult> RunIndexCall(const GlobalOptions& global, const Request& arguments) {
  Request request = arguments;
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  LeaderCallOptions options;
  options.request_timeout += ComputeMaxTransferTime(request.ByteSizeLong());
  if (std::is_same_v<Request, v1::PublishRequest>) options.request_timeout = kPublishTimeout;
  ASSIGN_OR_RETURN(const v1::IndexInfo index, SendChange(cluster, kMethod, request, options));
  return CommandResult{.json = ConvertToJson(index), .text = FormatIndex(index)};
}

template <auto kMethod, typename Request>
std::pair<CLI::App&, Request&> AddIndexCall(CommandLine& command_line, const std::string& name,
                                            const std::string& description) {
  const auto entry = command_line.AddCommand(name, description, RunIndexCall<kMethod, Request>);
  entry.first.add_option("INDEX", *entry.second.mutable_index())->required();
  AddRequestIdOption(entry.first, *entry.second.mutable_request_id());
  return entry;
}

// Streams an update that does not fit in one request.
class DenylistStub {
 public:
  explicit DenylistStub(const std::shared_ptr<grpc::Channel>& channel) : stub_(channel) {}

  grpc::Status UpdateDenylist(grpc::ClientContext* context,
                              const v1::UpdateDenylistRequest& request, v1::IndexInfo* response) {
    const bool is_deny = request.allow_ids().empty();
    std::span<const uint64_t> ids = is_deny ? request.deny_ids() : request.allow_ids();
    if (ids.size() <= kMaxRequestIdCount) return stub_.UpdateDenylist(context, request, response);
    const auto writer = stub_.StreamDenylistUpdate(context, response);
    while (!ids.empty()) {
      const auto chunk_ids = ids.first(std::min(ids.size(), kMaxRequestIdCount));
      ids = ids.subspan(chunk_ids.size());
      v1::UpdateDenylistRequest chunk;
      (is_deny ? chunk.mutable_deny_ids() : chunk.mutable_allow_ids())
          ->Add(chunk_ids.begin(), chunk_ids.end());
      chunk.set_request_id(request.request_id());
      chunk.set_replace_lost_denylist(request.replace_lost_denylist());
      if (ids.empty()) chunk.set_index(request.index());
      if (!writer->Write(chunk)) break;
    }
    writer->WritesDone();
    return writer->Finish();
  }

 private:
  static constexpr size_t kMaxRequestIdCount = 2'000'000;

  Admin stub_;
};

template <bool kIsDeny>
absl::StatusOr<CommandResult> RunDenylistUpdate(const GlobalOptions& global,
                                                const DenylistArguments& arguments) {
  if (arguments.ids.texts.empty() && arguments.ids.path.empty()) {
    return absl::InvalidArgumentError("expected ids or --ids FILE");
  }
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  ASSIGN_OR_RETURN(const auto ids, ReadIdArguments(arguments.ids, cluster, {arguments.index}));
  v1::UpdateDenylistRequest request;
  request.set_index(arguments.index);
  request.set_request_id(arguments.request_id);
  request.set_replace_lost_denylist(arguments.replace_lost_denylist);
  (kIsDeny ? request.mutable_deny_ids() : request.mutable_allow_ids())->Add(ids.begin(), ids.end());
  return RunIndexCall<&DenylistStub::UpdateDenylist>(global, request);
}

absl::StatusOr<CommandResult> RunDrain(const GlobalOptions& global,
                                       const DrainArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  v1::DrainNodeRequest request;
  request.set_node_id(arguments.node_id);
  request.set_cancel(arguments.cancel);
  request.set_request_id(arguments.request_id);
  ASSIGN_OR_RETURN(v1::NodeInfo node, SendChange(cluster, &Admin::DrainNode, request));
  TimePoint placement_deadline = Clock::now() + kDrainPlacementTimeout;
  while (!arguments.detach && !arguments.cancel && node.state() == v1::NODE_STATE_DRAINING) {
    std::this_thread::sleep_for(kDrainPollInterval);
    const absl::StatusOr<v1::ClusterStatus> status = cluster.GetClusterStatus();
    if (!status.ok()) {
      return CreateUnknownOutcomeError(status.status(), FormatRetryHint(request.request_id()));
    }
    const auto match = std::ranges::find(status->nodes(), arguments.node_id, &v1::NodeInfo::id);
    if (match == status->nodes().end()) return absl::NotFoundError("the node has been removed");
    node = *match;
    // A move that is in progress may free drive space.
    const bool is_any_node_loading =
        std::ranges::count(status->nodes(), v1::NODE_STATE_LOADING, &v1::NodeInfo::state) != 0;
    if (node.unmoved_shard_count() == 0 && !node.has_failed_replacement()) {
      placement_deadline = Clock::now() + kDrainPlacementTimeout;
    }
    if (Clock::now() < placement_deadline) continue;
    const std::string message = absl::StrCat(
        "node ", node.id(), " is still draining: ", absl::StrJoin(node.errors(), "; "));
    if (node.has_failed_replacement()) {
      return absl::FailedPreconditionError(message +
                                           "; correct that, or undo the drain with --cancel");
    }
    if (!is_any_node_loading) {
      return absl::ResourceExhaustedError(message +
                                          "; add or start nodes, or undo the drain with --cancel");
    }
    std::cerr << "flashvec: warning: " << message << '\n';
    placement_deadline += kDrainPlacementTimeout;
  }
  CommandResult result{
      .json = ConvertToJson(node),
      .text = absl::StrCat("Node ", node.id(), " is ", GetEnumName(node.state()), ".\n")};
  if (!arguments.detach && !arguments.cancel && node.state() != v1::NODE_STATE_DRAINED) {
    result.status = absl::AbortedError("the node is " + GetEnumName(node.state()));
  }
  return result;
}

absl::StatusOr<CommandResult> RunRemoveNode(const GlobalOptions& global,
                                            const v1::RemoveNodeRequest& arguments) {
  v1::RemoveNodeRequest request = arguments;
  ASSIGN_OR_RETURN(const ClusterConnection cluster, ClusterConnection::Create(global));
  RETURN_IF_ERROR(SendChange(cluster, &Admin::RemoveNode, request).status());
  return CommandResult{.text = absl::StrCat("Removed node ", request.node_id(), ".\n")};
}

void AddPublishCommand(CommandLine& command_line, v1::PublishMode mode, const std::string& name,
                       const std::string& description) {
  auto [command, request] =
      AddIndexCall<&Admin::Publish, v1::PublishRequest>(command_line, name, description);
  request.set_mode(mode);
  command
      .add_option_function<uint64_t>("VERSION",
                                     [&request](uint64_t version) { request.set_version(version); })
      ->required();
  if (mode == v1::PUBLISH_MODE_UNLOAD) return;
  command.add_flag_callback(
      "--discard-rollback-version", [&request] { request.set_discard_rollback_version(true); },
      "Unload the rollback version first, if the drives cannot hold three versions");
  if (mode == v1::PUBLISH_MODE_LOAD) return;
  command.add_flag_callback(
      "--allow-shrink", [&request] { request.set_allow_shrink(true); },
      "Accept over 5% fewer vectors than the served version has");
  command.add_flag_callback(
      "--allow-space-change", [&request] { request.set_allow_space_change(true); },
      "Accept another embedding space than the served version has");
  AddAllowSchemaChangeFlag(command, request);
  AddAllowMissingUpsertsFlag(command, request);
  AddAllowStaleExportFlag(command, request);
}

void AddVersionCommands(CommandLine& command_line) {
  AddPublishCommand(command_line, v1::PUBLISH_MODE_SERVE, "publish", "Serve a stored version");
  AddPublishCommand(command_line, v1::PUBLISH_MODE_LOAD, "load",
                    "Load a version as a canary, for the queries that name it");
  AddPublishCommand(command_line, v1::PUBLISH_MODE_UNLOAD, "unload",
                    "Unload a canary or the previous version, or stop a publication");
  auto [rollback, rollback_request] = AddIndexCall<&Admin::Rollback, v1::RollbackRequest>(
      command_line, "rollback", "Serve the previous version, and hold automatic publication");
  rollback.add_option("--model-tag", *rollback_request.mutable_model_tag());
  AddAllowMissingUpsertsFlag(rollback, rollback_request);
  auto [release, release_request] = AddIndexCall<&Admin::Release, v1::ReleaseRequest>(
      command_line, "release", "Resume automatic publication after a rollback");
  release.add_option_function<std::string>(
      "--model-tag",
      [&request = release_request](const std::string& tag) { request.set_model_tag(tag); },
      "Default: all tags");
  auto [unpublish, unpublish_request] = AddIndexCall<&Admin::Unpublish, v1::UnpublishRequest>(
      command_line, "unpublish", "Stop serving one model tag");
  unpublish.add_option("--model-tag", *unpublish_request.mutable_model_tag());
  unpublish.add_flag_callback(
      "--delete-versions", [&request = unpublish_request] { request.set_delete_versions(true); },
      "Also delete the tag's versions, which otherwise stay stored");
  auto [set_default, default_request] =
      AddIndexCall<&Admin::SetDefaultTag, v1::SetDefaultTagRequest>(
          command_line, "set-default", "Choose the model tag that requests without one reach");
  set_default
      .add_option("--model-tag", *default_request.mutable_model_tag(),
                  "A served tag, or \"\" for the versions without one")
      ->required();
  AddAllowSchemaChangeFlag(set_default, default_request);
  auto [set_quota, quota_request] = AddIndexCall<&Admin::SetDriveQuota, v1::SetDriveQuotaRequest>(
      command_line, "set-quota", "Reserve and limit the drive space of an index's versions");
  set_quota
      .add_option_function<uint64_t>(
          "--size-mb",
          [&request = quota_request](uint64_t size_mb) { request.set_quota_bytes(size_mb << 20); },
          "For one version with all of its replicas; 0 selects a fair share")
      ->required()
      ->check(MakeRangeValidator(0, 1e12));
  AddIndexCall<&Admin::DropIndex, v1::DropIndexRequest>(
      command_line, "drop", "Delete an index with all of its versions and its denylist");
}

void AddDenylistCommands(CommandLine& command_line) {
  for (auto [command, arguments] :
       {command_line.AddCommand("deny", "Remove ids from all answers of an index",
                                RunDenylistUpdate<true>),
        command_line.AddCommand("allow", "Undo deny", RunDenylistUpdate<false>)}) {
    AddRequestIdOption(command, arguments.request_id);
    command.add_option("INDEX", arguments.index)->required();
    AddIdOptions(command, arguments.ids);
    if (command.get_name() != "deny") continue;
    command.add_flag("--replace-lost-denylist", arguments.replace_lost_denylist,
                     "If every copy of the denylist is lost, deny only these ids");
  }
}

void AddNodeCommands(CommandLine& command_line) {
  auto [drain, arguments] =
      command_line.AddCommand("drain", "Move every replica off a node", RunDrain);
  drain.add_option("NODE", arguments.node_id)->required();
  drain.add_flag("--cancel", arguments.cancel, "Let the node hold replicas again");
  drain.add_flag("--detach", arguments.detach, "Do not wait until the node is drained");
  AddRequestIdOption(drain, arguments.request_id);
  auto [remove, request] = command_line.AddCommand(
      "remove-node", "Forget a stopped node and replace its replicas now", RunRemoveNode);
  remove.add_option("NODE", *request.mutable_node_id())->required();
  remove.add_flag_callback(
      "--force", [&request = request] { request.set_force(true); },
      "Assert that its process has stopped, when no majority of the nodes is running");
  AddRequestIdOption(remove, *request.mutable_request_id());
}

}  // namespace

void AddAdminCommands(CommandLine& command_line) {
  AddVersionCommands(command_line);
  AddDenylistCommands(command_line);
  AddNodeCommands(command_line);
}

}  // namespace flashvec
