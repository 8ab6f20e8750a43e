#include "rpc/grpc/grpc_server.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <thread>
#include <utility>

#include <absl/log/check.h>
#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/health_check_service_interface.h>
#include <grpcpp/impl/server_initializer.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/server_builder.h>
#include <asio/executor_work_guard.hpp>

#include "grpc/health/v1/health.pb.h"
#include "rpc/address.h"
#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_session.h"
#include "rpc/grpc/grpc_status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The largest response that CreateGrpcChannel accepts.
constexpr size_t kMaxPendingOutputBytes = size_t{256} << 20;

template <typename Metadata>
std::string_view FindHeader(const Metadata& metadata, const char* name) {
  const auto header = metadata.find(name);
  if (header == metadata.end()) return "";
  return {header->second.data(), header->second.size()};
}

// Lets other servers list the services of the server that it builds.
class ReflectingServerBuilder : public grpc::ServerBuilder {
 public:
  explicit ReflectingServerBuilder(const GrpcServerOptions& options) {
    SetMaxReceiveMessageSize(
        std::max(options.max_request_bytes, options.max_cluster_request_bytes));
    SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(options.max_thread_count));
    // By default gRPC cancels calls when more than 1,000 wait for a handler, as they do when all
    // clients call at once.
    AddChannelArgument("grpc.server.max_pending_requests", options.max_connection_count);
    AddChannelArgument("grpc.server.max_pending_requests_hard_limit", options.max_connection_count);
    SetOption(std::make_unique<PluginOption>(*this));
  }

  // Requires BuildAndStart.
  const std::vector<std::string>& GetServiceNames() const {
    return *listed_server_->GetServiceList();
  }

  // Requires BuildAndStart, whose server must outlive the result.
  std::unique_ptr<grpc::Server> StartReflectionServer() const {
    constexpr int kMaxReflectionThreadCount = 32;
    ReflectingServerBuilder builder({.max_thread_count = kMaxReflectionThreadCount});
    builder.listed_server_ = listed_server_;
    return builder.BuildAndStart();
  }

 private:
  class Plugin final : public grpc::reflection::ProtoServerReflectionPlugin {
   public:
    explicit Plugin(ReflectingServerBuilder& builder) : builder_(builder) {}

    void Finish(grpc::ServerInitializer* server) override {
      if (builder_.listed_server_ == nullptr) builder_.listed_server_ = server;
      ProtoServerReflectionPlugin::Finish(builder_.listed_server_);
    }

   private:
    ReflectingServerBuilder& builder_;
  };

  // Replaces the reflection plugin that gRPC adds to every builder.
  class PluginOption final : public grpc::ServerBuilderOption {
   public:
    explicit PluginOption(ReflectingServerBuilder& builder) : builder_(builder) {}

    void UpdateArguments(grpc::ChannelArguments* /*arguments*/) override {}
    void UpdatePlugins(std::vector<std::unique_ptr<grpc::ServerBuilderPlugin>>* plugins) override {
      auto plugin = std::make_unique<Plugin>(builder_);
      std::erase_if(*plugins, [&](const auto& other) { return other->name() == plugin->name(); });
      plugins->push_back(std::move(plugin));
    }

   private:
    ReflectingServerBuilder& builder_;
  };

  grpc::ServerInitializer* listed_server_ = nullptr;
};

}  // namespace

// Each thread ends once `listener` has stopped and `work_guard` is destroyed.
struct GrpcServer::FrontEnd {
  struct Thread {
    asio::io_context context{1};
    std::jthread thread;
    asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  };

  // For the TLS handshakes of workers that all reconnect at once.
  std::array<Thread, 4> threads;
  std::unique_ptr<RpcServer> listener;
};

