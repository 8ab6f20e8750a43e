#include "dispatch/admission_queue.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Enough to keep the drives and the core busy across a network round trip. More would spend the
// thread's time on routing new queries instead of finishing the running ones.
constexpr Duration kMaxRunningWork = milliseconds(8);

// Behind so little, any request may try, or an estimate that is too high could never be corrected.
constexpr Duration kMaxIdleWork = milliseconds(2);

// The longest wait, as a share of the request's remaining time.
constexpr double kMaxInteractiveWaitShare = 0.8;
constexpr double kMaxOverloadedWaitShare = 0.15;
constexpr double kMaxBatchWaitShare = 0.5;
// The longest wait is at least this many mean service times, up to half of the remaining time. A
// shorter queue overflows on random arrivals while the thread is often idle.
constexpr double kMinQueueLength = 2;

// The offered utilizations between which the longest wait of a query falls.
constexpr double kMinOverloadUtilization = 1.0;
constexpr double kFullOverloadUtilization = 1.3;
constexpr Duration kUtilizationDecayTime = milliseconds(150);

// About 50 ms of a reference node's reads.
constexpr double kWindowBytes = 64e6;
constexpr size_t kMeanQueryCount = 64;
// A longer gap between two lists is a pause of the process or a stalled drive, not service time.
constexpr Duration kMaxProgressGap = milliseconds(2);

}  // namespace

Duration AdmissionQueue::EstimateWait(Priority priority, TimePoint deadline) const {
  const Level& level = levels_[static_cast<size_t>(priority)];
  size_t byte_count = level.running_bytes;
  if (priority == Priority::kBatch) {
    byte_count += levels_[0].running_bytes + levels_[0].waiting_bytes;
  }
  if (const auto& tickets = level.waiting_tickets; !tickets.empty()) {
    const size_t earlier_count = tickets.upper_bound({deadline, UINT64_MAX}) - tickets.begin();
    byte_count += level.waiting_bytes * earlier_count / tickets.size();
  }
  return EstimateServiceTime(byte_count);
}

double AdmissionQueue::RecordArrival(size_t byte_count, TimePoint now) {
  const double decay_seconds = ToSeconds(kUtilizationDecayTime);
  const Duration gap = now - std::exchange(last_arrival_time_, now);
  offered_utilization_ = offered_utilization_ * std::exp(-ToSeconds(gap) / decay_seconds) +
                         ToSeconds(EstimateServiceTime(byte_count)) / decay_seconds;
  return std::clamp((offered_utilization_ - kMinOverloadUtilization) /
                        (kFullOverloadUtilization - kMinOverloadUtilization),
                    0.0, 1.0);
}

void AdmissionQueue::RecordProgress(size_t byte_count, TimePoint read_start_time, TimePoint now) {
  const Duration gap = now - std::max(std::exchange(last_progress_time_, now), read_start_time);
  window_seconds_ += ToSeconds(std::min(gap, kMaxProgressGap));
  window_bytes_ += static_cast<double>(byte_count);
  if (window_bytes_ > kWindowBytes) {
    window_bytes_ /= 2;
    window_seconds_ /= 2;
  }
}

void AdmissionQueue::StartWaitingTickets() {
  size_t higher_priority_bytes = 0;
  for (Level& level : levels_) {
    while (!level.waiting_tickets.empty()) {
      if (EstimateServiceTime(higher_priority_bytes + level.running_bytes) > kMaxRunningWork) {
        return;
      }
      AdmissionTicket& ticket = *level.waiting_tickets.begin()->second;
      ticket.StopWaiting();
      ticket.started_.Notify();
    }
    higher_priority_bytes += level.running_bytes;
  }
}

AdmissionTicket::~AdmissionTicket() {
  if (is_waiting_) StopWaiting();
  ReleaseBytes();
}

Task<absl::Status> AdmissionTicket::AdmitQuery(TimePoint deadline) {
  is_unplanned_query_ = true;
  return Admit(deadline, static_cast<size_t>(queue_.mean_query_bytes_));
}

Task<absl::Status> AdmissionTicket::AdmitScan(TimePoint deadline, size_t byte_count) {
  return Admit(deadline, byte_count);
}

