#include "cli/local_cluster/local_cluster_layout.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "cli/config/config_document.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultNodeCount = 2;
constexpr uint32_t kDefaultDriveCount = 12;
constexpr size_t kMaxDefaultWorkerCount = 16;
// Drive files are sparse, so this costs nothing until lists are loaded.
constexpr int64_t kDefaultDriveSizeMb = 8192;
// Builds yield the CPU to queries.
constexpr int kWorkerNiceness = 10;

std::string GetProcessName(ProcessRole role, size_t index) {
  constexpr std::array kPrefixes = {"etcd", "controller", "node", "worker"};
  return absl::StrCat(kPrefixes[static_cast<size_t>(role)], index);
}

toml::table MakeInitialDocument() {
  return toml::table{{"store", toml::table{{"uri", "store"}}},
                     {"node", toml::table{{"drive_profile", "reference"},
                                          {"drive_size_mb", kDefaultDriveSizeMb},
                                          {"preallocate_drives", false}}},
                     {"local_cluster", toml::table{{"drive_directory", "."}}}};
}

// Adds processes to a configuration and writes their files.
class LayoutBuilder {
 public:
  LayoutBuilder(const fs::path& directory, Config& config, std::deque<ReservedPort>& ports)
      : directory_(directory), config_(config), ports_(ports) {}

  void AddEtcdMember() {
    config_.etcd.endpoints.push_back(ReserveAddress());
    config_.local_cluster.etcd_peer_addresses.push_back(ReserveAddress());
  }

  absl::Status AddController() {
    const std::string name =
        GetProcessName(ProcessRole::kController, config_.controller_addresses.size());
    const std::string& address = config_.controller_addresses.emplace_back(ReserveAddress());
    return WriteProcessConfig(
        name, "controller", toml::table{{"address", address}, {"http_address", ReserveAddress()}});
  }

  absl::Status AddNode(uint32_t drive_count, uint32_t zone_count) {
    const size_t number = config_.native_addresses.size();
    const std::string name = GetProcessName(ProcessRole::kNode, number);
    const fs::path drive_directory = config_.local_cluster.drive_directory / name;
    toml::array drives;
    for (uint32_t drive = 0; drive < drive_count; ++drive) {
      drives.push_back((drive_directory / absl::StrCat("drive", drive)).string());
    }
    toml::table settings{
        {"id", name},
        {"native_address", config_.native_addresses.emplace_back(ReserveAddress())},
        {"grpc_address", config_.grpc_addresses.emplace_back(ReserveAddress())},
        {"http_address", ReserveAddress()},
        {"state_directory", "state"},
        {"drives", drives}};
    if (zone_count > 1) settings.insert("zone", absl::StrCat("zone", number % zone_count));
    return WriteProcessConfig(name, "node", settings);
  }

  absl::Status AddWorker() {
    const std::string name =
        GetProcessName(ProcessRole::kWorker, config_.local_cluster.worker_count++);
    return WriteProcessConfig(name, "worker", toml::table{{"id", name}});
  }

 private:
  std::string ReserveAddress() { return ports_.emplace_back().GetAddress(); }

  absl::Status WriteProcessConfig(const std::string& name, std::string_view section,
                                  const toml::table& settings) {
    fs::create_directories(directory_ / name);
    return WriteTomlFile(GetProcessConfigPath(directory_, name), toml::table{{section, settings}});
  }

  const fs::path& directory_;
  Config& config_;
  std::deque<ReservedPort>& ports_;
};

// Returns how many processes to add to `existing_count`.
absl::StatusOr<size_t> CountNewProcesses(std::string_view flag, std::optional<uint32_t> count,
                                         size_t existing_count, size_t default_count) {
  if (!count) return default_count;
  if (*count >= existing_count) return *count - existing_count;
  return absl::FailedPreconditionError(absl::StrCat(flag, " is ", *count, ", but the cluster has ",
                                                    existing_count, " and cannot shrink"));
}

// Returns the stored counts. They are not in cluster.toml, because a process of an earlier release
// refuses unknown keys during a rolling upgrade.
absl::StatusOr<toml::table> UpdateNodeLayout(const fs::path& directory,
                                             const LayoutOptions& options) {
  const fs::path path = directory / "layout.toml";
  toml::table layout;
  if (fs::exists(path)) {
    ASSIGN_OR_RETURN(layout, ReadTomlFile(path));
  }
  if (options.drive_count) layout.insert_or_assign("drives_per_node", *options.drive_count);
  if (options.zone_count) layout.insert_or_assign("zones", *options.zone_count);
  if (options.drive_count || options.zone_count) RETURN_IF_ERROR(WriteTomlFile(path, layout));
  return layout;
}

