// Decides which drives are out of service, by comparing each drive with the others. Striping gives
// all drives the same work, so one that behaves differently is at fault.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/drives/drive_array.h"
#include "util/clock.h"

namespace flashvec {

// Not thread-safe.
class DriveMonitor {
 public:
  // After this long, a failed drive receives new data again; a persistent fault is detected again.
  static constexpr std::chrono::minutes kExclusionTime{30};

  // Takes the statistics of all drives, at any interval. Returns whether the failed drives changed.
  bool AddSample(std::span<const DriveStatistics> statistics, TimePoint now);

  // True while a drive in service has an overdue transfer. Loading waits for one drive at a time,
  // so only Drive::StartProbe on the others can show whether they stall too.
  bool NeedsProbes() const { return needs_probes_; }

  // Ascending. At most a third of the drives: if more misbehave, the cause is not in the drives.
  std::vector<uint32_t> GetFailedDrives() const;

 private:
  struct DriveHealth {
    // At the start of the current window of each detector.
    uint64_t initial_error_count = 0;
    DriveStatistics statistics;
    uint64_t window_error_count = 0;
    // Weighted, and consecutive among the windows in which the drive had a request.
    double slow_window_count = 0;
    // Consecutive samples with an overdue transfer, in which the other drives responded.
    uint64_t overdue_sample_count = 0;
    std::optional<TimePoint> failure_time;
  };

  std::vector<uint32_t> FindDrivesAtLimit(uint64_t DriveHealth::* count, uint64_t limit) const;
  std::vector<uint32_t> FindSlowDrives(std::span<const DriveStatistics> statistics, TimePoint now);

  std::vector<DriveHealth> drives_;
  bool needs_probes_ = false;
  TimePoint error_window_start_;
  TimePoint latency_window_start_;
};

}  // namespace flashvec
