// A node's connections to LogService. Unlike LeaderChannel, it takes no thread for each append,
// since group commit needs thousands of them at once.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/log_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

// Thread-safe.
class LogClient {
 public:
  using AppendCallback = std::function<void(const absl::StatusOr<uint64_t>& revision)>;

  // Does not connect. Without an address, every call is FAILED_PRECONDITION.
  static absl::StatusOr<std::unique_ptr<LogClient>> Create(
      const std::vector<std::string>& controller_addresses, const Security& security);
  ~LogClient() { StopAppends(); }

  // Tries each controller once, and then fails with UNAVAILABLE. An error that follows an attempt
  // without a result satisfies IsOutcomeUnknown.
  void StartAppend(pb::AppendRequest request, TimePoint deadline, AppendCallback on_done);
  // Fails the running appends and all later ones, and waits for their callbacks.
  void StopAppends();
  // By index, the highest revision that a callback has received since the previous call.
  std::map<std::string, uint64_t> TakeAcknowledgedRevisions();

  // Polls one controller, and another in the next call if that fails. An answer also moves the
  // appends that are waiting for another controller, which may be paused. Blocks.
  absl::StatusOr<pb::PollLogsResponse> PollLogs(const pb::PollLogsRequest& request,
                                                const std::stop_token& stop_token);

  // Calls the controller that has last answered as the leader. Blocks for up to a second.
  absl::StatusOr<pb::ReportLoadResponse> ReportLoad(const pb::FollowerLoad& load,
                                                    const std::stop_token& stop_token);

 private:
  struct AppendCall;
  struct Attempt;

  pb::LogService::Stub CreateStub(size_t controller_index) const {
    return {channels_[controller_index]->GetChannel()};
  }
  void StartAttempt(const std::shared_ptr<AppendCall>& call);
  void FinishAttempt(const std::shared_ptr<AppendCall>& call, Attempt& attempt,
                     const grpc::Status& status);

  std::vector<std::string> addresses_;
  std::string write_token_;
  std::vector<std::shared_ptr<RenewingChannel>> channels_;

  std::mutex mutex_;
  std::condition_variable attempt_finished_;
  bool is_stopped_ = false;
  size_t leader_index_ = 0;
  size_t poll_index_ = 0;
  std::map<std::string, uint64_t> acknowledged_revisions_;
  std::set<std::shared_ptr<Attempt>> attempts_;
};

}  // namespace flashvec
