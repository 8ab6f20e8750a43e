#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <grpcpp/server.h>
#include <grpcpp/server_context.h>

#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

struct RelayChannels;

struct GrpcServerOptions {
  // Port 0 selects a free port.
  std::string address = "127.0.0.1:0";
  // Larger requests fail with RESOURCE_EXHAUSTED.
  int max_request_bytes = 16 << 20;
  // If positive, the limit for callers with the cluster token.
  int max_cluster_request_bytes = 0;
  int max_connection_count = 20'000;
  // Bounds the threads of synchronous services; further calls fail with RESOURCE_EXHAUSTED.
  int max_thread_count = 256;
};

// A gRPC listener with the health and reflection services, which need no token. It has the front
// end of rpc/grpc/grpc_session.h, which checks a call's token and size before it buffers the
// request. Thread-safe.
class GrpcServer {
 public:
  // `security` and `services` must outlive the server, and each method must call AuthorizeCall.
  // Fails if Security::CheckListenAddress does or the address is in use.
  static absl::StatusOr<std::unique_ptr<GrpcServer>> Start(
      const GrpcServerOptions& options, const Security& security,
      const std::vector<grpc::Service*>& services);

  // Like Start, but without a listener: the calls come through CreateRelayChannels.
  static std::unique_ptr<GrpcServer> StartInProcess(const std::vector<grpc::Service*>& services);

  // Calls Shutdown without a grace period.
  ~GrpcServer();

  // "host:port" with the bound port.
  const std::string& address() const { return address_; }

  // See rpc/grpc/grpc_session.h.
  RelayChannels CreateRelayChannels();

  // Sets the answer to health checks, which is SERVING at the start.
  void SetServing(bool is_serving);

  // Refuses new calls, cancels those still running after `grace_period`, and waits for their
  // handlers to finish.
  void Shutdown(Duration grace_period);

 private:
  struct FrontEnd;

  GrpcServer(const GrpcServerOptions& options, const std::vector<grpc::Service*>& services);

  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<grpc::Server> authenticated_reflection_server_;
  std::unique_ptr<grpc::Server> unauthenticated_reflection_server_;
  // Null without a listener.
  std::unique_ptr<FrontEnd> front_end_;
  std::string address_;
};

// Returns UNAUTHENTICATED or PERMISSION_DENIED unless the call's token grants `required_role`.
absl::Status AuthorizeCall(const Security& security, const grpc::ServerContextBase& context,
                           Role required_role);

// Ends a call of a callback service with `status`. The method must return the result.
grpc::ServerUnaryReactor* FinishCall(grpc::CallbackServerContext& context,
                                     const absl::Status& status);

}  // namespace flashvec
