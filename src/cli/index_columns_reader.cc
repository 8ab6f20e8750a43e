#include "cli/index_columns_reader.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <asio/io_context.hpp>

#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr auto kNodeTimeout = std::chrono::seconds(5);

// Returns the first answer of the configured nodes, unless all of them fail.
std::optional<pb::GetPlacementResponse> AskNodes(const ClusterConnection& cluster,
                                                 const VersionSelector& selector) {
  pb::GetPlacementRequest request;
  request.set_index(selector.index);
  request.set_model_tag(selector.model_tag);
  request.set_version(selector.version);
  request.set_needs_columns(true);
  asio::io_context context;
  std::optional<pb::GetPlacementResponse> answer;
  std::vector<std::unique_ptr<RpcChannel>> channels;
  size_t reply_count = 0;
  const auto accept_reply = [&](absl::StatusOr<std::string_view> bytes) {
    pb::GetPlacementResponse response;
    if (bytes.ok() && response.ParseFromString(*bytes) && response.has_columns()) {
      answer = std::move(response);
    }
    if (++reply_count == channels.size() || answer) context.stop();
  };
  for (const std::string& address : cluster.config().native_addresses) {
    auto channel =
        RpcChannel::Create(context, address, cluster.shared_security(), {.role = Role::kQuery});
    if (!channel.ok()) continue;
    channels.push_back(*std::move(channel));
    channels.back()->Call(pb::NODE_METHOD_GET_PLACEMENT, request, accept_reply);
  }
  if (!channels.empty()) context.run_for(kNodeTimeout);
  return answer;
}

absl::StatusOr<IndexColumns> ReadColumnsOfRunningBuild(const ClusterConnection& cluster,
                                                       const std::string& index) {
  ASSIGN_OR_RETURN(const v1::ListBuildsResponse builds, cluster.ListBuilds(index));
  v1::GetBuildRequest request;
  request.set_index(index);
  for (const v1::BuildInfo& build : builds.builds()) {
    if (build.state() > v1::BUILD_STATE_PUBLISHING) continue;
    request.set_version(std::max(request.version(), build.version()));
  }
  if (request.version() == 0) {
    return absl::NotFoundError(absl::StrCat("index ", index, " has no version or running build"));
  }
  ASSIGN_OR_RETURN(const v1::StartBuildRequest settings,
                   cluster.Call(&v1::BuildService::Stub::GetBuildSettings, request));
  pb::VersionManifest manifest;
  manifest.mutable_source()->set_id_column(settings.id_column());
  return GetIndexColumns(manifest);
}

}  // namespace

absl::StatusOr<IndexColumns> ReadIndexColumns(const ClusterConnection& cluster,
                                              const VersionSelector& selector) {
  if (const auto answer = AskNodes(cluster, selector)) {
    const auto& names = answer->columns().attribute_names();
    return IndexColumns{.id_column = answer->columns().id_column(),
                        .may_have_unused_id_column = answer->columns().may_have_unused_id_column(),
                        .attribute_names = {names.begin(), names.end()}};
  }
  absl::StatusOr<pb::IndexSchema> schema = cluster.ReadSchema(selector.index, selector.model_tag);
  if (selector.model_tag.empty() &&
      (absl::IsNotFound(schema.status()) || absl::IsFailedPrecondition(schema.status()))) {
    ASSIGN_OR_RETURN(const v1::IndexInfo index, cluster.GetIndex(selector.index));
    if (index.versions().empty()) return ReadColumnsOfRunningBuild(cluster, selector.index);
    const auto newest = std::ranges::max_element(index.versions(), {}, &v1::VersionInfo::version);
    schema = cluster.ReadVersionSchema(selector.index, newest->version());
  }
  RETURN_IF_ERROR(schema.status());
  return GetIndexColumns(schema->manifest());
}

absl::StatusOr<uint64_t> ReadLastDroppedVersionFromNodes(const ClusterConnection& cluster,
                                                         const VersionSelector& selector) {
  if (const auto answer = AskNodes(cluster, selector)) return answer->last_dropped_version();
  return absl::UnavailableError(absl::StrCat("no node has reported whether index ", selector.index,
                                             " was dropped; set cluster.controllers"));
}

}  // namespace flashvec
