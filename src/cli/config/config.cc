#include "cli/config/config.h"

#include <sched.h>

#include <map>

#include <absl/strings/str_cat.h>

#include "cli/config/config_document.h"
#include "cli/config/setting_parsers.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr int64_t kMaxThreadCount = 1024;
constexpr int64_t kMaxLeaseSeconds = 3600;

// Keyed by "section.key".
using Settings = std::map<std::string, SettingParser>;

Settings BindSharedSettings(Config& config) {
  S3Options& s3 = config.store.s3;
  SecurityOptions& security = config.security;
  return {
      {"cluster.controllers", BindArray(config.controller_addresses, BindAddress)},
      {"cluster.native_addresses", BindArray(config.native_addresses, BindAddress)},
      {"cluster.grpc_addresses", BindArray(config.grpc_addresses, BindAddress)},
      {"etcd.endpoints", BindArray(config.etcd.endpoints, BindAddress)},
      {"etcd.key_prefix", BindString(config.etcd.key_prefix)},
      {"etcd.user", BindString(config.etcd.user)},
      {"etcd.password", BindString(config.etcd.password)},
      {"etcd.request_timeout_s", BindSeconds(config.etcd.request_timeout)},
      {"store.uri", BindPath(config.store.uri)},
      {"store.s3_endpoint", BindString(s3.endpoint)},
      {"store.s3_region", BindString(s3.region)},
      {"store.s3_addressing",
       BindChoice(s3.use_virtual_host, {{"path", false}, {"virtual_host", true}})},
      {"store.s3_credentials",
       BindChoice(s3.credential_source, {{"static", S3CredentialSource::kStatic},
                                         {"default_chain", S3CredentialSource::kDefaultChain}})},
      {"store.s3_access_key", BindString(s3.access_key)},
      {"store.s3_secret_key", BindString(s3.secret_key)},
      {"store.s3_session_token", BindString(s3.session_token)},
      {"store.s3_ca_file", BindPath(s3.ca_file)},
      {"store.s3_timeout_s", BindNumber(s3.timeout_seconds, 0.1, 3600)},
      {"store.s3_max_attempts", BindInteger(s3.max_attempts, 1, 100)},
      {"security.tls_ca_file", BindPath(security.tls_ca_file)},
      {"security.tls_certificate_file", BindPath(security.tls_certificate_file)},
      {"security.tls_key_file", BindPath(security.tls_key_file)},
      {"security.query_token", BindString(security.query_token)},
      {"security.write_token", BindString(security.write_token)},
      {"security.admin_token", BindString(security.admin_token)},
      {"security.cluster_token", BindString(security.cluster_token)},
      {"security.accepted_query_tokens", BindArray(security.accepted_query_tokens, BindString)},
      {"security.accepted_write_tokens", BindArray(security.accepted_write_tokens, BindString)},
      {"security.accepted_admin_tokens", BindArray(security.accepted_admin_tokens, BindString)},
      {"security.accepted_cluster_tokens", BindArray(security.accepted_cluster_tokens, BindString)},
      {"security.allow_insecure", BindBool(security.allow_insecure)},
      {"log.level",
       BindChoice(
           config.log_level,
           {{"debug", "debug"}, {"info", "info"}, {"warning", "warning"}, {"error", "error"}})},
  };
}

Settings BindNodeSettings(Config& config) {
  NodeOptions& node = config.node;
  return {
      {"node.id", BindString(node.state.node_id)},
      {"node.zone", BindString(node.state.zone)},
      {"node.native_address", BindAddress(node.native_address)},
      {"node.grpc_address", BindAddress(node.grpc_address)},
      {"node.http_address", BindAddress(config.node_http_address)},
      {"node.advertised_host", BindString(node.advertised_host)},
      {"node.threads", BindInteger(node.thread_count, 1, kMaxThreadCount)},
      {"node.list_cache_mb", BindMebibytes(node.list_cache_bytes)},
      {"node.write_memory_mb", BindMebibytes(node.state.write_memory_bytes)},
      {"node.state_directory", BindPath(node.state.state_directory)},
      {"node.drives", BindArray(node.drives.paths, BindPath<std::filesystem::path>)},
      {"node.drive_size_mb", BindMebibytes(node.drives.capacity_bytes)},
      {"node.preallocate_drives", BindBool(node.drives.preallocate)},
      {"node.drive_profile", BindChoice(node.drives.profile, {{"reference", kReferenceDriveProfile},
                                                              {"unlimited", DriveProfile{}}})},
      {"node.background_mb_per_s",
       BindNumber(node.drives.background_bytes_per_second, 0.01, 1e6, 1 << 20)},
      {"node.io_interface",
       BindChoice(node.drive_reader.io_interface,
                  {{"io_uring", IoInterface::kPreferIoUring}, {"aio", IoInterface::kLinuxAio}})},
      {"node.read_buffer_mb", BindMebibytes(node.drive_reader.buffer_bytes, 1)},
      {"node.coalesce_reads", BindBool(node.drive_reader.coalesce_reads)},
      {"node.queries_per_recall_audit", BindInteger(node.audit.queries_per_audit, 0, 1'000'000)},
      {"node.lease_ttl_s", BindInteger(node.state.lease_ttl, 1, kMaxLeaseSeconds)},
      {"node.unload_grace_period_s", BindSeconds(node.state.unload_grace_period, 0)},
      {"node.loader_threads", BindInteger(node.state.loader_thread_count, 1, kMaxThreadCount)},
  };
}

