#include "serve/node_stats.h"

#include <unistd.h>

#include <fstream>

#include "util/clock.h"

namespace flashvec {

void AddProcessStats(v1::NodeStats& stats) {
  stats.set_cpu_seconds(GetProcessCpuSeconds());
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  stats.set_resident_bytes(resident_pages * sysconf(_SC_PAGESIZE));
}

void AddDriveStats(const DriveArray& drives, std::span<const uint32_t> failed_drives,
                   v1::NodeStats& stats) {
  auto& event_counts = *stats.mutable_event_counts();
  for (const DriveStatistics& source : drives.GetStatistics()) {
    v1::DriveStats& drive = *stats.add_drives();
    drive.set_read_count(source.read_count);
    drive.set_bytes_read(source.bytes_read);
    drive.set_bytes_written(source.bytes_written);
    drive.set_busy_seconds(ToSeconds(source.busy_time));
    event_counts["coalesced_reads"] += source.coalesced_read_count;
    event_counts["dropped_reads"] += source.dropped_read_count;
    event_counts["drive_errors"] += source.error_count;
  }
  for (const uint32_t index : failed_drives) {
    stats.mutable_drives(static_cast<int>(index))->set_failed(true);
  }
}

}  // namespace flashvec