absl::Status AddProcesses(const fs::path& directory, const LayoutOptions& options, Config& config,
                          std::deque<ReservedPort>& ports) {
  const size_t member_count = config.local_cluster.etcd_peer_addresses.size();
  const bool is_new = member_count == 0;
  if (!is_new && options.etcd_member_count.value_or(member_count) != member_count) {
    return absl::FailedPreconditionError(
        absl::StrCat("--etcd-members cannot change from ", member_count));
  }
  ASSIGN_OR_RETURN(size_t controller_count,
                   CountNewProcesses("--controllers", options.controller_count,
                                     config.controller_addresses.size(), is_new ? 1 : 0));
  ASSIGN_OR_RETURN(size_t node_count,
                   CountNewProcesses("--nodes", options.node_count, config.native_addresses.size(),
                                     is_new ? kDefaultNodeCount : 0));
  ASSIGN_OR_RETURN(
      size_t worker_count,
      CountNewProcesses("--workers", options.worker_count, config.local_cluster.worker_count,
                        is_new ? std::min(GetAvailableCpuCount(), kMaxDefaultWorkerCount) : 0));

  ASSIGN_OR_RETURN(const toml::table layout, UpdateNodeLayout(directory, options));
  LayoutBuilder builder(directory, config, ports);
  for (size_t count = is_new ? options.etcd_member_count.value_or(1) : 0; count > 0; --count) {
    builder.AddEtcdMember();
  }
  for (; controller_count > 0; --controller_count) RETURN_IF_ERROR(builder.AddController());
  for (; node_count > 0; --node_count) {
    RETURN_IF_ERROR(builder.AddNode(layout["drives_per_node"].value_or(kDefaultDriveCount),
                                    layout["zones"].value_or(1U)));
  }
  for (; worker_count > 0; --worker_count) RETURN_IF_ERROR(builder.AddWorker());
  return absl::OkStatus();
}

void StoreProcesses(const Config& config, toml::table& document) {
  toml::table& cluster = GetSection(document, "cluster");
  cluster.insert_or_assign("controllers", MakeTomlArray(config.controller_addresses));
  cluster.insert_or_assign("native_addresses", MakeTomlArray(config.native_addresses));
  cluster.insert_or_assign("grpc_addresses", MakeTomlArray(config.grpc_addresses));
  GetSection(document, "etcd").insert_or_assign("endpoints", MakeTomlArray(config.etcd.endpoints));
  toml::table& local = GetSection(document, "local_cluster");
  local.insert_or_assign("etcd_peer_addresses",
                         MakeTomlArray(config.local_cluster.etcd_peer_addresses));
  local.insert_or_assign("workers", config.local_cluster.worker_count);
}

fs::path GetExecutablePath() { return fs::read_symlink("/proc/self/exe"); }

absl::StatusOr<std::string> FindEtcd() {
  const char* path_variable = std::getenv("PATH");
  const std::string search_path = absl::StrCat(GetExecutablePath().parent_path().string(), ":",
                                               absl::NullSafeStringView(path_variable));
  for (const std::string_view directory : absl::StrSplit(search_path, ':', absl::SkipEmpty())) {
    const fs::path candidate = fs::path(directory) / "etcd";
    if (access(candidate.c_str(), X_OK) == 0 && !fs::is_directory(candidate)) {
      return candidate.string();
    }
  }
  return absl::NotFoundError("etcd is neither beside the flashvec binary nor on PATH");
}

std::string GetEtcdUrl(const Config& config, const std::string& address) {
  return (config.security.tls_ca_file.empty() ? "http://" : "https://") + address;
}

absl::StatusOr<std::vector<std::string>> GetEtcdArguments(const fs::path& directory,
                                                          const Config& config,
                                                          const LocalProcess& process) {
  const SecurityOptions& security = config.security;
  const auto peer_urls = GetEtcdPeerUrls(config);
  const std::string client_url = GetEtcdUrl(config, config.etcd.endpoints[process.index]);
  const std::string& peer_url = peer_urls.at(process.name);
  ASSIGN_OR_RETURN(const std::string etcd, FindEtcd());
  std::vector<std::string> arguments = {
      etcd, "--name=" + process.name, "--data-dir=" + (directory / process.name / "data").string(),
      "--logger=zap",
      // Nodes keep writing load reports while no controller leads and compacts.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=10m",
      // etcd 3.4 otherwise keeps its last 100,000 Raft entries in memory.
      "--snapshot-count=5000", "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      "--initial-cluster=" + absl::StrJoin(peer_urls, ",", absl::PairFormatter("="))};
  if (security.tls_ca_file.empty()) return arguments;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + security.tls_ca_file.string());
    arguments.push_back(prefix + "cert-file=" + security.tls_certificate_file.string());
    arguments.push_back(prefix + "key-file=" + security.tls_key_file.string());
  }
  return arguments;
}

