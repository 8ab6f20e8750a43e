#include "build/worker.h"

#include <unistd.h>

#include <atomic>
#include <optional>
#include <thread>
#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "build/running_attempts.h"
#include "build/task/build_error.h"
#include "flashvec/internal/worker_service.grpc.pb.h"
#include "rpc/grpc/leader_channel.h"
#include "storage/objects/counting_store.h"
#include "util/host_name.h"
#include "util/periodic_thread.h"
#include "util/random_id.h"
#include "util/release.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Stub = pb::WorkerService::Stub;

// Twice the controller's longest poll.
constexpr std::chrono::seconds kRequestTimeout(6);
constexpr std::chrono::seconds kShutdownReportTimeout(1);
constexpr std::chrono::seconds kErrorDelay(1);
// Applies until the controller's first response.
constexpr std::chrono::milliseconds kInitialHeartbeatInterval(50);

pb::WorkerIdentity CreateIdentity(const WorkerOptions& options) {
  pb::WorkerIdentity identity;
  identity.set_session_id(GenerateRandomId());
  identity.set_host(GetHostName());
  identity.set_pid(getpid());
  identity.set_id(options.id.empty() ? absl::StrCat(identity.host(), "-", identity.pid())
                                     : options.id);
  identity.set_thread_count(options.thread_count);
  identity.set_release(GetRelease());
  return identity;
}

class PollingWorker final : public Worker {
 public:
  PollingWorker(WorkerOptions options, std::unique_ptr<LeaderChannel> controller,
                std::shared_ptr<ObjectStore> store)
      : options_(std::move(options)),
        identity_(CreateIdentity(options_)),
        controller_(std::move(controller)),
        store_(std::move(store)) {
    threads_.emplace_back([this] { SendHeartbeats(); });
    for (size_t index = 0; index < options_.thread_count; ++index) {
      threads_.emplace_back([this] { RunTasks(/*is_auxiliary=*/false); });
      if (index % 2 == 0) threads_.emplace_back([this] { RunTasks(/*is_auxiliary=*/true); });
    }
  }

  ~PollingWorker() override { shutdown_.request_stop(); }

 private:
  LeaderCallOptions GetCallOptions() const {
    return {.request_timeout = kRequestTimeout, .stop_token = shutdown_.get_token()};
  }

  void RunTasks(bool is_auxiliary) {
    absl::Status mismatch;
    while (true) {
      const absl::Status status = RunTasksUntilError(is_auxiliary, mismatch);
      if (!SleepUnlessStopped(kErrorDelay, shutdown_.get_token())) return;
      spdlog::warn("cannot acquire a task: {}", status.ToString());
    }
  }

  // `mismatch` is the last result of CheckController, which `status` shows.
  absl::Status RunTasksUntilError(bool is_auxiliary, absl::Status& mismatch) {
    pb::HeartbeatRequest heartbeat;
    *heartbeat.mutable_worker() = identity_;
    heartbeat.mutable_worker()->set_error(mismatch.message());
    ASSIGN_OR_RETURN(const pb::HeartbeatResponse handshake,
                     controller_->Call(&Stub::Heartbeat, heartbeat, GetCallOptions()));
    mismatch = CheckController(handshake.controller());

    pb::AcquireTaskRequest request;
    *request.mutable_worker() = identity_;
    request.set_is_auxiliary(is_auxiliary);
    while (mismatch.ok() && !shutdown_.stop_requested()) {
      ASSIGN_OR_RETURN(const pb::AcquireTaskResponse response,
                       controller_->Call(&Stub::AcquireTask, request, GetCallOptions()));
      heartbeat_interval_ = FromSeconds(response.heartbeat_interval_seconds());
      mismatch = CheckController(response.controller());
      if (!response.has_assignment()) continue;
      if (mismatch.ok()) {
        RunAttempt(response.assignment());
      } else {
        pb::AttemptReport report;
        report.set_attempt_id(response.assignment().attempt_id());
        report.set_error_code(static_cast<int>(absl::StatusCode::kCancelled));
        SendReport(report);
      }
    }
    return mismatch;
  }

