#include "bench/cluster_usage.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

// A node with one idle drive and one that is half busy, whose counters grow with its uptime.
v1::NodeStats MakeStats(uint64_t uptime_seconds) {
  v1::NodeStats stats;
  stats.set_uptime_seconds(uptime_seconds);
  stats.set_cpu_seconds(0.25 * uptime_seconds);
  (*stats.mutable_event_counts())["hedges"] = 3 * uptime_seconds;
  stats.add_drives();
  v1::DriveStats& drive = *stats.add_drives();
  drive.set_read_count(uptime_seconds);
  drive.set_bytes_read(4096 * uptime_seconds);
  drive.set_busy_seconds(0.5 * uptime_seconds);
  return stats;
}

TEST(ClusterUsageTest, SumsTheNodesThatRanThroughout) {
  const ClusterUsage usage = ComputeUsage(
      {{"steady", MakeStats(10)}, {"restarted", MakeStats(10)}, {"stopped", MakeStats(10)}},
      {{"steady", MakeStats(18)}, {"restarted", MakeStats(2)}, {"started", MakeStats(2)}});
  EXPECT_THAT(usage.unmeasured_nodes,
              testing::UnorderedElementsAre("restarted", "stopped", "started"));
  ASSERT_EQ(usage.nodes.size(), 1);
  EXPECT_DOUBLE_EQ(usage.nodes[0].cpu_cores, 0.25);
  EXPECT_DOUBLE_EQ(usage.cpu_seconds, 2);
  EXPECT_EQ(usage.read_count, 8);
  EXPECT_EQ(usage.bytes_read, 8 * 4096);
  EXPECT_EQ(usage.event_counts.at("hedges"), 24);
  EXPECT_DOUBLE_EQ(usage.drive_utilization_mean, 0.25);
  EXPECT_DOUBLE_EQ(usage.drive_utilization_max, 0.5);
}

}  // namespace
}  // namespace flashvec
