#include "cli/cluster_connection.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "flashvec/internal/schema_service.grpc.pb.h"
#include "storage/objects/version_files.h"

namespace flashvec {

absl::StatusOr<Config> LoadCommandConfig(const GlobalOptions& global) {
  if (global.config_files.empty() && global.assignments.empty()) {
    return absl::FailedPreconditionError(
        "no configuration: pass --config FILE or set FLASHVEC_CONFIG");
  }
  ASSIGN_OR_RETURN(Config config, LoadConfig(global.config_files, global.assignments));
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  return config;
}

absl::StatusOr<ClusterConnection> ClusterConnection::Create(Config config) {
  ClusterConnection connection;
  ASSIGN_OR_RETURN(connection.security_, Security::Load(config.security));
  if (!config.controller_addresses.empty()) {
    // Without the admin token, the calls that only read still work.
    const Role role = config.security.admin_token.empty() ? Role::kQuery : Role::kAdmin;
    ASSIGN_OR_RETURN(connection.leader_, LeaderChannel::Create(config.controller_addresses,
                                                               *connection.security_, role));
  }
  connection.config_ = std::move(config);
  return connection;
}

absl::StatusOr<ClusterConnection> ClusterConnection::Create(const GlobalOptions& global) {
  ASSIGN_OR_RETURN(Config config, LoadCommandConfig(global));
  return Create(std::move(config));
}

absl::StatusOr<v1::ClusterStatus> ClusterConnection::GetClusterStatus(
    const LeaderCallOptions& options) const {
  return Call(&v1::AdminService::Stub::GetClusterStatus, v1::GetClusterStatusRequest(), options);
}

absl::StatusOr<v1::ListWorkersResponse> ClusterConnection::ListWorkers(
    const LeaderCallOptions& options) const {
  return Call(&v1::BuildService::Stub::ListWorkers, v1::ListWorkersRequest(), options);
}

absl::StatusOr<v1::ListBuildsResponse> ClusterConnection::ListBuilds(
    const std::string& index, const LeaderCallOptions& options) const {
  v1::ListBuildsRequest request;
  request.set_index(index);
  return Call(&v1::BuildService::Stub::ListBuilds, request, options);
}

absl::StatusOr<v1::IndexInfo> ClusterConnection::GetIndex(const std::string& index) const {
  v1::GetIndexRequest request;
  request.set_index(index);
  return Call(&v1::AdminService::Stub::GetIndex, request);
}

absl::StatusOr<v1::VersionInfo> ClusterConnection::FindVersion(
    const VersionSelector& selector) const {
  ASSIGN_OR_RETURN(const v1::IndexInfo index, GetIndex(selector.index));
  bool is_served = false;
  for (const v1::VersionInfo& version : index.versions()) {
    if (version.version() == selector.version) return version;
    if (selector.version != 0 || version.state() != v1::VERSION_STATE_SERVING) continue;
    if (selector.model_tag.empty() ? version.version() == index.default_version()
                                   : version.summary().model_tag() == selector.model_tag) {
      return version;
    }
    is_served = true;
  }
  if (selector.version != 0) {
    for (const v1::VersionInfo& version : index.versions()) {
      if (std::ranges::count(version.replaced_versions(), selector.version) != 0) return version;
    }
    return absl::NotFoundError(
        absl::StrCat("index ", selector.index, " has no version ", selector.version));
  }
  if (!is_served) {
    return absl::NotFoundError(absl::StrCat("index ", selector.index, " has no published version"));
  }
  if (selector.model_tag.empty()) {
    return absl::FailedPreconditionError(absl::StrCat(
        "index ", selector.index,
        " does not serve a default model tag; pass --model-tag, or run `flashvec set-default`"));
  }
  return absl::FailedPreconditionError(absl::StrCat("index ", selector.index,
                                                    " does not serve the model tag \"",
                                                    selector.model_tag, "\"; see --model-tag"));
}

absl::StatusOr<pb::IndexSchema> ClusterConnection::ReadSchema(const std::string& index,
                                                              const std::string& model_tag) const {
  pb::GetSchemaRequest request;
  request.set_index(index);
  request.set_model_tag(model_tag);
  absl::StatusOr<pb::IndexSchema> schema = Call(&pb::SchemaService::Stub::GetSchema, request);
  // That error tells a missing index from a missing tag, and names the option.
  if (absl::IsFailedPrecondition(schema.status())) {
    RETURN_IF_ERROR(FindVersion({.index = index, .model_tag = model_tag}).status());
  }
  if (!absl::IsUnimplemented(schema.status())) return schema;
  return absl::FailedPreconditionError(
      "the leading controller runs an earlier release than this command; upgrade it first");
}

absl::StatusOr<pb::IndexSchema> ClusterConnection::ReadVersionSchema(const std::string& index,
                                                                     uint64_t version) const {
  pb::GetSchemaRequest request;
  request.set_index(index);
  request.set_version(version);
  return Call(&pb::SchemaService::Stub::GetSchema, request);
}

absl::StatusOr<StoredVersion> ClusterConnection::OpenVersion(
    const VersionSelector& selector) const {
  RETURN_IF_ERROR(RequireSetting(!config_.store.uri.empty(), "store.uri"));
  ASSIGN_OR_RETURN(const v1::VersionInfo version, FindVersion(selector));
  pb::ObjectRef manifest_ref;
  manifest_ref.set_key(version.summary().manifest_key());
  manifest_ref.set_size(version.summary().manifest_size());
  manifest_ref.set_checksum(version.summary().manifest_checksum());
  StoredVersion stored;
  ASSIGN_OR_RETURN(stored.store, ObjectStore::Open(config_.store));
  ASSIGN_OR_RETURN(stored.manifest, ReadManifest(*stored.store, manifest_ref));
  return stored;
}

absl::StatusOr<std::vector<std::string>> ClusterConnection::ListNodeAddresses(
    FrontEnd front_end) const {
  const bool is_native = front_end == FrontEnd::kNative;
  std::vector<std::string> addresses =
      is_native ? config_.native_addresses : config_.grpc_addresses;
  if (!addresses.empty()) return addresses;
  ASSIGN_OR_RETURN(const v1::ClusterStatus status, GetClusterStatus());
  for (const v1::NodeInfo& node : status.nodes()) {
    const std::string& address = is_native ? node.addresses().native() : node.addresses().grpc();
    if (!address.empty()) addresses.push_back(address);
  }
  if (addresses.empty()) return absl::UnavailableError("the cluster has no nodes");
  return addresses;
}

absl::StatusOr<std::unique_ptr<SearchTransport>> ClusterConnection::ConnectToNodes(
    FrontEnd front_end, size_t thread_count) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses, ListNodeAddresses(front_end));
  return front_end == FrontEnd::kNative ? ConnectNative(addresses, *security_, thread_count)
                                        : ConnectGrpc(addresses, *security_);
}

}  // namespace flashvec