  absl::Status CheckController(const pb::ControllerIdentity& controller) {
    RETURN_IF_ERROR(CheckSameRelease(GetRelease(), controller.release()));
    store_->RequireClusterId(controller.cluster_id());
    return store_->CheckOwnership();
  }

  void RunAttempt(const pb::Assignment& assignment) {
    std::optional<std::stop_source> attempt_stop = attempts_.Add(assignment.attempt_id());
    // The assignment was delivered twice, and another thread reports it.
    if (!attempt_stop) return;
    const std::stop_callback stop_on_shutdown(shutdown_.get_token(),
                                              [&] { attempt_stop->request_stop(); });
    const TimePoint start_time = Clock::now();
    CountingStore store(*store_);
    absl::StatusOr<pb::TaskResult> result = options_.run_task(
        assignment.task(), assignment.attempt_prefix(), store, attempt_stop->get_token());

    pb::AttemptReport report;
    report.set_attempt_id(assignment.attempt_id());
    report.set_cpu_seconds(attempts_.GetCpuSeconds(assignment.attempt_id()));
    if (result.ok()) {
      const StoreTraffic traffic = store.TakeTraffic();
      spdlog::info("{} took {:.2f} s, {:.2f} CPU s, and {} reads of {} bytes",
                   assignment.attempt_prefix(), ToSeconds(Clock::now() - start_time),
                   report.cpu_seconds(), traffic.read_count, traffic.read_bytes);
      *report.mutable_result() = *std::move(result);
    } else if (attempt_stop->stop_requested()) {
      report.set_error_code(static_cast<int>(absl::StatusCode::kCancelled));
    } else {
      spdlog::warn("{} failed: {}", assignment.attempt_prefix(), result.status().ToString());
      SetReportError(result.status(), report);
    }
    // Heartbeats continue until the report is delivered.
    SendReport(report);
    attempts_.Remove(assignment.attempt_id());
  }

  // An undelivered report costs only time: the attempt's lease expires.
  void SendReport(const pb::AttemptReport& report) {
    if (controller_->Call(&Stub::ReportAttempt, report, GetCallOptions()).ok()) return;
    controller_
        ->Call(&Stub::ReportAttempt, report,
               {.request_timeout = kShutdownReportTimeout, .retry_timeout = {}})
        .IgnoreError();
  }

  void SendHeartbeats() {
    while (SleepUnlessStopped(heartbeat_interval_, shutdown_.get_token())) {
      pb::HeartbeatRequest request = attempts_.CreateHeartbeat();
      // The polls of an idle worker show that it is alive.
      if (request.attempts().empty()) continue;
      *request.mutable_worker() = identity_;
      LeaderCallOptions call_options = GetCallOptions();
      call_options.retry_timeout = {};
      const auto response = controller_->Call(&Stub::Heartbeat, request, call_options);
      if (!response.ok()) continue;
      for (const uint64_t attempt_id : response->revoked_attempt_ids()) attempts_.Stop(attempt_id);
    }
  }

  const WorkerOptions options_;
  const pb::WorkerIdentity identity_;
  const std::unique_ptr<LeaderChannel> controller_;
  const std::shared_ptr<ObjectStore> store_;
  std::atomic<Duration> heartbeat_interval_{kInitialHeartbeatInterval};
  RunningAttempts attempts_;
  std::stop_source shutdown_;
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::Status CheckSameRelease(std::string_view worker_release,
                              std::string_view controller_release) {
  if (worker_release == controller_release) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the worker is of release ", worker_release, " and the leading controller of release ",
      controller_release, "; it gets no task until they are the same"));
}

absl::StatusOr<std::unique_ptr<Worker>> Worker::Start(WorkerOptions options,
                                                      const Security& security,
                                                      std::shared_ptr<ObjectStore> store) {
  if (options.thread_count == 0) {
    return absl::InvalidArgumentError("a worker's thread_count must be at least 1");
  }
  ASSIGN_OR_RETURN(auto controller,
                   LeaderChannel::Create(options.controller_addresses, security, Role::kCluster));
  return std::make_unique<PollingWorker>(std::move(options), std::move(controller),
                                         std::move(store));
}

}  // namespace flashvec
