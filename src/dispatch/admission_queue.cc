#include "dispatch/admission_queue.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// A request starts once it is behind this little work. One with a short timeout therefore starts on
// arrival: its size is known at once, and its scans on other nodes wait concurrently.
constexpr Duration kMaxRunningWork = milliseconds(16);
// The same for batch requests within kInteractiveTrafficGap of an interactive one. Their planning
// and shared reads are not preempted, so each running one delays the interactive requests. A thread
// that would otherwise be idle exceeds it; see StartThrottledRequest.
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
// Each query spends credit in proportion to how far its wait exceeds this share of its timeout, or
// earns it. A refusal counts as the whole timeout. The unit is the thread's time.
constexpr double kTargetWaitShare = 0.2;
constexpr double kMaxCreditSeconds = 0.3;
// The credit that extends the longest wait by one timeout.
constexpr double kCreditSecondsPerTimeout = 0.05;
// The longest wait without credit, as a share of the timeout. It is at least kMinQueueLength mean
// service times, since a shorter queue overflows on random arrivals while the thread is often idle.
constexpr double kMinWaitShare = 0.1;
constexpr double kMinQueueLength = 2;

// The longest timeout of each class, in ms. Ten classes span a factor of ten, so the usual timeouts
// of 10, 20 and 50 ms stay in their class when they lose some time in transit. The last class also
// has all longer timeouts.
constexpr auto kClassTimeoutsMs = [] {
  std::array<double, AdmissionQueue::kTimeoutClassCount> timeouts_ms = {1};
  for (size_t i = 1; i < timeouts_ms.size(); ++i) timeouts_ms[i] = 1.26 * timeouts_ms[i - 1];
  return timeouts_ms;
}();

// About 50 ms of a reference node's reads.
constexpr double kWindowBytes = 64e6;
constexpr size_t kMeanQueryCount = 64;
// A longer gap between two lists is a pause of the process or a stalled drive, not service time.
constexpr Duration kMaxProgressGap = milliseconds(2);

absl::Status CreateRefusal(std::string_view reason, Duration wait, Duration remaining_time) {
  return absl::ResourceExhaustedError(
      absl::StrFormat("overloaded: %s behind %d us of earlier work, with %d us until the deadline",
                      reason, wait / microseconds(1), remaining_time / microseconds(1)));
}

}  // namespace

bool AdmissionQueue::SpendCredit(double wait_share, Duration timeout) {
  const double service_seconds = ToSeconds(EstimateServiceTime(mean_query_bytes_));
  const double timeout_ms = ToMilliseconds(timeout);
  const size_t timeout_class =
      std::lower_bound(kClassTimeoutsMs.begin(), kClassTimeoutsMs.end() - 1, timeout_ms) -
      kClassTimeoutsMs.begin();
  const double max_wait_share =
      std::max(kMinWaitShare, kMinQueueLength * service_seconds / ToSeconds(timeout)) +
      (kMaxCreditSeconds - spent_credit_seconds_[timeout_class]) / kCreditSecondsPerTimeout;
  const bool may_wait = wait_share <= std::min(max_wait_share, kMaxWaitShare);
  for (size_t i = 0; i < kTimeoutClassCount; ++i) {
    double share = may_wait ? wait_share : 1;
    if (i > timeout_class) share = std::min(1.0, wait_share * timeout_ms / kClassTimeoutsMs[i]);
    const double cost = service_seconds * (share - kTargetWaitShare);
    spent_credit_seconds_[i] = std::clamp(spent_credit_seconds_[i] + cost, 0.0, kMaxCreditSeconds);
  }
  return may_wait;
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
    if (EstimateServiceTime(byte_count) > kMaxRunningWork) break;
    if (ticket->is_waiting_) return ticket;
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

// Includes the requests with a slightly later deadline. A hedge or a retry would otherwise overtake
// them, although they were admitted without the time for that.
Duration AdmissionTicket::EstimateWait() const {
  AdmissionQueue::Position last_position = position_;
  get<TimePoint>(last_position) += kMaxRunningWork;
  size_t byte_count = 0;
  for (const auto& [position, ticket] : queue_.tickets_) {
    if (position > last_position) break;
    if (ticket != this) byte_count += ticket->byte_count_;
  }
  return queue_.EstimateServiceTime(byte_count);
}

bool AdmissionTicket::MayStartBehind(Duration work) const {
  const bool is_shared = !IsInteractive() && queue_.loop_.GetTime() < queue_.shared_until_;
  return work <= (is_shared ? kMaxSharedBatchWork : kMaxRunningWork);
}

Task<absl::Status> AdmissionTicket::AdmitQuery() {
  is_unplanned_query_ = true;
  return AdmitScan(0);
}

Task<absl::Status> AdmissionTicket::AdmitScan(size_t byte_count) {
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
  if (is_unplanned_query_ && IsInteractive() &&
      !queue_.SpendCredit(ToSeconds(wait) / ToSeconds(timeout), timeout)) {
    co_return CreateRefusal("a query", wait, timeout);
  }
  CO_RETURN_IF_ERROR(CheckDeadline(byte_count));

  SetBytes(is_unplanned_query_ ? static_cast<size_t>(queue_.mean_query_bytes_) : byte_count);
  if (MayStartBehind(wait)) co_return absl::OkStatus();
  const Duration max_wait =
      FromSeconds(ToSeconds(timeout) * (IsInteractive() ? kMaxInteractiveShare : kMaxBatchShare));
  SetWaiting(true);
  if (co_await started_.WaitUntil(queue_.loop_.GetTime() + max_wait)) co_return absl::OkStatus();
  co_return absl::ResourceExhaustedError(absl::StrFormat(
      "overloaded: the request did not start within %d ms", max_wait / milliseconds(1)));
}

absl::Status AdmissionTicket::CheckDeadline(size_t byte_count) const {
  const Duration wait = EstimateWait();
  const Duration service_time = queue_.EstimateServiceTime(byte_count);
  const Duration remaining_time = GetRemainingTime();
  const double max_share = IsInteractive() ? kMaxInteractiveShare : kMaxBatchShare;
  if (wait <= kMaxIdleWork || wait + service_time <= max_share * remaining_time) {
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
  if (std::exchange(is_waiting_, is_waiting)) --queue_.waiting_count_;
  if (is_waiting) ++queue_.waiting_count_;
}

void AdmissionTicket::SetBytes(size_t byte_count) {
  if (IsInteractive()) queue_.interactive_bytes_ += byte_count - byte_count_;
  byte_count_ = byte_count;
}

}  // namespace flashvec
