#include "serve/state/drive_monitor.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace flashvec {
namespace {

// One bad sector is repaired in place; this many errors within the window mark the drive as failed.
constexpr uint64_t kMaxErrorCount = 8;
constexpr std::chrono::minutes kErrorWindow(1);

// After a pause of the process, a transfer is overdue until its thread runs again.
constexpr uint64_t kMaxOverdueSampleCount = 4;

// A latency window lasts until it has this duration and the median drive has completed a read. It
// cannot wait for many reads: while a StallDetector avoids the drives, they get a few per second.
constexpr std::chrono::milliseconds kMinLatencyWindow(500);
// A window with fewer reads on the median drive is sparse, and has half the weight.
constexpr double kDenseReadCount = 32;
constexpr double kSparseWindowWeight = 0.5;
constexpr double kMaxSlowWindowCount = 4;
constexpr double kSlowLatencyRatio = 8;
constexpr double kMinSlowLatencySeconds = 0.005;
// A drive with more reads than this multiple of the median may be queueing hot lists.
constexpr double kHotReadRatio = 1.5;
// Below this utilization, queueing at most doubles a read's latency.
constexpr double kMaxUnqueuedUtilization = 0.5;

struct Activity {
  double read_count = 0;
  // Includes the reads that were dropped before they were issued.
  double requested_count = 0;
  double mean_latency_seconds = 0;
  double bytes_read = 0;
};

Activity ComputeActivity(const DriveStatistics& start, const DriveStatistics& end) {
  const double read_count = end.read_count - start.read_count;
  const double dropped_count = end.dropped_read_count - start.dropped_read_count;
  return {read_count, read_count + dropped_count,
          ToSeconds(end.total_read_latency - start.total_read_latency) / std::max(read_count, 1.0),
          static_cast<double>(end.bytes_read - start.bytes_read)};
}

// Returns the median counts of all drives, and the median latency of those that were read.
Activity ComputeMedianActivity(std::vector<Activity> activities) {
  const auto compute_median = [&](double Activity::* field) {
    const auto middle = activities.begin() + std::ssize(activities) / 2;
    std::ranges::nth_element(activities, middle, {}, field);
    return (*middle).*field;
  };
  const double read_count = compute_median(&Activity::read_count);
  if (read_count == 0) return {};
  const double requested_count = compute_median(&Activity::requested_count);
  const double bytes_read = compute_median(&Activity::bytes_read);
  std::erase_if(activities, [](const Activity& activity) { return activity.read_count == 0; });
  return {read_count, requested_count, compute_median(&Activity::mean_latency_seconds), bytes_read};
}

bool IsSlow(const Activity& activity, const Activity& median, double window_seconds) {
  double max_latency_ratio = kSlowLatencyRatio;
  // In a sparse window, the counts differ by chance.
  const double read_ratio =
      activity.requested_count / std::max(median.requested_count, kDenseReadCount);
  if (read_ratio > kHotReadRatio) {
    // A healthy drive is busy with a read for at most the median drive's latency. If even that
    // leaves it mostly idle, its queue is not the cause.
    const double work_ratio = std::max(activity.read_count / median.read_count,
                                       activity.bytes_read / std::max(median.bytes_read, 1.0));
    const double busy_seconds = work_ratio * median.read_count * median.mean_latency_seconds;
    if (busy_seconds > kMaxUnqueuedUtilization * window_seconds) return false;
    // Each query then has that many times the reads on it, and waits for them.
    max_latency_ratio = std::max(max_latency_ratio,
                                 std::max(read_ratio, work_ratio) / (1 - kMaxUnqueuedUtilization));
  }
  return activity.read_count == 0 ||
         activity.mean_latency_seconds >
             std::max(max_latency_ratio * median.mean_latency_seconds, kMinSlowLatencySeconds);
}

}  // namespace

