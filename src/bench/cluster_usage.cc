#include "bench/cluster_usage.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "flashvec/v1/node_service.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr auto kStatsTimeout = std::chrono::seconds(3);

// A restart resets the counters. The uptime alone misses a restart of a young process.
bool IsSameProcess(const v1::NodeStats& before, const v1::NodeStats& after) {
  return after.uptime_seconds() > before.uptime_seconds() &&
         after.cpu_seconds() >= before.cpu_seconds() &&
         after.answered_count() >= before.answered_count() &&
         std::ranges::equal(before.drives(), after.drives(), [](const auto& old, const auto& now) {
           return now.read_count() >= old.read_count() && now.bytes_read() >= old.bytes_read();
         });
}

NodeUsage ComputeNodeUsage(const v1::NodeStats& before, const v1::NodeStats& after) {
  const double elapsed_seconds = after.uptime_seconds() - before.uptime_seconds();
  NodeUsage usage{.node_id = after.node_id(),
                  .cpu_seconds = after.cpu_seconds() - before.cpu_seconds(),
                  .resident_bytes = after.resident_bytes()};
  usage.cpu_cores = usage.cpu_seconds / elapsed_seconds;
  for (int drive = 0; drive < after.drives_size(); ++drive) {
    usage.bytes_read += after.drives(drive).bytes_read() - before.drives(drive).bytes_read();
    usage.read_count += after.drives(drive).read_count() - before.drives(drive).read_count();
    usage.drive_utilizations.push_back(
        (after.drives(drive).busy_seconds() - before.drives(drive).busy_seconds()) /
        elapsed_seconds);
  }
  return usage;
}

void AddEventCounts(const v1::NodeStats& before, const v1::NodeStats& after, ClusterUsage& usage) {
  for (const auto& [name, count] : after.event_counts()) {
    const auto earlier = before.event_counts().find(name);
    usage.event_counts[name] +=
        count - (earlier == before.event_counts().end() ? 0 : earlier->second);
  }
}

}  // namespace

absl::StatusOr<NodeStatsCollector> NodeStatsCollector::Create(
    const std::vector<std::string>& grpc_addresses, const Security& security) {
  NodeStatsCollector collector;
  for (const std::string& address : grpc_addresses) {
    ASSIGN_OR_RETURN(collector.channels_.emplace_back(),
                     CreateGrpcChannel(address, security, Role::kQuery));
  }
  return collector;
}

ClusterStats NodeStatsCollector::Collect() const {
  ClusterStats cluster_stats;
  std::mutex mutex;
  RunInParallel(channels_.size(), channels_.size(), [&](size_t index) {
    grpc::ClientContext context;
    SetCallTimeout(context, kStatsTimeout);
    v1::NodeStats stats;
    if (!v1::NodeService::NewStub(channels_[index])->GetNodeStats(&context, {}, &stats).ok()) {
      return;
    }
    const std::lock_guard lock(mutex);
    cluster_stats[stats.node_id()] = stats;
  });
  return cluster_stats;
}

ClusterUsage ComputeUsage(const ClusterStats& before, const ClusterStats& after) {
  ClusterUsage usage;
  for (const auto& [node_id, stats] : before) {
    if (!after.contains(node_id)) usage.unmeasured_nodes.push_back(node_id);
  }
  size_t drive_count = 0;
  for (const auto& [node_id, stats] : after) {
    const auto earlier = before.find(node_id);
    if (earlier == before.end() || !IsSameProcess(earlier->second, stats)) {
      usage.unmeasured_nodes.push_back(node_id);
      continue;
    }
    const NodeUsage& node = usage.nodes.emplace_back(ComputeNodeUsage(earlier->second, stats));
    usage.cpu_seconds += node.cpu_seconds;
    usage.bytes_read += node.bytes_read;
    usage.read_count += node.read_count;
    for (const double utilization : node.drive_utilizations) {
      usage.drive_utilization_mean += utilization;
      usage.drive_utilization_max = std::max(usage.drive_utilization_max, utilization);
      ++drive_count;
    }
    AddEventCounts(earlier->second, stats, usage);
  }
  if (drive_count > 0) usage.drive_utilization_mean /= drive_count;
  return usage;
}

}  // namespace flashvec
