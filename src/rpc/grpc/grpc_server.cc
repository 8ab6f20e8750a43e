#include "rpc/grpc/grpc_server.h"

#include <mutex>
#include <utility>

#include <absl/strings/str_cat.h>
#include <grpc/support/time.h>
#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/health_check_service_interface.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>

#include "rpc/address.h"
#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_memory_quota.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/tls_material.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

template <typename Metadata>
std::string_view FindHeader(const Metadata& metadata, const char* name) {
  const auto header = metadata.find(name);
  if (header == metadata.end()) return "";
  return {header->second.data(), header->second.size()};
}

// Refuses a call without a valid token when its headers arrive. A handler runs only after gRPC has
// buffered the whole request, whatever its size.
class TokenFilter final : public grpc::AuthMetadataProcessor {
 public:
  explicit TokenFilter(const Security& security) : security_(security) {}

  bool IsBlocking() const override { return false; }

  grpc::Status Process(const InputMetadata& metadata, grpc::AuthContext* /*context*/,
                       OutputMetadata* /*consumed*/, OutputMetadata* /*response*/) override {
    const std::string_view path = FindHeader(metadata, ":path");
    if (path.starts_with("/grpc.health.") || path.starts_with("/grpc.reflection.")) {
      return grpc::Status::OK;
    }
    return ToGrpcStatus(
        security_.AuthorizeHeader(FindHeader(metadata, "authorization"), Role::kQuery));
  }

 private:
  const Security& security_;
};

// gRPC supports a metadata processor only with TLS, which every non-loopback listener has.
std::shared_ptr<grpc::ServerCredentials> CreateCredentials(const Security& security) {
  const Security::TlsMaterial& tls = security.tls();
  if (tls.certificate_pem.empty()) return grpc::InsecureServerCredentials();
  grpc::SslServerCredentialsOptions options;
  options.pem_key_cert_pairs.push_back({tls.key_pem, tls.certificate_pem});
  auto credentials = grpc::SslServerCredentials(options);
  credentials->SetAuthMetadataProcessor(std::make_shared<TokenFilter>(security));
  return credentials;
}

void ApplyLimits(const GrpcServerOptions& options, grpc::ServerBuilder& builder) {
  builder.SetMaxReceiveMessageSize(options.max_request_bytes);
  builder.AddChannelArgument(GRPC_ARG_MAX_ALLOWED_INCOMING_CONNECTIONS,
                             options.max_connection_count);
  // By default gRPC cancels calls when more than 1,000 wait for a handler, as they do when all
  // clients call at once.
  builder.AddChannelArgument("grpc.server.max_pending_requests", options.max_connection_count);
  builder.AddChannelArgument("grpc.server.max_pending_requests_hard_limit",
                             options.max_connection_count);
  // A small compressed message could expand far beyond `max_request_bytes` before it is checked.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, 5000);
  // Probes silent clients, and accepts the keepalive pings of CreateGrpcChannel.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 1000);
}

void RegisterPlugins() {
  static std::once_flag plugins_registered;
  std::call_once(plugins_registered, [] {
    grpc::EnableDefaultHealthCheckService(true);
    grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  });
}

}  // namespace

absl::StatusOr<std::unique_ptr<GrpcServer>> GrpcServer::Start(
    const GrpcServerOptions& options, const Security& security,
    const std::vector<grpc::Service*>& services) {
  RETURN_IF_ERROR(security.CheckListenAddress(options.address));
  ASSIGN_OR_RETURN(HostPort host_port, ParseHostPort(options.address));

  RegisterPlugins();
  grpc::ServerBuilder builder;
  ApplyLimits(options, builder);
  auto quota = std::make_unique<GrpcMemoryQuota>(options);
  builder.SetResourceQuota(quota->resource_quota());
  // With SO_REUSEPORT, a second process on the same port would silently take half of the calls.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  int port = 0;
  builder.AddListeningPort(options.address, CreateCredentials(security), &port);
  for (grpc::Service* service : services) builder.RegisterService(service);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    return absl::UnavailableError(absl::StrCat("cannot listen for gRPC on ", options.address));
  }
  host_port.port = static_cast<uint16_t>(port);
  return std::unique_ptr<GrpcServer>(
      new GrpcServer(std::move(quota), std::move(server), host_port.ToString()));
}

std::unique_ptr<GrpcServer> GrpcServer::StartInProcess(
    const std::vector<grpc::Service*>& services) {
  const GrpcServerOptions options;
  RegisterPlugins();
  grpc::ServerBuilder builder;
  ApplyLimits(options, builder);
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(options.max_thread_count));
  for (grpc::Service* service : services) builder.RegisterService(service);
  return std::unique_ptr<GrpcServer>(new GrpcServer(nullptr, builder.BuildAndStart(), ""));
}

std::shared_ptr<grpc::Channel> GrpcServer::CreateInProcessChannel() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  return server_->InProcessChannel(arguments);
}

GrpcServer::GrpcServer(std::unique_ptr<GrpcMemoryQuota> quota, std::unique_ptr<grpc::Server> server,
                       std::string address)
    : quota_(std::move(quota)), server_(std::move(server)), address_(std::move(address)) {}

GrpcServer::~GrpcServer() { Shutdown(Duration::zero()); }

void GrpcServer::SetServing(bool is_serving) {
  server_->GetHealthCheckService()->SetServingStatus(is_serving);
}

void GrpcServer::Shutdown(Duration grace_period) {
  server_->Shutdown(ComputeGrpcDeadline(grace_period));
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