bool DriveMonitor::AddSample(std::span<const DriveStatistics> statistics, TimePoint now) {
  drives_.resize(statistics.size());
  const std::vector<uint32_t> old_failed_drives = GetFailedDrives();
  const bool is_error_window_over = now - error_window_start_ >= kErrorWindow;
  if (is_error_window_over) error_window_start_ = now;
  const size_t stalled_count = std::ranges::count_if(statistics, [](const DriveStatistics& drive) {
    return drive.overdue_transfer_count > 0 || drive.is_probe_pending;
  });
  const bool is_common_stall = stalled_count > drives_.size() / 3;
  needs_probes_ = false;
  for (size_t i = 0; i < drives_.size(); ++i) {
    DriveHealth& drive = drives_[i];
    if (drive.failure_time <= now - kExclusionTime) drive.failure_time.reset();
    if (statistics[i].is_missing) drive.failure_time = now;
    drive.window_error_count = statistics[i].error_count - drive.initial_error_count;
    if (is_error_window_over) drive.initial_error_count = statistics[i].error_count;
    const bool is_overdue = statistics[i].overdue_transfer_count > 0;
    drive.overdue_sample_count =
        is_overdue && !is_common_stall ? drive.overdue_sample_count + 1 : 0;
    needs_probes_ |= is_overdue && !drive.failure_time;
  }
  const auto exclude_drives = [&](std::vector<uint32_t> suspects, std::string_view reason) {
    std::erase_if(suspects, [this](uint32_t drive) { return drives_[drive].failure_time; });
    if (GetFailedDrives().size() + suspects.size() > drives_.size() / 3) return;
    for (const uint32_t drive : suspects) {
      spdlog::error("taking drive {} out of service: {}", drive, reason);
      drives_[drive].failure_time = now;
      drives_[drive].slow_window_count = 0;
    }
  };
  exclude_drives(FindDrivesAtLimit(&DriveHealth::window_error_count, kMaxErrorCount),
                 "repeated I/O errors");
  exclude_drives(FindDrivesAtLimit(&DriveHealth::overdue_sample_count, kMaxOverdueSampleCount),
                 "a read or write does not complete");
  exclude_drives(FindSlowDrives(statistics, now), "it is much slower than the other drives");
  return GetFailedDrives() != old_failed_drives;
}

std::vector<uint32_t> DriveMonitor::GetFailedDrives() const {
  std::vector<uint32_t> failed_drives;
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    if (drives_[drive].failure_time) failed_drives.push_back(drive);
  }
  return failed_drives;
}

std::vector<uint32_t> DriveMonitor::FindDrivesAtLimit(uint64_t DriveHealth::* count,
                                                      uint64_t limit) const {
  std::vector<uint32_t> suspects;
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    if (drives_[drive].*count >= limit) suspects.push_back(drive);
  }
  // A fault common to all drives takes some of them past the limit a little before the others.
  if (drives_.size() - std::ranges::count(drives_, 0, count) > drives_.size() / 3) return {};
  return suspects;
}

std::vector<uint32_t> DriveMonitor::FindSlowDrives(std::span<const DriveStatistics> statistics,
                                                   TimePoint now) {
  if (now - latency_window_start_ < kMinLatencyWindow) return {};
  std::vector<Activity> activities;
  activities.reserve(drives_.size());
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    activities.push_back(ComputeActivity(drives_[drive].statistics, statistics[drive]));
  }
  const Activity median = ComputeMedianActivity(activities);
  if (median.read_count == 0) return {};
  const double window_weight = median.read_count < kDenseReadCount ? kSparseWindowWeight : 1;
  const double window_seconds = ToSeconds(now - std::exchange(latency_window_start_, now));

  std::vector<uint32_t> suspects;
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    DriveHealth& health = drives_[drive];
    health.statistics = statistics[drive];
    if (activities[drive].requested_count == 0) continue;
    health.slow_window_count = IsSlow(activities[drive], median, window_seconds)
                                   ? health.slow_window_count + window_weight
                                   : 0;
    if (health.slow_window_count >= kMaxSlowWindowCount) suspects.push_back(drive);
  }
  return suspects;
}

}  // namespace flashvec