absl::StatusOr<std::unique_ptr<GrpcServer>> GrpcServer::Start(
    const GrpcServerOptions& options, const Security& security,
    const std::vector<grpc::Service*>& services) {
  std::unique_ptr<GrpcServer> server(new GrpcServer(options, services));
  auto front_end = std::make_unique<FrontEnd>();
  std::vector<asio::io_context*> contexts;
  for (FrontEnd::Thread& thread : front_end->threads) {
    contexts.push_back(&thread.context);
    thread.thread = std::jthread([&context = thread.context] { context.run(); });
  }
  // An eighth of the descriptors is left for files and outgoing connections.
  RpcServerOptions listener_options = {
      .limits = {.max_message_bytes = static_cast<size_t>(options.max_request_bytes),
                 .max_pending_output_bytes = kMaxPendingOutputBytes},
      .max_connection_count =
          std::min<size_t>(options.max_connection_count, sysconf(_SC_OPEN_MAX) / 8 * 7),
      .max_write_request_bytes = static_cast<size_t>(options.max_cluster_request_bytes),
      .write_role = Role::kCluster};
  const RpcService service = {.create_http2_session = CreateGrpcSessionFactory(
                                  {.relay_channels = server->CreateRelayChannels()})};
  const std::shared_ptr<const Security> unowned_security(std::shared_ptr<void>(), &security);
  ASSIGN_OR_RETURN(HostPort address, ParseHostPort(options.address));
  const auto start_listener = [&](const std::string& host) {
    listener_options.address = HostPort{host, address.port}.ToString();
    return RpcServer::Start(listener_options, unowned_security, service, contexts);
  };
  // As in gRPC, the wildcard includes IPv6 where the host has it.
  const bool is_wildcard = address.host == "0.0.0.0";
  auto listener = start_listener(is_wildcard ? "::" : address.host);
  if (is_wildcard && !listener.ok()) listener = start_listener(address.host);
  ASSIGN_OR_RETURN(front_end->listener, std::move(listener));
  ASSIGN_OR_RETURN(const HostPort bound_address, ParseHostPort(front_end->listener->address()));
  address.port = bound_address.port;
  server->address_ = address.ToString();
  server->front_end_ = std::move(front_end);
  return server;
}

std::unique_ptr<GrpcServer> GrpcServer::StartInProcess(
    const std::vector<grpc::Service*>& services) {
  return std::unique_ptr<GrpcServer>(new GrpcServer({}, services));
}

RelayChannels GrpcServer::CreateRelayChannels() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  return {server_->InProcessChannel(arguments),
          authenticated_reflection_server_->InProcessChannel(arguments),
          unauthenticated_reflection_server_->InProcessChannel(arguments)};
}

GrpcServer::GrpcServer(const GrpcServerOptions& options,
                       const std::vector<grpc::Service*>& services) {
  static std::once_flag health_service_enabled;
  std::call_once(health_service_enabled, grpc::EnableDefaultHealthCheckService, true);
  // Links the health service's descriptor into the program, for reflection.
  CHECK(grpc::health::v1::HealthCheckRequest::descriptor() != nullptr);
  ReflectingServerBuilder builder(options);
  for (grpc::Service* service : services) builder.RegisterService(service);
  server_ = builder.BuildAndStart();
  CHECK(server_ != nullptr);
  // SetServing changes the status of all registered names.
  for (const std::string& name : builder.GetServiceNames()) {
    server_->GetHealthCheckService()->SetServingStatus(name, true);
  }
  authenticated_reflection_server_ = builder.StartReflectionServer();
  unauthenticated_reflection_server_ = builder.StartReflectionServer();
}

GrpcServer::~GrpcServer() { Shutdown(Duration::zero()); }

void GrpcServer::SetServing(bool is_serving) {
  server_->GetHealthCheckService()->SetServingStatus(is_serving);
}

void GrpcServer::Shutdown(Duration grace_period) {
  const gpr_timespec deadline = ComputeGrpcDeadline(grace_period);
  // The connections close first, so that clients see UNAVAILABLE instead of CANCELLED.
  if (front_end_ != nullptr) front_end_->listener->Shutdown(grace_period);
  server_->Shutdown(deadline);
  authenticated_reflection_server_->Shutdown(deadline);
  unauthenticated_reflection_server_->Shutdown(deadline);
}

absl::Status AuthorizeCall(const Security& security, const grpc::ServerContextBase& context,
                           Role required_role) {
  return security.AuthorizeHeader(FindHeader(context.client_metadata(), "authorization"),
                                  required_role);
}

grpc::ServerUnaryReactor* FinishCall(grpc::CallbackServerContext& context,
                                     const absl::Status& status) {
  grpc::ServerUnaryReactor* reactor = context.DefaultReactor();
  reactor->Finish(ToGrpcStatus(status));
  return reactor;
}

}  // namespace flashvec
