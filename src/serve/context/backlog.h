// The load signal behind admission control and replica choice; see journal/admission-control.md.
#pragma once

#include <cstddef>

#include <absl/status/status.h>

#include "util/clock.h"

namespace flashvec {

// Estimates how long a serving thread needs for the lists that it has accepted, as their bytes
// times the measured time per byte. That time is measured over the periods with unfinished lists,
// so under load it reflects whichever resource binds: the drives, the scan, or the thread's other
// work. Not thread-safe.
class Backlog {
 public:
  void AddBytes(size_t byte_count, TimePoint now);
  void CompleteBytes(size_t byte_count, TimePoint now);
  // Removes bytes that will not be scanned after all.
  void DiscardBytes(size_t byte_count, TimePoint now);

  Duration EstimateServiceTime(size_t byte_count) const;

  // The time to finish the accepted lists. It is doubled once the queue has not drained for a
  // while, so that a burst may use the whole timeout, but lasting overload keeps the queue at half
  // of that, where the admitted queries finish with a margin.
  Duration GetLoad(TimePoint now) const;

 private:
  void AdvanceTo(TimePoint now);

  size_t pending_bytes_ = 0;
  TimePoint last_event_time_;
  TimePoint last_drained_time_;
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
