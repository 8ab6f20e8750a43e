#include "dispatch/admission_queue.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Replaces kMaxRunningWork for slices, and for batch requests within kInteractiveTrafficGap of an
// interactive one. Their planning and shared reads are not preempted, so each running one delays
// the interactive requests. A thread that would otherwise be idle exceeds it; see
// StartThrottledRequest.
constexpr Duration kMaxSharedBatchWork = microseconds(500);
constexpr Duration kInteractiveTrafficGap = milliseconds(100);

// Behind so little, any request may try, or an estimate that is too high could never be corrected.
constexpr Duration kMaxIdleWork = milliseconds(2);

// By when a request must be expected to finish, as a share of its remaining time.
constexpr double kMaxInteractiveShare = 0.9;
constexpr double kMaxBatchShare = 0.5;

// The longest estimated wait of a query, as a share of its timeout. The actual wait is longer,
// because later queries are planned meanwhile.
constexpr double kMaxWaitShare = 0.55;

// About 50 ms of a reference node's reads.
constexpr double kWindowBytes = 64e6;
constexpr size_t kMeanQueryCount = 64;
// A longer gap between two lists is a pause of the process or a stalled drive, not service time.
constexpr Duration kMaxProgressGap = milliseconds(2);

}  // namespace

Duration GetUsableTime(Priority priority, Duration timeout) {
  return FromSeconds(ToSeconds(timeout) *
                     (priority == Priority::kInteractive ? kMaxInteractiveShare : kMaxBatchShare));
}

absl::Status CreateRefusal(std::string_view reason, Duration wait, Duration remaining_time) {
  return absl::ResourceExhaustedError(
      absl::StrFormat("overloaded: %s behind %d us of earlier work, with %d us until the deadline",
                      reason, wait / microseconds(1), remaining_time / microseconds(1)));
}

absl::Status CreateStartTimeoutError(Duration max_wait) {
  return absl::ResourceExhaustedError(absl::StrFormat(
      "overloaded: the request did not start within %d ms", max_wait / milliseconds(1)));
}

AdmissionQueue::AdmissionQueue(EventLoop& loop)
    : loop_(loop), credit_(kMaxWaitShare, /*long_wait_weight=*/1) {}

Task<absl::Status> AdmissionQueue::YieldToUrgentWork(Priority priority, TimePoint deadline) {
  // It precedes any other ticket of the same request.
  AdmissionTicket ticket(*this, priority, deadline - Duration(1));
  ticket.is_slice_ = true;
  ticket.ReserveTime(kSliceTime);
  co_await loop_.SleepFor(Duration::zero());
  ticket.SetWaiting(true);
  StartWaitingTickets();
  co_await ticket.started_.WaitUntil(deadline);
  if (loop_.GetTime() < deadline) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError("the deadline passed between two parts of the request");
}

// Includes the requests with a slightly later deadline. A hedge or a retry would otherwise overtake
// them, although they were admitted without the time for that.
size_t AdmissionQueue::CountBytesAhead(Priority priority, TimePoint deadline) const {
  const Position last_position(priority, deadline + kMaxRunningWork, 0);
  size_t byte_count = 0;
  for (const auto& [position, ticket] : tickets_) {
    if (position > last_position) break;
    byte_count += ticket->byte_count_;
  }
  return byte_count;
}

void AdmissionQueue::StartWaitingTickets() {
  if (waiting_count_ == 0) return;
  size_t byte_count = 0;
  for (const auto& [position, ticket] : tickets_) {
    if (!ticket->MayStartBehind(EstimateServiceTime(byte_count))) return;
    if (ticket->is_waiting_) ticket->started_.Notify();
    ticket->SetWaiting(false);
    byte_count += ticket->byte_count_;
  }
}

AdmissionTicket* AdmissionQueue::FindThrottledTicket() const {
  if (waiting_count_ == 0) return nullptr;
  size_t byte_count = 0;
  for (const auto& [position, ticket] : tickets_) {
    // A slice adds no reads, so it need not wait for the drives.
    const bool may_read = EstimateServiceTime(byte_count) <= kMaxRunningWork;
    if (!may_read && waiting_slice_count_ == 0) break;
    if (ticket->is_waiting_ && (may_read || ticket->is_slice_)) return ticket;
    byte_count += ticket->byte_count_;
  }
  return nullptr;
}

void AdmissionQueue::StartThrottledRequest() {
  if (AdmissionTicket* ticket = FindThrottledTicket()) {
    ticket->started_.Notify();
    ticket->SetWaiting(false);
  }
}

AdmissionTicket::AdmissionTicket(AdmissionQueue& queue, Priority priority, TimePoint deadline)
    : queue_(queue), position_(priority, deadline, ++queue.ticket_count_), started_(queue.loop_) {
  queue_.tickets_.emplace(position_, this);
  if (IsInteractive()) queue_.shared_until_ = queue_.loop_.GetTime() + kInteractiveTrafficGap;
}

AdmissionTicket::~AdmissionTicket() {
  queue_.tickets_.erase(position_);
  SetWaiting(false);
  ReleaseBytes();
}

void AdmissionTicket::LowerPriority() {
  ReleaseBytes();
  queue_.tickets_.erase(position_);
  get<Priority>(position_) = Priority::kBatch;
  queue_.tickets_.emplace(position_, this);
}

Duration AdmissionTicket::EstimateWait() const {
  return queue_.EstimateServiceTime(
      queue_.CountBytesAhead(get<Priority>(position_), get<TimePoint>(position_)) - byte_count_);
}

