#include "writelog/load_reporter.h"

#include <algorithm>
#include <utility>

#include "util/periodic_thread.h"

namespace flashvec {
namespace {

// A tenth of the backlog that the leader allows.
constexpr Duration kMinInterval = std::chrono::milliseconds(20);
constexpr Duration kMaxInterval = std::chrono::milliseconds(500);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

LoadReporter::LoadReporter(LogClient& client, std::function<pb::FollowerLoad()> measure_load)
    : client_(client),
      measure_load_(std::move(measure_load)),
      thread_([this](const std::stop_token& stop_token) { ReportUntilStopped(stop_token); }) {}

void LoadReporter::SetMemoryBudget(WriteMemoryBudget* budget) {
  const std::lock_guard lock(budget_mutex_);
  budget_ = budget;
}

void LoadReporter::NotifyProgress() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_progress_, true)) progress_made_.NotifyAll();
}

void LoadReporter::ReportUntilStopped(const std::stop_token& stop_token) {
  Duration interval = kMaxInterval;
  while (SleepUnlessStopped(kMinInterval, stop_token)) {
    std::unique_lock lock(mutex_);
    progress_made_.WaitUntil(lock, stop_token, Clock::now() + interval - kMinInterval,
                             [this] { return has_progress_; });
    // The leader admits a paced write at a report, so the first ones after a write come sooner.
    interval = std::exchange(has_progress_, false)
                   ? 2 * kMinInterval
                   : std::min(interval + kMinInterval, kMaxInterval);
    lock.unlock();
    if (stop_token.stop_requested()) return;
    if (!SendReport(stop_token)) interval = kRetryInterval;
  }
}

bool LoadReporter::SendReport(const std::stop_token& stop_token) {
  pb::FollowerLoad load = measure_load_();
  if (load.indexes().empty()) return true;
  // The RAM is measured after the revisions, so it includes the writes up to them.
  std::unique_lock lock(budget_mutex_);
  if (budget_ != nullptr) budget_->AddMemoryLimits(load);
  lock.unlock();
  const absl::StatusOr<pb::ReportLoadResponse> response = client_.ReportLoad(load, stop_token);
  if (!response.ok()) return false;
  lock.lock();
  if (budget_ != nullptr && response->has_compactions()) {
    budget_->ReserveMemory(response->compactions());
  }
  return true;
}

}  // namespace flashvec
