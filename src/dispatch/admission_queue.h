// Decides when the work of one serving thread starts, and refuses what would start too late. See
// journal/dispatcher.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/status/status.h>

#include "dispatch/async/event_loop.h"

namespace flashvec {

// Highest first.
enum class Priority : uint8_t { kInteractive, kBatch };

class AdmissionTicket;

// Work is measured in the bytes of its lists, times the time per byte that the thread achieves
// while it has lists to read. That follows whichever resource binds, the drives or the core.
//
// Requests start in the order of priority and deadline, while little enough work is running. One is
// refused on arrival if the work ahead of it exceeds a share of its timeout. That share is large,
// so that a burst is absorbed, and falls while more work arrives than the thread can do, so that
// overload keeps the queue short. Confined to one thread.
class AdmissionQueue {
 public:
  // Queries of each priority. Scans have their own limit, since a query may cause several.
  static constexpr size_t kMaxWaitingCount = 1024;
  static constexpr size_t kMaxWaitingScanCount = 4096;

  explicit AdmissionQueue(EventLoop& loop) : loop_(loop) {}

  // The time to finish all accepted interactive work.
  Duration GetLoad() const { return EstimateWait(Priority::kInteractive, TimePoint::max()); }

  Duration EstimateServiceTime(double byte_count) const {
    return FromSeconds(byte_count * window_seconds_ / window_bytes_);
  }

 private:
  friend class AdmissionTicket;
  // The deadline, and the order of arrival.
  using WaitKey = std::pair<TimePoint, uint64_t>;

  struct Level {
    absl::btree_map<WaitKey, AdmissionTicket*> waiting_tickets;
    size_t waiting_query_count = 0;
    size_t waiting_bytes = 0;
    size_t running_bytes = 0;
  };

  Level& GetLevel(Priority priority) { return levels_[static_cast<size_t>(priority)]; }
  Duration EstimateWait(Priority priority, TimePoint deadline) const;
  // Returns how far the offered interactive work exceeds the thread's capacity, from 0 to 1.
  double RecordArrival(size_t byte_count, TimePoint now);
  void RecordProgress(size_t byte_count, TimePoint read_start_time, TimePoint now);
  void StartWaitingTickets();

  EventLoop& loop_;
  std::array<Level, 2> levels_;
  uint64_t ticket_count_ = 0;

  // What a query reads on this thread, on average.
  double mean_query_bytes_ = 1e6;
  size_t query_count_ = 0;
  // The offered interactive work per unit of time, as of `last_arrival_time_`.
  double offered_utilization_ = 0;
  TimePoint last_arrival_time_;
  // A sliding window of the time per byte, which starts as 1 MB at 1 GB/s.
  double window_seconds_ = 1e-3;
  double window_bytes_ = 1e6;
  TimePoint last_progress_time_;
};

// One request's entry in an AdmissionQueue. Destruction removes the request's remaining work.
class AdmissionTicket {
 public:
  AdmissionTicket(AdmissionQueue& queue, Priority priority)
      : queue_(queue), priority_(priority), started_(queue.loop_) {}
  ~AdmissionTicket();

  // Both wait until the request may start, or return RESOURCE_EXHAUSTED or DEADLINE_EXCEEDED. A
  // query counts as an average one until StartReading. A scan is part of a query that another node
  // has admitted, so overload refuses new queries first.
  Task<absl::Status> AdmitQuery(TimePoint deadline);
  Task<absl::Status> AdmitScan(TimePoint deadline, size_t byte_count);

  // Returns RESOURCE_EXHAUSTED if an admitted request turns out to have so many bytes that it
  // cannot finish behind the running work. Another node may still have the time.
  absl::Status CheckDeadline(size_t byte_count) const;

  // Replaces the request's remaining work. A ticket that skipped admission may also call it.
  void StartReading(size_t byte_count);
  void CompleteBytes(size_t byte_count, TimePoint now);
  // For a request that waits for another node, which is not this thread's load.
  void ReleaseBytes() { SetRunningBytes(0); }

 private:
  friend class AdmissionQueue;

  Task<absl::Status> Admit(TimePoint deadline, size_t byte_count);
  void StopWaiting();
  void SetRunningBytes(size_t byte_count);

  AdmissionQueue& queue_;
  const Priority priority_;
  Signal started_;
  AdmissionQueue::WaitKey wait_key_;
  bool is_waiting_ = false;
  // A query that has not yet chosen its lists.
  bool is_unplanned_query_ = false;
  size_t byte_count_ = 0;
  TimePoint read_start_time_;
};

}  // namespace flashvec
