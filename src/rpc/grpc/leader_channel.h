// How the CLI, clients and workers reach the leading controller.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <memory>
#include <stop_token>
#include <string>
#include <type_traits>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include "rpc/grpc/grpc_channel.h"
#include "rpc/security.h"
#include "util/clock.h"
#include "util/status_macros.h"

namespace flashvec {

struct LeaderCallOptions {
  // Limit for one request to one controller.
  Duration request_timeout = std::chrono::seconds(15);
  // No further request starts after this long. The default outlasts a controller failover.
  Duration retry_timeout = std::chrono::seconds(30);
  std::stop_token stop_token;
  // For a call that changes something. An error that follows an attempt with an unknown outcome
  // then has the code UNKNOWN, because that attempt may still take effect.
  bool is_change = false;
};

bool IsRetriableOnAnotherController(grpc::StatusCode code);
// For an error that satisfies IsRetriableOnAnotherController.
bool MayHaveReachedLeader(const grpc::Status& status);

// Channels to all controllers. Followers answer UNAVAILABLE, so a call tries each address in turn,
// starting with the one that answered last. Thread-safe.
//
//   ASSIGN_OR_RETURN(v1::BuildInfo build, channel.Call(&v1::BuildService::Stub::GetBuild,
//   request));
class LeaderChannel {
 public:
  // Does not connect. Every call carries the token of `role`.
  static absl::StatusOr<std::unique_ptr<LeaderChannel>> Create(
      const std::vector<std::string>& controller_addresses, const Security& security, Role role);

  // `method` must be safe to repeat. Returns the leader's answer, CANCELLED after a stop request,
  // or UNAVAILABLE with each controller's last error once `retry_timeout` has passed.
  template <typename Stub, typename Request, typename Response>
  absl::StatusOr<Response> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                             Response*),
                                const std::type_identity_t<Request>& request,
                                const LeaderCallOptions& options = {}) {
    Response response;
    RETURN_IF_ERROR(SendUntilAnswered(options, [&](const auto& channel, auto& context) {
      return (Stub(channel).*method)(&context, request, &response);
    }));
    return response;
  }

 private:
  using Sender =
      absl::FunctionRef<grpc::Status(const std::shared_ptr<grpc::Channel>&, grpc::ClientContext&)>;

  absl::Status SendUntilAnswered(const LeaderCallOptions& options, Sender send);

  std::vector<std::string> addresses_;
  std::vector<std::shared_ptr<RenewingChannel>> channels_;
  std::atomic<size_t> leader_index_ = 0;
};

}  // namespace flashvec
