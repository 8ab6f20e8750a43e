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

class GrpcMemoryQuota;

struct GrpcServerOptions {
  // Port 0 selects a free port.
  std::string address = "127.0.0.1:0";
  // Larger requests fail with RESOURCE_EXHAUSTED.
  int max_request_bytes = 16 << 20;
  int max_connection_count = 20'000;
  // Bounds the threads of synchronous services; further calls fail with RESOURCE_EXHAUSTED.
  int max_thread_count = 256;
  // gRPC checks the size of a request only after receiving all of it, so this is what bounds its
  // memory: it cancels calls and closes connections when its buffers exceed this size, in addition
  // to an allowance for each connection.
  size_t max_buffer_bytes = size_t{128} << 20;
};

// A gRPC listener with the health and reflection services, which need no token. Thread-safe.
class GrpcServer {
 public:
  // `security` and `services` must outlive the server, and each method must call AuthorizeCall.
  // Fails if Security::CheckListenAddress does or the address is in use.
  static absl::StatusOr<std::unique_ptr<GrpcServer>> Start(
      const GrpcServerOptions& options, const Security& security,
      const std::vector<grpc::Service*>& services);

  // Like Start, but without a listener: the calls come through CreateInProcessChannel.
  static std::unique_ptr<GrpcServer> StartInProcess(const std::vector<grpc::Service*>& services);

  // Calls Shutdown without a grace period.
  ~GrpcServer();

  // "host:port" with the bound port.
  const std::string& address() const { return address_; }

  std::shared_ptr<grpc::Channel> CreateInProcessChannel();

  // Sets the answer to health checks, which is SERVING at the start.
  void SetServing(bool is_serving);

  // Refuses new calls, cancels those still running after `grace_period`, and waits for their
  // handlers to finish.
  void Shutdown(Duration grace_period);

 private:
  GrpcServer(std::unique_ptr<GrpcMemoryQuota> quota, std::unique_ptr<grpc::Server> server,
             std::string address);

  std::unique_ptr<GrpcMemoryQuota> quota_;
  std::unique_ptr<grpc::Server> server_;
  std::string address_;
};

// Returns UNAUTHENTICATED or PERMISSION_DENIED unless the call's token grants `required_role`.
absl::Status AuthorizeCall(const Security& security, const grpc::ServerContextBase& context,
                           Role required_role);

// Ends a call of a callback service with `status`. The method must return the result.
grpc::ServerUnaryReactor* FinishCall(grpc::CallbackServerContext& context,
                                     const absl::Status& status);

}  // namespace flashvec
