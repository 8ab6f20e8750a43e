#include "rpc/grpc/grpc_channel.h"

#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/support/client_interceptor.h>

#include "rpc/grpc/grpc_deadline.h"
#include "rpc/tls_material.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

namespace experimental = grpc::experimental;

// gRPC sends call credentials only over TLS, but loopback deployments may use tokens without it.
class TokenInterceptor : public experimental::Interceptor {
 public:
  explicit TokenInterceptor(std::string authorization) : authorization_(std::move(authorization)) {}

  void Intercept(experimental::InterceptorBatchMethods* batch) override {
    if (batch->QueryInterceptionHookPoint(
            experimental::InterceptionHookPoints::PRE_SEND_INITIAL_METADATA)) {
      batch->GetSendInitialMetadata()->emplace("authorization", authorization_);
    }
    batch->Proceed();
  }

 private:
  std::string authorization_;
};

class TokenInterceptorFactory : public experimental::ClientInterceptorFactoryInterface {
 public:
  explicit TokenInterceptorFactory(std::string_view token)
      : authorization_(absl::StrCat("Bearer ", token)) {}

  experimental::Interceptor* CreateClientInterceptor(experimental::ClientRpcInfo*) override {
    return new TokenInterceptor(authorization_);
  }

 private:
  std::string authorization_;
};

std::shared_ptr<grpc::ChannelCredentials> CreateCredentials(const Security::TlsMaterial& tls) {
  if (tls.ca_pem.empty()) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({.pem_root_certs = tls.ca_pem,
                               .pem_private_key = tls.key_pem,
                               .pem_cert_chain = tls.certificate_pem});
}

grpc::ChannelArguments CreateArguments() {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(256 << 20);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // A new channel must not inherit another channel's connection or its backoff.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
  // A restarted server may have a new IP address. The default is 30 s.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, 1000);
  // Despite its name, this is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 3000);
  // etcd closes connections that ping more often than every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 6000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 4000);
  arguments.SetInt("grpc.http2.ping_timeout_ms", 4000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  return arguments;
}

}  // namespace

absl::StatusOr<std::shared_ptr<grpc::Channel>> CreateGrpcChannel(std::string_view address,
                                                                 const Security& security,
                                                                 std::optional<Role> role) {
  RETURN_IF_ERROR(security.CheckConnectAddress(address));
  std::vector<std::unique_ptr<experimental::ClientInterceptorFactoryInterface>> interceptors;
  if (role && !security.GetToken(*role).empty()) {
    interceptors.push_back(std::make_unique<TokenInterceptorFactory>(security.GetToken(*role)));
  }
  return experimental::CreateCustomChannelWithInterceptors(
      absl::StrCat("dns:///", address), CreateCredentials(security.tls()), CreateArguments(),
      std::move(interceptors));
}

void SetCallTimeout(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(ComputeGrpcDeadline(timeout));
}

}  // namespace flashvec
