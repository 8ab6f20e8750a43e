// serve, worker and controller: the long-running processes.
#include <semaphore.h>

#include <csignal>
#include <memory>
#include <utility>

#include <spdlog/spdlog.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "cli/monitoring/endpoints.h"
#include "cli/monitoring/metrics.h"
#include "control/startup_check.h"
#include "storage/objects/s3_http_client.h"
#include "util/open_files.h"
#include "util/process_memory.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

sem_t shutdown_requests;

// How long after the signal S3 requests may continue, for example to abort multipart uploads.
constexpr std::chrono::seconds kStoreGracePeriod(5);

// The first SIGTERM or SIGINT ends WaitForShutdownSignal, and a repetition kills the process.
void InstallShutdownHandler() {
  sem_init(&shutdown_requests, 0, 0);
  struct sigaction action{};
  action.sa_handler = [](int) { sem_post(&shutdown_requests); };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  sigaction(SIGTERM, &action, nullptr);
  sigaction(SIGINT, &action, nullptr);
}

void WaitForShutdownSignal() {
  while (sem_wait(&shutdown_requests) != 0) {
  }
  spdlog::info("shutting down");
  CancelS3RequestsAt(Clock::now() + kStoreGracePeriod);
}

// What every role needs.
struct RoleContext {
  Config config;
  std::shared_ptr<const Security> security;
  std::shared_ptr<ObjectStore> store;
};

absl::StatusOr<RoleContext> PrepareRole(const GlobalOptions& global) {
  RoleContext role;
  ASSIGN_OR_RETURN(role.config, LoadCommandConfig(global));
  RETURN_IF_ERROR(RequireSetting(!role.config.store.uri.empty(), "store.uri"));
  ASSIGN_OR_RETURN(role.security, Security::Load(role.config.security));
  ASSIGN_OR_RETURN(role.store, ObjectStore::Open(role.config.store));
  RETURN_IF_ERROR(RaiseOpenFileLimit());
  InstallShutdownHandler();
  return role;
}

absl::StatusOr<std::unique_ptr<EtcdClient>> CreateEtcdClient(const RoleContext& role) {
  RETURN_IF_ERROR(RequireSetting(!role.config.etcd.endpoints.empty(), "etcd.endpoints"));
  return EtcdClient::Create(role.config.etcd, *role.security);
}

// Returns null for an empty `address`.
absl::StatusOr<std::unique_ptr<HttpServer>> StartHttpServer(
    const std::string& address, std::shared_ptr<const Security> security,
    const std::vector<HttpRoute>& routes) {
  if (address.empty()) return nullptr;
  return HttpServer::Start(address, std::move(security), routes);
}

absl::StatusOr<CommandResult> RunNode(const GlobalOptions& global, const NoArguments&) {
  ASSIGN_OR_RETURN(const RoleContext role, PrepareRole(global));
  NodeOptions options = role.config.node;
  options.http_address = role.config.node_http_address;
  options.format_metrics = [&role](const v1::NodeStats& stats) {
    return FormatNodeMetrics(stats, *role.security);
  };
  RETURN_IF_ERROR(RequireSetting(!options.state.node_id.empty(), "node.id"));
  RETURN_IF_ERROR(RequireSetting(!options.state.state_directory.empty(), "node.state_directory"));
  RETURN_IF_ERROR(RequireSetting(!options.drives.paths.empty(), "node.drives"));
  ASSIGN_OR_RETURN(const auto etcd, CreateEtcdClient(role));
  ASSIGN_OR_RETURN(const auto node, Node::Start(options, role.security, *etcd, *role.store));
  spdlog::info("node {} listens on {} (native) and {} (gRPC)", options.state.node_id,
               node->addresses().native(), node->addresses().grpc());
  WaitForShutdownSignal();
  return CommandResult{};
}

absl::StatusOr<CommandResult> RunController(const GlobalOptions& global, const NoArguments&) {
  // Writes pass through many threads; see journal/write-cycle.md.
  ReleaseLargeBlocksWhenFreed();
  ASSIGN_OR_RETURN(const RoleContext role, PrepareRole(global));
  ASSIGN_OR_RETURN(const auto etcd, CreateEtcdClient(role));
  ASSIGN_OR_RETURN(const auto controller,
                   Controller::Start(role.config.controller, role.security, *etcd, role.store));
  Config client_config = role.config;
  if (client_config.controller_addresses.empty()) {
    client_config.controller_addresses = {controller->address()};
  }
  ASSIGN_OR_RETURN(const auto cluster, ClusterConnection::Create(std::move(client_config)));
  const StartupCheck startup_check(*etcd, *role.store);
  std::vector<HttpRoute> routes = MakeControllerRoutes(cluster);
  routes.push_back(CreateReadinessRoute([&] { return startup_check.GetStatus(); }));
  ASSIGN_OR_RETURN(const auto http_server,
                   StartHttpServer(role.config.controller_http_address, role.security, routes));
  spdlog::info("controller listens on {}", controller->address());
  WaitForShutdownSignal();
  return CommandResult{};
}

absl::StatusOr<CommandResult> RunWorker(const GlobalOptions& global, const NoArguments&) {
  ASSIGN_OR_RETURN(const RoleContext role, PrepareRole(global));
  RETURN_IF_ERROR(RequireSetting(!role.config.controller_addresses.empty(), "cluster.controllers"));
  ASSIGN_OR_RETURN(const auto worker,
                   Worker::Start(role.config.worker, *role.security, role.store));
  spdlog::info("worker runs {} tasks at a time", role.config.worker.thread_count);
  WaitForShutdownSignal();
  return CommandResult{};
}

}  // namespace

void AddRoleCommands(CommandLine& command_line) {
  command_line.AddCommand("serve", "Run a serving node until SIGTERM", RunNode);
  command_line.AddCommand("controller", "Run a controller until SIGTERM", RunController);
  command_line.AddCommand("worker", "Run a build worker until SIGTERM", RunWorker);
}

}  // namespace flashvec