bool AdmissionTicket::MayStartBehind(Duration work) const {
  const bool is_shared =
      is_slice_ || (!IsInteractive() && queue_.loop_.GetTime() < queue_.shared_until_);
  return work <= (is_shared ? kMaxSharedBatchWork : AdmissionQueue::kMaxRunningWork);
}

Task<absl::Status> AdmissionTicket::AdmitQuery() {
  is_unplanned_query_ = true;
  return AdmitScan(0, /*is_limited=*/!queue_time_);
}

Task<absl::Status> AdmissionTicket::AdmitQueuedQuery(Duration queue_time) {
  queue_time_ = queue_time;
  return AdmitQuery();
}

Task<absl::Status> AdmissionTicket::AdmitScan(size_t byte_count, bool is_limited) {
  const Duration timeout = GetRemainingTime();
  if (timeout <= Duration::zero()) {
    co_return absl::DeadlineExceededError("the deadline passed before admission");
  }
  const Duration wait = EstimateWait();
  const auto& tickets = queue_.tickets_;
  const size_t request_count =
      tickets.upper_bound({get<Priority>(position_), TimePoint::max(), 0}) - tickets.begin() - 1;
  if (request_count >= AdmissionQueue::kMaxWaitingCount * (is_unplanned_query_ ? 1 : 4)) {
    co_return CreateRefusal(absl::StrFormat("%d waiting requests", request_count), wait, timeout);
  }
  if (is_limited && IsInteractive() &&
      !queue_.credit_.AdmitWait(wait, timeout,
                                is_unplanned_query_ ? queue_.EstimateMeanQueryTime()
                                                    : queue_.EstimateServiceTime(byte_count))) {
    co_return CreateRefusal(is_unplanned_query_ ? "a query" : "a scan of the busiest index", wait,
                            timeout);
  }
  CO_RETURN_IF_ERROR(CheckDeadline(byte_count));

  SetBytes(is_unplanned_query_ ? static_cast<size_t>(queue_.mean_query_bytes_) : byte_count);
  if (MayStartBehind(wait)) co_return absl::OkStatus();
  const Duration max_wait = GetUsableTime(get<Priority>(position_), timeout);
  SetWaiting(true);
  if (co_await started_.WaitUntil(queue_.loop_.GetTime() + max_wait)) co_return absl::OkStatus();
  co_return CreateStartTimeoutError(max_wait);
}

absl::Status AdmissionTicket::CheckDeadline(size_t byte_count) const {
  const Duration queue_time = queue_time_.value_or(Duration::zero());
  const Duration wait = queue_time + EstimateWait();
  const Duration service_time = queue_.EstimateServiceTime(byte_count);
  const Duration remaining_time = GetRemainingTime();
  if (wait <= kMaxIdleWork ||
      wait + service_time <= GetUsableTime(get<Priority>(position_), queue_time + remaining_time)) {
    return absl::OkStatus();
  }
  return CreateRefusal(absl::StrFormat("%d us of new work", service_time / microseconds(1)), wait,
                       remaining_time);
}

void AdmissionTicket::StartReading(size_t byte_count) {
  if (std::exchange(is_unplanned_query_, false)) {
    const size_t sample_count = std::min(++queue_.query_count_, kMeanQueryCount);
    queue_.mean_query_bytes_ = std::lerp(queue_.mean_query_bytes_, byte_count, 1.0 / sample_count);
  }
  read_start_time_ = queue_.loop_.GetTime();
  has_completed_bytes_ = false;
  SetBytes(byte_count);
  queue_.StartWaitingTickets();
}

void AdmissionTicket::ExtendReading(size_t byte_count) {
  if (byte_count_ == 0) read_start_time_ = queue_.loop_.GetTime();
  SetBytes(byte_count_ + byte_count);
}

void AdmissionTicket::CompleteBytes(size_t byte_count, TimePoint now) {
  const TimePoint previous_time = std::exchange(queue_.last_progress_time_, now);
  const Duration gap = std::min(now - std::max(previous_time, read_start_time_), kMaxProgressGap);
  if (std::exchange(has_completed_bytes_, true)) {
    service_time_sample_.byte_count += byte_count;
    service_time_sample_.duration += gap;
  }
  queue_.window_seconds_ += ToSeconds(gap);
  queue_.window_bytes_ += static_cast<double>(byte_count);
  if (queue_.window_bytes_ > kWindowBytes) {
    queue_.window_bytes_ /= 2;
    queue_.window_seconds_ /= 2;
  }
  SetBytes(byte_count_ - std::min(byte_count, byte_count_));
  queue_.StartWaitingTickets();
}

void AdmissionTicket::ReserveTime(Duration duration) {
  SetBytes(
      static_cast<size_t>(ToSeconds(duration) * queue_.window_bytes_ / queue_.window_seconds_));
  queue_.StartWaitingTickets();
}

void AdmissionTicket::ReleaseBytes() {
  SetBytes(0);
  queue_.StartWaitingTickets();
}

void AdmissionTicket::SetWaiting(bool is_waiting) {
  const int change = int{is_waiting} - int{std::exchange(is_waiting_, is_waiting)};
  queue_.waiting_count_ += change;
  if (is_slice_) queue_.waiting_slice_count_ += change;
}

void AdmissionTicket::SetBytes(size_t byte_count) {
  if (IsInteractive()) queue_.interactive_bytes_ += byte_count - byte_count_;
  queue_.total_bytes_ += byte_count - byte_count_;
  byte_count_ = byte_count;
}

}  // namespace flashvec
