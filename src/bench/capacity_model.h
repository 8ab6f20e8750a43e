// Extrapolates measured costs per query to another index size, k and fleet; see docs/capacity.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

namespace flashvec {

// One `bench` run. Every value is positive.
struct CostMeasurement {
  double vector_count = 0;
  double dimension = 0;
  double mean_k = 0;
  double node_count = 0;
  // Of all replicas of all shards.
  double replicated_list_bytes = 0;
  double lists_per_query = 0;
  double reads_per_query = 0;
  double bytes_per_query = 0;
  double cpu_ms_per_query = 0;
  double nodes_per_query = 0;
};

inline constexpr double kMaxFanOutExponent = 2;

// How costs change away from a measurement; journal/capacity-model.md derives the defaults.
struct GrowthModel {
  // Lists and reads are proportional to vector_count^size_exponent * k^k_exponent.
  double size_exponent = 0.3;
  double k_exponent = 0.55;
  // The values of size_exponent that the measurements leave possible.
  double min_size_exponent = 0.1;
  double max_size_exponent = 0.4;
  // The nodes of a query other than its home are proportional to
  // node_count^fan_out_exponent * vector_count^fan_out_size_exponent.
  double fan_out_exponent = 1.4;
  double fan_out_size_exponent = -0.65;
  // CPU time is the sum of these two and a term that is proportional to bytes.
  double fixed_cpu_ms = 0;
  double cpu_ms_per_remote_node = 0.5;
};

// Replaces the values of `defaults` that `measurements` determine. If vector counts differ,
// size_exponent is the growth between the largest two, and its range covers the growth between all
// adjacent ones. Least-squares fits give fan_out_size_exponent if vector counts differ at the
// largest node count, fan_out_exponent if node counts differ, and fixed_cpu_ms if bytes per query
// do. Runs without remote nodes say nothing about fan-out. `measurements` must not be empty.
GrowthModel FitGrowthModel(std::span<const CostMeasurement> measurements, GrowthModel defaults);

struct ServerHardware {
  double core_count = 96;
  double ram_bytes = 1e12;
  double ram_bytes_per_second = 320e9;
  double drive_count = 12;
  double drive_bytes = 1.92e12;
  double drive_bytes_per_second = 12e9;
  double drive_reads_per_second = 2.5e6;
};

struct FleetRequirements {
  double vector_count = 0;
  double dimension = 0;
  double mean_k = 0;
  double rate_qps = 0;
  // The share of a throughput limit that can be used within the latency targets. The default is
  // below the share at which they held on 40 VMs (journal/capacity-model.md).
  double max_utilization = 0.45;
  // The served version, its rollback version and the one being loaded.
  uint32_t version_count = 3;
  // Servers that may be down.
  uint32_t spare_server_count = 1;
};

struct ResourceDemand {
  std::string_view name;
  // The servers that this resource alone requires, without spares.
  double server_count = 0;
  // False for a resource whose demand does not depend on the rate.
  bool is_throughput = false;
};

struct FleetEstimate {
  // Includes the spares.
  uint32_t server_count = 0;
  // Independent clusters of equal size, each with the whole index and its own spares.
  uint32_t cluster_count = 1;
  double reads_per_query = 0;
  double bytes_per_query = 0;
  double cpu_ms_per_query = 0;
  double nodes_per_query = 0;
  // Descending, so the first is the binding resource.
  std::vector<ResourceDemand> demands;
  // The highest rates with the spares down, at `max_utilization` and at full utilization. Both are
  // 0 if the index does not fit.
  double goodput_qps = 0;
  double saturation_qps = 0;
};

struct CapacityModel {
  CostMeasurement reference;
  GrowthModel growth;
  ServerHardware hardware;
  FleetRequirements requirements;

  // For one cluster. `server_count` must exceed the spare count.
  FleetEstimate EstimateFleet(uint32_t server_count) const;

  // Returns the smallest fleet that sustains the rate, or OUT_OF_RANGE beyond a million servers.
  // It has several clusters only if the fan-out in one would at least double the servers.
  absl::StatusOr<FleetEstimate> FindSmallestFleet() const;
};

}  // namespace flashvec