Task<absl::Status> AdmissionTicket::Admit(TimePoint deadline, size_t byte_count) {
  const TimePoint now = queue_.loop_.GetTime();
  if (now >= deadline) {
    co_return absl::DeadlineExceededError("the deadline passed before admission");
  }

  double wait_share = kMaxBatchWaitShare;
  if (priority_ == Priority::kInteractive) {
    const double overload = queue_.RecordArrival(byte_count, now);
    wait_share = std::lerp(kMaxInteractiveWaitShare, kMaxOverloadedWaitShare,
                           is_unplanned_query_ ? overload : 0);
  }
  const Duration min_wait_limit = std::min(
      queue_.EstimateServiceTime(kMinQueueLength * queue_.mean_query_bytes_), (deadline - now) / 2);
  const Duration max_wait =
      std::max(FromSeconds(wait_share * ToSeconds(deadline - now)), min_wait_limit);
  const Duration wait = queue_.EstimateWait(priority_, deadline);
  AdmissionQueue::Level& level = queue_.GetLevel(priority_);
  const size_t waiting_scan_count = level.waiting_tickets.size() - level.waiting_query_count;
  const bool is_full = is_unplanned_query_
                           ? level.waiting_query_count == AdmissionQueue::kMaxWaitingCount
                           : waiting_scan_count == AdmissionQueue::kMaxWaitingScanCount;
  if (wait > max_wait || is_full) {
    co_return absl::ResourceExhaustedError(absl::StrFormat(
        "overloaded: %d us of earlier work and %d waiting requests, with %d us until the deadline",
        wait / microseconds(1), level.waiting_tickets.size(), (deadline - now) / microseconds(1)));
  }

  byte_count_ = byte_count;
  wait_key_ = {deadline, ++queue_.ticket_count_};
  is_waiting_ = true;
  level.waiting_tickets.emplace(wait_key_, this);
  if (is_unplanned_query_) ++level.waiting_query_count;
  level.waiting_bytes += byte_count_;
  queue_.StartWaitingTickets();
  if (co_await started_.WaitUntil(now + max_wait)) co_return absl::OkStatus();
  co_return absl::ResourceExhaustedError(absl::StrFormat(
      "overloaded: the request did not start within %d ms", max_wait / milliseconds(1)));
}

void AdmissionTicket::StopWaiting() {
  AdmissionQueue::Level& level = queue_.GetLevel(priority_);
  is_waiting_ = false;
  level.waiting_tickets.erase(wait_key_);
  if (is_unplanned_query_) --level.waiting_query_count;
  level.waiting_bytes -= byte_count_;
  level.running_bytes += byte_count_;
}

absl::Status AdmissionTicket::CheckDeadline(size_t byte_count) const {
  const Duration remaining_time = wait_key_.first - queue_.loop_.GetTime();
  const Duration wait =
      queue_.EstimateServiceTime(queue_.GetLevel(priority_).running_bytes - byte_count_);
  const Duration service_time = queue_.EstimateServiceTime(byte_count);
  if (wait <= kMaxIdleWork || wait + service_time <= remaining_time) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "overloaded: %d us of earlier work and %d us of new work, with %d us until the deadline",
      wait / microseconds(1), service_time / microseconds(1), remaining_time / microseconds(1)));
}

void AdmissionTicket::StartReading(size_t byte_count) {
  if (std::exchange(is_unplanned_query_, false)) {
    const size_t sample_count = std::min(++queue_.query_count_, kMeanQueryCount);
    queue_.mean_query_bytes_ = std::lerp(queue_.mean_query_bytes_, byte_count, 1.0 / sample_count);
  }
  read_start_time_ = queue_.loop_.GetTime();
  SetRunningBytes(byte_count);
}

void AdmissionTicket::CompleteBytes(size_t byte_count, TimePoint now) {
  queue_.RecordProgress(byte_count, read_start_time_, now);
  SetRunningBytes(byte_count_ - std::min(byte_count, byte_count_));
}

void AdmissionTicket::SetRunningBytes(size_t byte_count) {
  queue_.GetLevel(priority_).running_bytes += byte_count - std::exchange(byte_count_, byte_count);
  queue_.StartWaitingTickets();
}

}  // namespace flashvec
