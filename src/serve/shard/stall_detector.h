#pragma once

#include <chrono>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

// Decides whether one serving thread should leave its scans to other replicas because reads do not
// complete. It reacts within one query, and so covers the seconds that a DriveMonitor needs to
// exclude a drive, and faults of all drives, for which it excludes none. The first scans after each
// avoidance period test the drives again. See journal/failure-detection.md. Not thread-safe.
class StallDetector {
 public:
  // A healthy drive completes a transfer within kMaxDriveBacklog plus its own service time.
  static constexpr Duration kStallThreshold = std::chrono::milliseconds(5);
  // How often a running scan asks.
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(3);
  // The avoidance period doubles between these bounds while the stalls recur.
  static constexpr Duration kMinAvoidancePeriod = std::chrono::milliseconds(4);
  static constexpr Duration kMaxAvoidancePeriod = std::chrono::milliseconds(512);

  // `oldest_read_age` is how long the oldest incomplete transfer has been with its drive. Returns
  // whether the drives are to be avoided at `now`.
  bool CheckForStall(Duration oldest_read_age, TimePoint now);

 private:
  uint64_t recurrence_count_ = 0;
  TimePoint avoidance_end_time_;
};

}  // namespace flashvec
