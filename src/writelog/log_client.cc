#include "writelog/log_client.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "rpc/grpc/grpc_status.h"
#include "rpc/grpc/leader_channel.h"
#include "rpc/outcome.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The leader holds a poll for half a second, and a response can have 80 MiB.
constexpr Duration kPollTimeout = std::chrono::seconds(3);
constexpr Duration kReportTimeout = std::chrono::seconds(1);

absl::Status CreateNoControllerError() {
  return absl::FailedPreconditionError(
      "the configuration of this node must set cluster.controllers to accept writes");
}

}  // namespace

struct LogClient::AppendCall {
  pb::AppendRequest request;
  TimePoint deadline;
  AppendCallback on_done;
  size_t first_index = 0;
  // One for each finished attempt.
  std::vector<std::string> errors;
  bool is_outcome_unknown = false;
};

struct LogClient::Attempt {
  size_t controller_index = 0;
  grpc::ClientContext context;
  pb::AppendResponse response;
};

absl::StatusOr<std::unique_ptr<LogClient>> LogClient::Create(
    const std::vector<std::string>& controller_addresses, const Security& security) {
  auto client = std::make_unique<LogClient>();
  client->addresses_ = controller_addresses;
  client->write_token_ = security.GetToken(Role::kWrite);
  for (const std::string& address : controller_addresses) {
    ASSIGN_OR_RETURN(client->channels_.emplace_back(),
                     RenewingChannel::Create(address, security, Role::kCluster));
  }
  return client;
}

void LogClient::StartAppend(pb::AppendRequest request, TimePoint deadline, AppendCallback on_done) {
  if (channels_.empty()) return on_done(CreateNoControllerError());
  request.set_write_token(write_token_);
  StartAttempt(
      std::make_shared<AppendCall>(AppendCall{std::move(request), deadline, std::move(on_done)}));
}

void LogClient::StartAttempt(const std::shared_ptr<AppendCall>& call) {
  const Duration timeout = call->deadline - Clock::now();
  if (timeout <= Duration::zero()) {
    return call->on_done(absl::DeadlineExceededError(
        "the write was not committed within its timeout, and may still take effect"));
  }
  std::unique_lock lock(mutex_);
  if (is_stopped_) call->errors.emplace_back("the node is shutting down");
  if (is_stopped_ || call->errors.size() == channels_.size()) {
    lock.unlock();
    return call->on_done(absl::UnavailableError(absl::StrCat(
        "no controller has confirmed the write (", absl::StrJoin(call->errors, "; "), ")")));
  }
  if (call->errors.empty()) call->first_index = leader_index_;
  const auto attempt = std::make_shared<Attempt>();
  attempt->controller_index = (call->first_index + call->errors.size()) % channels_.size();
  attempts_.insert(attempt);
  lock.unlock();

  SetCallTimeout(attempt->context, timeout);
  call->request.set_timeout_us(std::chrono::ceil<std::chrono::microseconds>(timeout).count());
  CreateStub(attempt->controller_index)
      .async()
      ->Append(&attempt->context, &call->request, &attempt->response,
               [this, call, attempt](const grpc::Status& status) {
                 FinishAttempt(call, *attempt, status);
                 const std::lock_guard finish_lock(mutex_);
                 attempts_.erase(attempt);
                 attempt_finished_.notify_all();
               });
}

void LogClient::FinishAttempt(const std::shared_ptr<AppendCall>& call, Attempt& attempt,
                              const grpc::Status& status) {
  if (IsRetriableOnAnotherController(status.error_code())) {
    call->errors.push_back(
        absl::StrCat(addresses_[attempt.controller_index], ": ", status.error_message()));
    call->is_outcome_unknown |= !call->request.is_lookup() && MayHaveReachedLeader(status);
    return StartAttempt(call);
  }
  {
    const std::lock_guard lock(mutex_);
    leader_index_ = attempt.controller_index;
    if (status.ok()) {
      uint64_t& revision = acknowledged_revisions_[call->request.index()];
      revision = std::max(revision, attempt.response.revision());
    }
  }
  if (status.ok()) return call->on_done(attempt.response.revision());
  const absl::Status error = FromGrpcStatus(status);
  call->on_done(call->is_outcome_unknown ? MarkOutcomeUnknown(error) : error);
}

std::map<std::string, uint64_t> LogClient::TakeAcknowledgedRevisions() {
  const std::lock_guard lock(mutex_);
  return std::exchange(acknowledged_revisions_, {});
}

void LogClient::StopAppends() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  const std::set<std::shared_ptr<Attempt>> attempts = attempts_;
  lock.unlock();
  for (const auto& attempt : attempts) attempt->context.TryCancel();
  lock.lock();
  attempt_finished_.wait(lock, [this] { return attempts_.empty(); });
}

absl::StatusOr<pb::PollLogsResponse> LogClient::PollLogs(const pb::PollLogsRequest& request,
                                                         const std::stop_token& stop_token) {
  if (channels_.empty()) return CreateNoControllerError();
  std::unique_lock lock(mutex_);
  const size_t index = poll_index_;
  lock.unlock();

  grpc::ClientContext context;
  SetCallTimeout(context, kPollTimeout);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  pb::PollLogsResponse response;
  const grpc::Status status = CreateStub(index).PollLogs(&context, request, &response);

  lock.lock();
  if (!status.ok()) {
    if (!stop_token.stop_requested()) poll_index_ = (index + 1) % channels_.size();
    return FromGrpcStatus(status);
  }
  std::set<std::shared_ptr<Attempt>> attempts;
  if (response.cursor().feed_id() != request.cursor().feed_id()) attempts = attempts_;
  leader_index_ = index;
  lock.unlock();
  for (const auto& attempt : attempts) {
    if (attempt->controller_index != index) attempt->context.TryCancel();
  }
  return response;
}

absl::StatusOr<pb::ReportLoadResponse> LogClient::ReportLoad(const pb::FollowerLoad& load,
                                                             const std::stop_token& stop_token) {
  if (channels_.empty()) return CreateNoControllerError();
  std::unique_lock lock(mutex_);
  const size_t index = leader_index_;
  lock.unlock();

  grpc::ClientContext context;
  SetCallTimeout(context, kReportTimeout);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  pb::ReportLoadResponse response;
  RETURN_IF_ERROR(FromGrpcStatus(CreateStub(index).ReportLoad(&context, load, &response)));
  return response;
}

}  // namespace flashvec
