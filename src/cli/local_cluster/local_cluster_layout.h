// The files of a local cluster:
//   cluster.toml                                the settings that all processes and clients share
//   layout.toml                                 the drive and zone counts of new nodes
//   store/                                      the object store
//   etcdN/, controllerN/, nodeN/, workerN/      `pid`, `log`, data and, except for etcd, a
//                                               `config.toml` that is applied after cluster.toml
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/config/config.h"
#include "cli/local_cluster/daemon_process.h"
#include "util/reserved_port.h"

namespace flashvec {

// In the order in which they start.
enum class ProcessRole { kEtcd, kController, kNode, kWorker };

struct LocalProcess {
  ProcessRole role;
  size_t index;
  // Also the id of a node or worker.
  std::string name;
  DaemonProcess daemon;
};

// An absent count keeps that of an existing cluster, or selects a default.
struct LayoutOptions {
  std::optional<uint32_t> etcd_member_count;
  std::optional<uint32_t> controller_count;
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> worker_count;
  // Of each new node.
  std::optional<uint32_t> drive_count;
  // A new node with the number n is in zone n % `zone_count`.
  std::optional<uint32_t> zone_count;
  // "section.key=value", stored in cluster.toml.
  std::vector<std::string> assignments;
};

std::filesystem::path GetClusterConfigPath(const std::filesystem::path& directory);
std::filesystem::path GetProcessConfigPath(const std::filesystem::path& directory,
                                           const std::string& name);

// Creates or extends the cluster in `directory`, an absolute path, and returns its configuration.
// The ports of new listeners are appended to `ports`. A cluster never shrinks, and its number of
// etcd members is fixed. Invalid options leave an existing cluster unchanged.
absl::StatusOr<Config> UpdateLayout(const std::filesystem::path& directory,
                                    const LayoutOptions& options, std::deque<ReservedPort>& ports);

std::vector<LocalProcess> ListProcesses(const std::filesystem::path& directory,
                                        const Config& config);

// The status page of the first controller.
absl::StatusOr<std::string> GetStatusPageUrl(const std::filesystem::path& directory);

// Returns NOT_FOUND if `process` is etcd and that is neither beside this binary nor on PATH.
absl::StatusOr<LaunchOptions> GetLaunchOptions(const std::filesystem::path& directory,
                                               const Config& config, const LocalProcess& process);

// Maps the name of each etcd member to the URL on which it listens for the others.
std::map<std::string, std::string> GetEtcdPeerUrls(const Config& config);

}  // namespace flashvec
