#include "serve/context/backlog.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// About 50 ms of a reference node's reads.
constexpr double kWindowBytes = 64e6;
// A longer gap between two lists is a pause of the process or a stalled drive, not service time.
constexpr Duration kMaxCompletionGap = milliseconds(2);
constexpr Duration kDrainedLoad = milliseconds(2);
constexpr Duration kOverloadDelay = milliseconds(100);
// Below half of kDefaultSearchTimeout, which is what lasting overload leaves to a queued request.
constexpr Duration kMaxInteractiveTimeout = milliseconds(250);
constexpr Duration kInteractiveReportTtl = milliseconds(1000);

}  // namespace

Priority Backlog::RecordRequest(Duration remaining_time, TimePoint now) {
  if (remaining_time > kMaxInteractiveTimeout) return Priority::kBulk;
  last_interactive_time_ = now;
  return Priority::kInteractive;
}

void Backlog::AddBytes(size_t byte_count, Priority priority, TimePoint now) {
  AdvanceTo(now);
  for (Queue& queue : GetQueues(priority)) queue.pending_bytes += byte_count;
}

void Backlog::CompleteBytes(size_t byte_count, Priority priority, TimePoint now) {
  AdvanceTo(now);
  for (Queue& queue : GetQueues(priority)) queue.pending_bytes -= byte_count;
  window_seconds_ += ToSeconds(std::exchange(time_since_completion_, Duration::zero()));
  window_bytes_ += static_cast<double>(byte_count);
  if (window_bytes_ > kWindowBytes) {
    window_bytes_ /= 2;
    window_seconds_ /= 2;
  }
}

void Backlog::DiscardBytes(size_t byte_count, Priority priority, TimePoint now) {
  AdvanceTo(now);
  for (Queue& queue : GetQueues(priority)) queue.pending_bytes -= byte_count;
  // Waiting for lists that never arrived says nothing about the time per byte.
  if (!HasPendingBytes()) time_since_completion_ = Duration::zero();
}

Duration Backlog::EstimateServiceTime(size_t byte_count) const {
  return FromSeconds(static_cast<double>(byte_count) * window_seconds_ / window_bytes_);
}

Duration Backlog::GetLoad(Priority priority, TimePoint now) const {
  const Queue& queue = queues_[static_cast<size_t>(priority)];
  const Duration load = EstimateServiceTime(queue.pending_bytes);
  return now - queue.last_drained_time > kOverloadDelay ? 2 * load : load;
}

Duration Backlog::GetReportedLoad(TimePoint now) const {
  const bool has_interactive_requests = now - last_interactive_time_ <= kInteractiveReportTtl;
  return GetLoad(has_interactive_requests ? Priority::kInteractive : Priority::kBulk, now);
}

std::span<Backlog::Queue> Backlog::GetQueues(Priority priority) {
  return std::span(queues_).subspan(static_cast<size_t>(priority));
}

void Backlog::AdvanceTo(TimePoint now) {
  if (HasPendingBytes()) {
    time_since_completion_ =
        std::min(time_since_completion_ + (now - last_event_time_), kMaxCompletionGap);
  }
  last_event_time_ = now;
  for (Queue& queue : queues_) {
    if (EstimateServiceTime(queue.pending_bytes) <= kDrainedLoad) queue.last_drained_time = now;
  }
}

absl::Status CheckAdmission(Duration load, Duration service_time, Duration remaining_time) {
  if (remaining_time <= Duration::zero()) {
    return absl::DeadlineExceededError("the deadline passed before the lists were read");
  }
  if (load <= remaining_time / 8 || load + service_time <= remaining_time) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "overloaded: %d us of queued work and %d us of new work, with %d us until the deadline",
      load / microseconds(1), service_time / microseconds(1), remaining_time / microseconds(1)));
}

}  // namespace flashvec
