#include "serve/state/drive_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace flashvec {
namespace {

// One bad sector is repaired in place; this many errors within the window mark the drive as failed.
constexpr uint64_t kMaxErrorCount = 8;
constexpr std::chrono::minutes kErrorWindow(1);

// A latency window lasts until it has both this duration and this many reads on the median drive.
constexpr std::chrono::milliseconds kMinLatencyWindow(500);
constexpr double kMinReadCount = 32;
constexpr int kMaxSlowWindowCount = 4;
constexpr double kSlowLatencyRatio = 8;
constexpr double kMinSlowLatencySeconds = 0.005;
// A drive with more reads than this multiple of the median is queueing hot lists, not failing.
constexpr double kHotReadRatio = 1.5;

struct Activity {
  double read_count = 0;
  double dropped_read_count = 0;
  double mean_latency_seconds = 0;
  double busy_seconds = 0;
};

Activity ComputeActivity(const DriveStatistics& start, const DriveStatistics& end) {
  const double read_count = end.read_count - start.read_count;
  return {read_count, static_cast<double>(end.dropped_read_count - start.dropped_read_count),
          ToSeconds(end.total_read_latency - start.total_read_latency) / std::max(read_count, 1.0),
          ToSeconds(end.busy_time - start.busy_time)};
}

double ComputeMedian(std::vector<Activity> activities, double Activity::* field) {
  const auto middle = activities.begin() + activities.size() / 2;
  std::ranges::nth_element(activities, middle, {}, field);
  return (*middle).*field;
}

}  // namespace

bool DriveMonitor::AddSample(std::span<const DriveStatistics> statistics, TimePoint now) {
  drives_.resize(statistics.size());
  const std::vector<uint32_t> old_failed_drives = GetFailedDrives();
  for (DriveHealth& drive : drives_) {
    if (drive.failure_time && now - *drive.failure_time >= kExclusionTime) {
      drive.failure_time.reset();
    }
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
  exclude_drives(FindDrivesWithErrors(statistics, now), "repeated I/O errors");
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

std::vector<uint32_t> DriveMonitor::FindDrivesWithErrors(
    std::span<const DriveStatistics> statistics, TimePoint now) {
  std::vector<uint32_t> suspects;
  size_t affected_count = 0;
  const bool is_window_over = now - error_window_start_ >= kErrorWindow;
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    const uint64_t error_count = statistics[drive].error_count - drives_[drive].error_count;
    if (error_count > 0) ++affected_count;
    if (error_count >= kMaxErrorCount) suspects.push_back(drive);
    if (is_window_over) drives_[drive].error_count = statistics[drive].error_count;
  }
  if (is_window_over) error_window_start_ = now;
  // A fault common to all drives takes some of them past the limit a little before the others.
  if (affected_count > drives_.size() / 3) return {};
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
  const double median_read_count = ComputeMedian(activities, &Activity::read_count);
  if (median_read_count < kMinReadCount) return {};
  const double max_latency_seconds =
      std::max(kSlowLatencyRatio * ComputeMedian(activities, &Activity::mean_latency_seconds),
               kMinSlowLatencySeconds);
  latency_window_start_ = now;

  std::vector<uint32_t> suspects;
  for (uint32_t drive = 0; drive < drives_.size(); ++drive) {
    const Activity& activity = activities[drive];
    const bool is_hot =
        activity.read_count + activity.dropped_read_count > kHotReadRatio * median_read_count;
    const bool is_stalled =
        activity.read_count == 0 && (activity.dropped_read_count > 0 || activity.busy_seconds > 0);
    const bool is_slow =
        !is_hot && (is_stalled || activity.mean_latency_seconds > max_latency_seconds);
    DriveHealth& health = drives_[drive];
    health.statistics = statistics[drive];
    health.slow_window_count = is_slow ? health.slow_window_count + 1 : 0;
    if (health.slow_window_count >= kMaxSlowWindowCount) suspects.push_back(drive);
  }
  return suspects;
}

}  // namespace flashvec