Settings BindControllerSettings(Config& config) {
  ControllerOptions& controller = config.controller;
  BuildControlOptions& build = controller.build;
  FleetOptions& fleet = controller.fleet;
  return {
      {"controller.address", BindAddress(controller.address)},
      {"controller.http_address", BindAddress(config.controller_http_address)},
      {"controller.leader_ttl_s", BindInteger(controller.leader_ttl, 1, kMaxLeaseSeconds)},
      {"controller.etcd_history_retention_s", BindSeconds(controller.etcd_history_retention)},
      {"controller.task_lease_s", BindSeconds(build.task_lease)},
      {"controller.min_straggler_delay_s", BindSeconds(build.min_straggler_delay)},
      {"controller.max_task_failures", BindInteger(build.max_task_failures, 1, 1000)},
      {"controller.retry_delay_s", BindSeconds(build.retry_delay)},
      {"controller.quarantine_duration_s", BindSeconds(build.quarantine_duration)},
      {"controller.garbage_collection_interval_s", BindSeconds(build.garbage_collection_interval)},
      {"controller.audit_read_mb_per_s",
       BindNumber(controller.drift.audit_read_mb_per_s, 1.0, 1e9)},
      {"controller.audit_worker_share", BindNumber(controller.drift.audit_worker_share, 0.0001, 1)},
      {"controller.min_audit_interval_s", BindSeconds(controller.drift.min_audit_interval, 0.1)},
      {"controller.rebuild_on_drift", BindBool(controller.drift.rebuild_if_out_of_reach)},
      {"controller.auto_compaction", BindBool(controller.compaction.is_enabled)},
      {"controller.compaction_changed_share",
       BindNumber(controller.compaction.max_changed_share, 0.0001, 100)},
      {"controller.compaction_min_changed_rows",
       BindInteger(controller.compaction.min_changed_row_count, 1, 1'000'000'000)},
      {"controller.min_upsert_limit_rows",
       BindInteger(controller.compaction.min_upsert_limit_row_count, 1, 1'000'000'000'000)},
      {"controller.write_retention_s", BindSeconds(fleet.write_retention, 0)},
      {"controller.stored_version_write_retention_s",
       BindSeconds(fleet.stored_version_write_retention, 0)},
      {"controller.replicas", BindInteger(fleet.replica_count, 1, 64)},
      {"controller.shards_per_node", BindInteger(fleet.shards_per_node, 0, 16)},
      {"controller.node_replacement_delay_s", BindSeconds(fleet.node_replacement_delay, 0)},
      {"controller.publication_straggler_timeout_s", BindSeconds(fleet.straggler_timeout, 0)},
      {"controller.stored_versions", BindInteger(fleet.stored_version_count, 1, 1000)},
      {"controller.load_averaging_time_s", BindSeconds(fleet.load_averaging_time)},
      {"controller.min_balanced_lists_per_s",
       BindNumber(fleet.min_balanced_lists_per_second, 1, 1e12)},
      {"worker.id", BindString(config.worker.id)},
      {"worker.threads", BindInteger(config.worker.thread_count, 1, kMaxThreadCount)},
  };
}

Settings BindLocalClusterSettings(LocalClusterConfig& local) {
  const auto bind_cpu = [](uint32_t& cpu) { return BindInteger(cpu, 0, CPU_SETSIZE - 1); };
  return {
      {"local_cluster.etcd_peer_addresses", BindArray(local.etcd_peer_addresses, BindAddress)},
      {"local_cluster.workers", BindInteger(local.worker_count, 0, 10'000)},
      {"local_cluster.drive_directory", BindPath(local.drive_directory)},
      {"local_cluster.node_cpus", BindArray(local.node_cpus, bind_cpu)},
      {"local_cluster.worker_cpus", BindArray(local.worker_cpus, bind_cpu)},
  };
}

Settings BindSettings(Config& config) {
  Settings settings = BindSharedSettings(config);
  settings.merge(BindNodeSettings(config));
  settings.merge(BindControllerSettings(config));
  settings.merge(BindLocalClusterSettings(config.local_cluster));
  return settings;
}

absl::Status ApplyDocument(const toml::table& document, const std::filesystem::path& directory,
                           const Settings& settings) {
  for (const auto& [section_name, section] : document) {
    if (!section.is_table()) {
      return absl::InvalidArgumentError(
          absl::StrCat("key ", section_name.str(), " is outside of any [section]"));
    }
    for (const auto& [name, value] : *section.as_table()) {
      const std::string key = absl::StrCat(section_name.str(), ".", name.str());
      const auto setting = settings.find(key);
      if (setting == settings.end()) return absl::InvalidArgumentError("unknown key " + key);
      RETURN_IF_ERROR(AddContext(setting->second(value, directory), key));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Config> LoadConfig(const std::vector<std::filesystem::path>& files,
                                  const std::vector<std::string>& assignments) {
  Config config;
  const Settings settings = BindSettings(config);
  for (const std::filesystem::path& file : files) {
    ASSIGN_OR_RETURN(const toml::table document, ReadTomlFile(file));
    const std::filesystem::path directory = std::filesystem::absolute(file).parent_path();
    RETURN_IF_ERROR(AddContext(ApplyDocument(document, directory, settings), file.string()));
  }
  toml::table overrides;
  for (const std::string& assignment : assignments) {
    RETURN_IF_ERROR(ApplyAssignment(assignment, overrides));
  }
  RETURN_IF_ERROR(
      AddContext(ApplyDocument(overrides, std::filesystem::current_path(), settings), "--set"));
  config.node.controller_addresses = config.controller_addresses;
  config.worker.controller_addresses = config.controller_addresses;
  return config;
}

std::vector<std::string> ListConfigKeys() {
  Config config;
  std::vector<std::string> keys;
  for (const auto& [key, parser] : BindSettings(config)) keys.push_back(key);
  return keys;
}

absl::Status RequireSetting(bool is_set, std::string_view key) {
  if (is_set) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat("the configuration must set ", key));
}

}  // namespace flashvec
