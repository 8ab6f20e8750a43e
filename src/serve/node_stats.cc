#include "serve/node_stats.h"

#include "util/clock.h"
#include "util/process_memory.h"

namespace flashvec {

void AddProcessStats(v1::NodeStats& stats) {
  stats.set_cpu_seconds(GetProcessCpuSeconds());
  stats.set_resident_bytes(GetResidentBytes());
}

void AddDriveStats(const DriveArray& drives, const NodeState* state, v1::NodeStats& stats) {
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
  if (state == nullptr) return;
  for (const uint32_t index : state->GetFailedDrives()) {
    stats.mutable_drives(static_cast<int>(index))->set_failed(true);
  }
  int index = 0;
  for (const DriveAllocation& allocation : state->GetDriveAllocations()) {
    v1::DriveStats& drive = *stats.mutable_drives(index++);
    drive.set_allocated_bytes(allocation.allocated_bytes);
    drive.set_allocated_extent_count(allocation.stripe_count);
  }
}

}  // namespace flashvec
