#include "rpc/grpc/grpc_channel.h"

#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/support/client_interceptor.h>

#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/slow_transfer.h"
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

// The result does not refer to the arguments.
absl::StatusOr<std::function<std::shared_ptr<grpc::Channel>()>> CreateChannelFactory(
    std::string_view address, const Security& security, std::optional<Role> role,
    const grpc::ChannelArguments& arguments = CreateArguments()) {
  RETURN_IF_ERROR(security.CheckConnectAddress(address));
  return
      [target = absl::StrCat("dns:///", address), credentials = CreateCredentials(security.tls()),
       token = role ? std::string(security.GetToken(*role)) : "", arguments] {
        std::vector<std::unique_ptr<experimental::ClientInterceptorFactoryInterface>> interceptors;
        if (!token.empty()) {
          interceptors.push_back(std::make_unique<TokenInterceptorFactory>(token));
        }
        return experimental::CreateCustomChannelWithInterceptors(target, credentials, arguments,
                                                                 std::move(interceptors));
      };
}

}  // namespace

absl::StatusOr<std::shared_ptr<grpc::Channel>> CreateGrpcChannel(std::string_view address,
                                                                 const Security& security,
                                                                 std::optional<Role> role) {
  ASSIGN_OR_RETURN(const auto create_channel, CreateChannelFactory(address, security, role));
  return create_channel();
}

absl::StatusOr<std::shared_ptr<grpc::Channel>> CreateSlowDownloadChannel(std::string_view address,
                                                                         const Security& security,
                                                                         Role role) {
  grpc::ChannelArguments arguments = CreateArguments();
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  ASSIGN_OR_RETURN(const auto create_channel,
                   CreateChannelFactory(address, security, role, arguments));
  return create_channel();
}

absl::StatusOr<std::shared_ptr<RenewingChannel>> RenewingChannel::Create(std::string_view address,
                                                                         const Security& security,
                                                                         std::optional<Role> role) {
  auto result = std::make_shared<RenewingChannel>();
  ASSIGN_OR_RETURN(result->create_channel_, CreateChannelFactory(address, security, role));
  result->channel_ = result->create_channel_();
  return result;
}

std::shared_ptr<grpc::Channel> RenewingChannel::GetChannel() {
  constexpr Duration kRenewalInterval = std::chrono::seconds(2);
  const auto get_state = [](const std::shared_ptr<grpc::Channel>& channel) {
    return channel ? channel->GetState(/*try_to_connect=*/false) : GRPC_CHANNEL_SHUTDOWN;
  };
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  if (get_state(channel_) != GRPC_CHANNEL_TRANSIENT_FAILURE) {
    candidate_ = nullptr;
    next_renewal_time_ = now + kRenewalInterval;
  } else if (get_state(candidate_) == GRPC_CHANNEL_READY) {
    channel_ = std::move(candidate_);
  } else if (now >= next_renewal_time_ && get_state(candidate_) != GRPC_CHANNEL_CONNECTING) {
    candidate_ = create_channel_();
    candidate_->GetState(/*try_to_connect=*/true);
    next_renewal_time_ = now + kRenewalInterval;
  }
  return channel_;
}

void SetCallTimeout(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(ComputeGrpcDeadline(timeout));
}

}  // namespace flashvec
