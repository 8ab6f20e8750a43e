// Decides when the work of one serving thread starts, and refuses what would finish too late. See
// journal/dispatcher.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include "dispatch/async/event_loop.h"
#include "dispatch/wait_credit.h"

namespace flashvec {

// Highest first.
enum class Priority : uint8_t { kInteractive, kBatch };

// For a request without a priority.
inline constexpr Duration kMaxInteractiveTimeout = std::chrono::milliseconds(250);

// The part of `timeout` within which a request must be expected to finish.
Duration GetUsableTime(Priority priority, Duration timeout);

// Both return RESOURCE_EXHAUSTED.
absl::Status CreateRefusal(std::string_view reason, Duration wait, Duration remaining_time);
absl::Status CreateStartTimeoutError(Duration max_wait);

class AdmissionTicket;

// The time of a thread that `byte_count` bytes of lists took.
struct ServiceTimeSample {
  size_t byte_count = 0;
  Duration duration{0};
};

// Requests run in the order of priority and deadline. Work is measured in the bytes of its lists,
// times the time per byte that the thread achieves while it has lists to read. That follows
// whichever resource binds, the drives or the core.
// Confined to one thread.
class AdmissionQueue {
 public:
  // A query is refused behind this many requests, and a scan behind four times as many.
  static constexpr size_t kMaxWaitingCount = 1024;
  // Limits the bytes in flight: a request starts once it is behind this little work.
  static constexpr Duration kMaxRunningWork = std::chrono::milliseconds(16);
  // About how long a request computes before it yields the thread.
  static constexpr Duration kSliceTime = std::chrono::microseconds(400);

  explicit AdmissionQueue(EventLoop& loop);

  // For work other than reading lists, before each slice of it. Lets the event loop run, and then
  // waits until little work is more urgent or the thread is idle. Returns DEADLINE_EXCEEDED once
  // `deadline` has passed.
  Task<absl::Status> YieldToUrgentWork(Priority priority, TimePoint deadline);

  // The time to finish all accepted interactive work.
  Duration GetLoad() const { return EstimateServiceTime(interactive_bytes_); }
  bool HasWork() const { return total_bytes_ > 0; }
  // The time to finish the accepted work that a new request would wait for.
  Duration EstimateWorkAhead(Priority priority, TimePoint deadline) const {
    return EstimateServiceTime(CountBytesAhead(priority, deadline));
  }
  bool HasWorkBehind(Priority priority, TimePoint deadline) const {
    return CountBytesAhead(priority, deadline) < total_bytes_;
  }

  Duration EstimateServiceTime(double byte_count) const {
    return FromSeconds(byte_count * window_seconds_ / window_bytes_);
  }
  Duration EstimateMeanQueryTime() const { return EstimateServiceTime(mean_query_bytes_); }

  // Beside interactive traffic, batch requests run about one at a time, which leaves the thread
  // idle while that one waits for the drives or for another node. The first method returns whether
  // a request waits for that reason alone. If so, the thread calls the second instead of sleeping.
  bool HasThrottledRequest() const { return FindThrottledTicket() != nullptr; }
  void StartThrottledRequest();

 private:
  friend class AdmissionTicket;
  // The priority, the deadline and the order of arrival.
  using Position = std::tuple<Priority, TimePoint, uint64_t>;

  size_t CountBytesAhead(Priority priority, TimePoint deadline) const;
  // Must follow every decrease of a ticket's bytes. The ticket may then wait for another node,
  // whose own tickets may wait for a request in this queue.
  void StartWaitingTickets();
  AdmissionTicket* FindThrottledTicket() const;

  EventLoop& loop_;
  // Both waiting and running ones.
  absl::btree_map<Position, AdmissionTicket*> tickets_;
  uint64_t ticket_count_ = 0;
  size_t waiting_count_ = 0;
  size_t waiting_slice_count_ = 0;
  size_t interactive_bytes_ = 0;
  size_t total_bytes_ = 0;
  TimePoint shared_until_;
  // For AdmitQuery and limited scans.
  WaitCredit credit_;

  // What a query reads on this thread, on average.
  double mean_query_bytes_ = 1e6;
  size_t query_count_ = 0;
  // A sliding window of the time per byte, which starts as 1 MB at 1 GB/s.
  double window_seconds_ = 1e-3;
  double window_bytes_ = 1e6;
  TimePoint last_progress_time_;
};

// One request's entry in an AdmissionQueue. Destruction removes the request's remaining work.
class AdmissionTicket {
 public:
  AdmissionTicket(AdmissionQueue& queue, Priority priority, TimePoint deadline);
  ~AdmissionTicket();

  // Both wait until the request may start, or return RESOURCE_EXHAUSTED or DEADLINE_EXCEEDED. A
  // query counts as an average one until StartReading. A scan is part of a query that another node
  // has admitted, so overload refuses new queries first, unless the scan `is_limited` like them.
  Task<absl::Status> AdmitQuery();
  Task<absl::Status> AdmitScan(size_t byte_count, bool is_limited = false);
  // AdmitQuery for a query that the NodeQueue has admitted, and that waited there for `queue_time`.
  // It is refused only if it cannot finish.
  Task<absl::Status> AdmitQueuedQuery(Duration queue_time);

  // Continues as a batch request, without remaining work.
  void LowerPriority();

  // The time to finish the earlier work of the thread.
  Duration EstimateWait() const;
  // Returns RESOURCE_EXHAUSTED if `byte_count` bytes cannot finish behind the earlier work.
  absl::Status CheckDeadline(size_t byte_count) const;

  // Replaces the request's remaining work. A ticket that skipped admission may also call it.
  void StartReading(size_t byte_count);
  // Adds to the remaining work.
  void ExtendReading(size_t byte_count);
  void CompleteBytes(size_t byte_count, TimePoint now);
  // Replaces the remaining work with that of `duration`, for work other than reading lists.
  void ReserveTime(Duration duration);
  // For a request that waits for another node, which is not this thread's load.
  void ReleaseBytes();

  // Returns and resets the sum over the calls of CompleteBytes. It omits the first call after each
  // StartReading, whose time includes the fixed latency of a batch of reads.
  ServiceTimeSample TakeServiceTimeSample() { return std::exchange(service_time_sample_, {}); }

 private:
  friend class AdmissionQueue;

  Duration GetRemainingTime() const { return get<TimePoint>(position_) - queue_.loop_.GetTime(); }
  bool IsInteractive() const { return get<Priority>(position_) == Priority::kInteractive; }
  bool MayStartBehind(Duration work) const;
  void SetWaiting(bool is_waiting);
  void SetBytes(size_t byte_count);

  AdmissionQueue& queue_;
  AdmissionQueue::Position position_;
  Signal started_;
  bool is_waiting_ = false;
  // That of YieldToUrgentWork.
  bool is_slice_ = false;
  // A query that has not yet chosen its lists.
  bool is_unplanned_query_ = false;
  // Set by AdmitQueuedQuery.
  std::optional<Duration> queue_time_;
  size_t byte_count_ = 0;
  TimePoint read_start_time_;
  bool has_completed_bytes_ = false;
  ServiceTimeSample service_time_sample_;
};

}  // namespace flashvec
