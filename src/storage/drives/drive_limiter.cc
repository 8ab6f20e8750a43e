#include "storage/drives/drive_limiter.h"

#include <algorithm>

namespace flashvec {

Duration DriveProfile::GetServiceTime(size_t byte_count) const {
  double seconds = 0;
  if (bytes_per_second > 0) seconds = static_cast<double>(byte_count) / bytes_per_second;
  if (operations_per_second > 0) seconds = std::max(seconds, 1 / operations_per_second);
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

TimePoint DriveLimiter::Reserve(TimePoint now, size_t byte_count) {
  const Duration service_time = profile_.GetServiceTime(byte_count);
  TimePoint end = now;
  if (service_time > Duration::zero()) {
    TimePoint previous_end = busy_until_.load();
    do {
      end = std::max(previous_end, now) + service_time;
    } while (!busy_until_.compare_exchange_weak(previous_end, end));
  }
  return end + profile_.base_latency + extra_latency_.load();
}

Duration DriveLimiter::GetBacklog(TimePoint now) const {
  return std::max(busy_until_.load(), now) - now;
}

}  // namespace flashvec
