#include "rpc/grpc/leader_channel.h"

#include <algorithm>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "rpc/grpc/grpc_status.h"
#include "rpc/outcome.h"
#include "util/periodic_thread.h"
#include "util/random.h"
#include "util/random_id.h"

#include "util/backoff.h"

namespace flashvec {
namespace {

constexpr Duration kInitialBackoff = std::chrono::milliseconds(50);
constexpr Duration kMaxBackoff = std::chrono::seconds(1);

}  // namespace

// gRPC reports a request that it has not sent only in the message, and so does LeaderScoped. Any
// other message counts as an unknown outcome. python/flashvec/_admin.py has the same list.
bool MayHaveReachedLeader(const grpc::Status& status) {
  constexpr const char* kUnsentPrefixes[] = {"this controller is not the leader",
                                             "failed to connect to all addresses",
                                             "errors resolving", "DNS resolution failed"};
  return std::ranges::none_of(kUnsentPrefixes, [&](const char* prefix) {
    return absl::StartsWith(status.error_message(), prefix);
  });
}

// A server that shuts down cancels its calls. Controllers never return INTERNAL, but gRPC does if a
// proxy resets the stream, even after the leader has answered.
bool IsRetriableOnAnotherController(grpc::StatusCode code) {
  return code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED || code == grpc::CANCELLED ||
         code == grpc::INTERNAL;
}

absl::StatusOr<std::unique_ptr<LeaderChannel>> LeaderChannel::Create(
    const std::vector<std::string>& controller_addresses, const Security& security, Role role) {
  if (controller_addresses.empty()) {
    return absl::InvalidArgumentError("no controller address is configured");
  }
  auto result = std::make_unique<LeaderChannel>();
  result->addresses_ = controller_addresses;
  for (const std::string& address : controller_addresses) {
    ASSIGN_OR_RETURN(result->channels_.emplace_back(),
                     RenewingChannel::Create(address, security, role));
  }
  return result;
}

absl::Status LeaderChannel::SendUntilAnswered(const LeaderCallOptions& options, Sender send) {
  const TimePoint start_time = Clock::now();
  bool is_outcome_unknown = false;
  for (uint64_t retry_count = 0;; ++retry_count) {
    std::vector<std::string> errors;
    const size_t first_index = leader_index_;
    for (size_t offset = 0; offset < channels_.size(); ++offset) {
      const size_t index = (first_index + offset) % channels_.size();
      grpc::ClientContext context;
      SetCallTimeout(context, options.request_timeout);
      const std::stop_callback cancel_on_stop(options.stop_token, [&] { context.TryCancel(); });
      const grpc::Status status = send(channels_[index]->GetChannel(), context);
      if (!IsRetriableOnAnotherController(status.error_code())) {
        leader_index_ = index;
        const absl::Status result = FromGrpcStatus(status);
        return is_outcome_unknown ? MarkOutcomeUnknown(result) : result;
      }
      is_outcome_unknown |= options.is_change && MayHaveReachedLeader(status);
      errors.push_back(absl::StrCat(addresses_[index], ": ", status.error_message()));
    }
    if (options.stop_token.stop_requested()) return absl::CancelledError("the call was stopped");
    if (Clock::now() - start_time >= options.retry_timeout) {
      return absl::UnavailableError(
          absl::StrCat("no leading controller answered (", absl::StrJoin(errors, "; "), ")"));
    }
    // The jitter spreads out the reconnections of a fleet of workers.
    const double jitter = 0.5 + 0.5 * Random(GenerateRandomId()).NextUniform();
    const Duration backoff = ComputeBackoff(kInitialBackoff, kMaxBackoff, retry_count);
    SleepUnlessStopped(FromSeconds(ToSeconds(backoff) * jitter), options.stop_token);
  }
}

}  // namespace flashvec
