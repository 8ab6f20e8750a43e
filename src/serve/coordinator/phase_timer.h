#pragma once

#include <array>

#include "flashvec/v1/search.pb.h"
#include "util/clock.h"

namespace flashvec {

// Divides the time since `start_time` among the phases of one query, without gaps. Confined to the
// thread that runs the query.
class PhaseTimer {
 public:
  explicit PhaseTimer(TimePoint start_time) : last_time_(start_time) {}

  // Adds the time since the previous phase ended to `phase`.
  void EndPhase(v1::SearchPhase phase);

  // These enclose the reads and scans on this thread, and divide their time among SCAN, THREAD_BUSY
  // and DRIVE_WAIT.
  void StartLocalScans();
  void AddScanTime(Duration scan_time) { scan_time_ += scan_time; }
  void EndLocalScans();

  void WritePhaseTimes(v1::SearchCost& cost) const;

 private:
  Duration TakeElapsedTime();

  std::array<Duration, v1::SearchPhase_ARRAYSIZE> phase_times_{};
  TimePoint last_time_;
  Duration start_cpu_time_{0};
  Duration scan_time_{0};
};

}  // namespace flashvec
