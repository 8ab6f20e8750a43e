// The drive simulator: a model of one FIFO server that decides when real transfers may complete.
#pragma once

#include <atomic>
#include <cstddef>

#include "util/clock.h"

namespace flashvec {

// The limits of one drive. A rate of 0 is unlimited, so the default leaves a device at its own
// speed.
struct DriveProfile {
  double bytes_per_second = 0;
  double operations_per_second = 0;
  Duration base_latency{0};

  // Returns how long one transfer occupies the drive: the longer of the times that the two rates
  // allow. The base latency is not part of it, because it overlaps with other transfers.
  Duration GetServiceTime(size_t byte_count) const;
};

// 1/96 of a PCIe 5 drive.
inline constexpr DriveProfile kReferenceDriveProfile{125e6, 26'000, std::chrono::microseconds(80)};

// Thread-safe and lock-free. Idle time earns no credit, so there are no bursts above the rates.
class DriveLimiter {
 public:
  explicit DriveLimiter(const DriveProfile& profile) : profile_(profile) {}

  // Queues a read or write that arrives at `now` behind all earlier ones, and returns the time at
  // which it completes.
  TimePoint Reserve(TimePoint now, size_t byte_count);

  // Returns how long a transfer that arrives at `now` would wait for its turn.
  Duration GetBacklog(TimePoint now) const;

  // Simulates a degraded drive: adds `latency` to the completion time of later transfers.
  void SetExtraLatency(Duration latency) { extra_latency_ = latency; }

 private:
  const DriveProfile profile_;
  std::atomic<Duration> extra_latency_{};
  std::atomic<TimePoint> busy_until_{};
};

}  // namespace flashvec