// With fewer CPUs than nodes, nodes share them.
std::vector<uint32_t> SelectNodeCpus(const Config& config, size_t node_index) {
  const std::vector<uint32_t>& cpus = config.local_cluster.node_cpus;
  if (cpus.empty()) return {};
  const size_t cpus_per_node = std::max<size_t>(1, cpus.size() / config.native_addresses.size());
  const auto first = cpus.begin() + node_index * cpus_per_node % cpus.size();
  return {first, first + cpus_per_node};
}

}  // namespace

fs::path GetClusterConfigPath(const fs::path& directory) { return directory / "cluster.toml"; }

fs::path GetProcessConfigPath(const fs::path& directory, const std::string& name) {
  return directory / name / "config.toml";
}

absl::StatusOr<Config> UpdateLayout(const fs::path& directory, const LayoutOptions& options,
                                    std::deque<ReservedPort>& ports) {
  const fs::path config_path = GetClusterConfigPath(directory);
  RETURN_IF_ERROR(LoadConfig({}, options.assignments).status());
  if (!fs::exists(config_path)) RETURN_IF_ERROR(WriteTomlFile(config_path, MakeInitialDocument()));
  ASSIGN_OR_RETURN(toml::table document, ReadTomlFile(config_path));
  ASSIGN_OR_RETURN(Config config, LoadConfig({config_path}, options.assignments));
  RETURN_IF_ERROR(Security::Load(config.security).status());
  if (config.etcd.endpoints.size() != config.local_cluster.etcd_peer_addresses.size()) {
    return absl::FailedPreconditionError(
        "etcd.endpoints does not match local_cluster.etcd_peer_addresses in " +
        config_path.string());
  }
  // The directory of a store that has been in use is missing only if its share is unmounted.
  const absl::StatusOr<Config> stored_config = LoadConfig({config_path});
  if (config.etcd.endpoints.empty() ||
      (stored_config.ok() && stored_config->store.uri != config.store.uri)) {
    config.store.create_directory = true;
    RETURN_IF_ERROR(ObjectStore::Open(config.store).status());
  }
  RETURN_IF_ERROR(AddProcesses(directory, options, config, ports));

  const toml::table stored_document = document;
  for (const std::string& assignment : options.assignments) {
    RETURN_IF_ERROR(ApplyAssignment(assignment, document));
  }
  StoreProcesses(config, document);
  if (document != stored_document) RETURN_IF_ERROR(WriteTomlFile(config_path, document));
  return LoadConfig({config_path});
}

std::vector<LocalProcess> ListProcesses(const fs::path& directory, const Config& config) {
  std::vector<LocalProcess> processes;
  const auto add_processes = [&](ProcessRole role, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const std::string name = GetProcessName(role, index);
      processes.push_back({role, index, name, DaemonProcess(directory / name)});
    }
  };
  add_processes(ProcessRole::kEtcd, config.local_cluster.etcd_peer_addresses.size());
  add_processes(ProcessRole::kController, config.controller_addresses.size());
  add_processes(ProcessRole::kNode, config.native_addresses.size());
  add_processes(ProcessRole::kWorker, config.local_cluster.worker_count);
  return processes;
}

absl::StatusOr<std::string> GetStatusPageUrl(const fs::path& directory) {
  const std::string name = GetProcessName(ProcessRole::kController, 0);
  ASSIGN_OR_RETURN(const Config config, LoadConfig({GetClusterConfigPath(directory),
                                                    GetProcessConfigPath(directory, name)}));
  return absl::StrCat(config.security.tls_certificate_file.empty() ? "http://" : "https://",
                      config.controller_http_address, "/");
}

std::map<std::string, std::string> GetEtcdPeerUrls(const Config& config) {
  std::map<std::string, std::string> urls;
  for (const std::string& address : config.local_cluster.etcd_peer_addresses) {
    urls.emplace(GetProcessName(ProcessRole::kEtcd, urls.size()), GetEtcdUrl(config, address));
  }
  return urls;
}

absl::StatusOr<LaunchOptions> GetLaunchOptions(const fs::path& directory, const Config& config,
                                               const LocalProcess& process) {
  const auto make_arguments = [&](std::string command) {
    return std::vector<std::string>{
        GetExecutablePath(), std::move(command),
        "--config",          GetClusterConfigPath(directory),
        "--config",          GetProcessConfigPath(directory, process.name)};
  };
  switch (process.role) {
    case ProcessRole::kController:
      return LaunchOptions{.arguments = make_arguments("controller")};
    case ProcessRole::kNode:
      return LaunchOptions{.arguments = make_arguments("serve"),
                           .cpus = SelectNodeCpus(config, process.index)};
    case ProcessRole::kWorker:
      return LaunchOptions{.arguments = make_arguments("worker"),
                           .cpus = config.local_cluster.worker_cpus,
                           .niceness = kWorkerNiceness};
    case ProcessRole::kEtcd:
      break;
  }
  ASSIGN_OR_RETURN(auto arguments, GetEtcdArguments(directory, config, process));
  return LaunchOptions{.arguments = std::move(arguments)};
}

}  // namespace flashvec
