// What a command needs to reach a running cluster.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "bench/search_transport.h"
#include "cli/config/config.h"
#include "flashvec/internal/manifest.pb.h"
#include "flashvec/internal/schema_service.pb.h"
#include "flashvec/v1/admin_service.grpc.pb.h"
#include "flashvec/v1/build_service.grpc.pb.h"
#include "rpc/grpc/leader_channel.h"
#include "util/status_macros.h"

namespace flashvec {

struct GlobalOptions;

// Returns FAILED_PRECONDITION if `global` names no configuration. Also sets the log level.
absl::StatusOr<Config> LoadCommandConfig(const GlobalOptions& global);

enum class FrontEnd { kNative, kGrpc };

// Selects a version of an index.
struct VersionSelector {
  std::string index;
  // 0 selects the version that queries with `model_tag` reach.
  uint64_t version = 0;
  std::string model_tag;
};

// A version in the object store.
struct StoredVersion {
  std::shared_ptr<ObjectStore> store;
  pb::VersionManifest manifest;
};

// Thread-safe.
class ClusterConnection {
 public:
  // Neither function contacts the cluster.
  static absl::StatusOr<ClusterConnection> Create(Config config);
  static absl::StatusOr<ClusterConnection> Create(const GlobalOptions& global);

  const Config& config() const { return config_; }
  const Security& security() const { return *security_; }
  const std::shared_ptr<const Security>& shared_security() const { return security_; }

  // Calls a method of the leading controller; see LeaderChannel::Call.
  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                             Response*),
                                const Request& request,
                                const LeaderCallOptions& options = {}) const {
    RETURN_IF_ERROR(RequireSetting(leader_ != nullptr, "cluster.controllers"));
    return leader_->Call(method, request, options);
  }

  absl::StatusOr<v1::ClusterStatus> GetClusterStatus(const LeaderCallOptions& options = {}) const;
  absl::StatusOr<v1::ListWorkersResponse> ListWorkers(const LeaderCallOptions& options = {}) const;
  // An empty `index` selects all.
  absl::StatusOr<v1::ListBuildsResponse> ListBuilds(const std::string& index,
                                                    const LeaderCallOptions& options = {}) const;
  absl::StatusOr<v1::IndexInfo> GetIndex(const std::string& index) const;
  absl::StatusOr<v1::VersionInfo> FindVersion(const VersionSelector& selector) const;
  // Needs no access to the object store; see pb::SchemaService.
  absl::StatusOr<pb::IndexSchema> ReadSchema(const std::string& index,
                                             const std::string& model_tag) const;
  absl::StatusOr<pb::IndexSchema> ReadVersionSchema(const std::string& index,
                                                    uint64_t version) const;
  absl::StatusOr<StoredVersion> OpenVersion(const VersionSelector& selector) const;

  // The configured addresses or, if there are none, those that the controller knows.
  absl::StatusOr<std::vector<std::string>> ListNodeAddresses(FrontEnd front_end) const;

  absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectToNodes(FrontEnd front_end,
                                                                  size_t thread_count) const;

 private:
  ClusterConnection() = default;

  Config config_;
  std::shared_ptr<const Security> security_;
  std::unique_ptr<LeaderChannel> leader_;  // Null if no controller is configured.
};

}  // namespace flashvec
