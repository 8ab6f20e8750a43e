#include "control/builds/live_build.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "util/periodic_thread.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kSaveRetryDelay(500);
constexpr double kMinProgressForEstimate = 0.05;

}  // namespace

LiveBuild::LiveBuild(const BuildCatalog& catalog, StoredBuild build, std::stop_token term_stop)
    : catalog_(catalog), term_stop_(std::move(term_stop)), build_(std::move(build)) {
  if (build_.revision != 0) shared_info_ = build_.record.info();
}

absl::Status LiveBuild::SaveChanges(const BuildChanges& changes) {
  UpdateTotals();
  while (true) {
    const absl::Status status = catalog_.WriteBuild(build_, changes);
    if (status.ok()) break;
    spdlog::warn("cannot save {}: {}", build_.record.object_prefix(), status.ToString());
    if (absl::IsPermissionDenied(status) || absl::IsAborted(status) ||
        !SleepUnlessStopped(kSaveRetryDelay, term_stop_)) {
      has_lost_ownership_ = true;
      return status;
    }
  }
  CopyToSharedInfo();
  return absl::OkStatus();
}

void LiveBuild::ShareChanges() {
  UpdateTotals();
  CopyToSharedInfo();
}

std::optional<v1::BuildInfo> LiveBuild::WaitUntilSaved(Duration timeout) const {
  std::unique_lock lock(mutex_);
  shared_info_changed_.WaitUntil(lock, term_stop_, Clock::now() + timeout,
                                 [&] { return shared_info_.has_value(); });
  return shared_info_;
}

std::optional<v1::BuildInfo> LiveBuild::WaitUntilFinal(Duration timeout,
                                                       const std::stop_token& stop_token) const {
  std::unique_lock lock(mutex_);
  shared_info_changed_.WaitUntil(lock, stop_token, Clock::now() + timeout,
                                 [&] { return shared_info_ && IsFinal(shared_info_->state()); });
  return shared_info_;
}

void LiveBuild::UpdateTotals() {
  v1::BuildInfo& build = info();
  const TimePoint now = Clock::now();
  build.set_elapsed_seconds(build.elapsed_seconds() +
                            ToSeconds(now - std::exchange(last_update_time_, now)));
  double cpu_seconds = 0;
  double wasted_cpu_seconds = 0;
  double attempt_seconds = 0;
  double worker_seconds = 0;
  for (const v1::BuildStage& stage : build.stages()) {
    attempt_seconds += stage.attempt_seconds();
    worker_seconds += stage.worker_seconds();
    cpu_seconds += stage.cpu_seconds();
    wasted_cpu_seconds += stage.wasted_cpu_seconds();
  }
  build.set_cpu_seconds(cpu_seconds);
  build.set_wasted_cpu_seconds(wasted_cpu_seconds);
  if (worker_seconds > 0) build.set_worker_busy_share(attempt_seconds / worker_seconds);

  build.clear_remaining_seconds();
  if (build.state() == v1::BUILD_STATE_RUNNING && build.progress() >= kMinProgressForEstimate) {
    build.set_remaining_seconds(
        remaining_time_.EstimateSeconds(build.progress(), build.elapsed_seconds()));
  }
}

void LiveBuild::CopyToSharedInfo() {
  const std::lock_guard lock(mutex_);
  shared_info_ = build_.record.info();
  shared_info_changed_.NotifyAll();
}

}  // namespace flashvec
