// The load signal behind admission control and replica choice; see journal/admission-control.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include <absl/status/status.h>

#include "util/clock.h"

namespace flashvec {

// Lists are read in the order of their deadlines, so those of a bulk request, whose deadline is far
// away, do not delay an interactive one.
enum class Priority : uint8_t { kInteractive, kBulk };

// Estimates how long a serving thread needs for the lists that it has accepted, as their bytes
// times the measured time per byte. That time is measured over the periods with unfinished lists,
// so under load it reflects whichever resource binds: the drives, the scan, or the thread's other
// work. Not thread-safe.
class Backlog {
 public:
  // Records the arrival of a query or shard request, admitted or not, and returns its priority.
  Priority RecordRequest(Duration remaining_time, TimePoint now);

  void AddBytes(size_t byte_count, Priority priority, TimePoint now);
  void CompleteBytes(size_t byte_count, Priority priority, TimePoint now);
  // Removes bytes that will not be scanned after all.
  void DiscardBytes(size_t byte_count, Priority priority, TimePoint now);

  Duration EstimateServiceTime(size_t byte_count) const;

  // The time to finish the accepted lists that precede a new request of `priority`. It is doubled
  // once they have not drained for a while, so that a burst may use the whole timeout, but lasting
  // overload keeps the queue at half of that, where the admitted queries finish with a margin.
  Duration GetLoad(Priority priority, TimePoint now) const;

  // The load by which replicas are compared: that of the highest priority among recent requests.
  Duration GetReportedLoad(TimePoint now) const;

 private:
  struct Queue {
    size_t pending_bytes = 0;
    TimePoint last_drained_time;
  };

  // The queues that hold the lists of a request of `priority`: its own, and the lower priorities'.
  std::span<Queue> GetQueues(Priority priority);
  bool HasPendingBytes() const { return queues_.back().pending_bytes > 0; }
  void AdvanceTo(TimePoint now);

  // Indexed by Priority.
  std::array<Queue, 2> queues_;
  TimePoint last_event_time_;
  TimePoint last_interactive_time_;
  // The time with pending lists since the last one completed.
  Duration time_since_completion_{0};
  // A sliding window, which starts as 1 MB at 1 GB/s.
  double window_seconds_ = 1e-3;
  double window_bytes_ = 1e6;
};

// Returns RESOURCE_EXHAUSTED if work that takes `service_time` behind `load` cannot finish within
// `remaining_time`. A nearly idle node accepts everything, so an estimate that is too high cannot
// lock it out.
absl::Status CheckAdmission(Duration load, Duration service_time, Duration remaining_time);

}  // namespace flashvec
