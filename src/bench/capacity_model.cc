#include "bench/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <optional>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr uint32_t kMaxServerCount = 1'000'000;
// The design limit of the centroids in RAM: 8 bytes per vector, replica and version at 128-d.
constexpr double kRamBytesPerComponent = 8.0 / 128;
// A list enters RAM from the drive and leaves it for the CPU.
constexpr double kRamTransfersPerByteRead = 2;
constexpr double kRoutingBytesPerQuery = 1e6;
// Over a narrower range, noise dominates the slope.
constexpr double kMinFitRange = 1.5;

// Returns b of the least-squares fit of y = a * x^b, if the values of x vary enough.
std::optional<double> FitExponent(std::span<const std::pair<double, double>> points) {
  if (points.empty()) return std::nullopt;
  const auto [smallest, largest] = std::ranges::minmax(points);
  if (largest.first < kMinFitRange * smallest.first) return std::nullopt;
  SampleMoments log_x;
  for (const auto& [x, y] : points) log_x.AddValue(std::log(x));
  double covariance = 0;
  for (const auto& [x, y] : points) covariance += (std::log(x) - log_x.GetMean()) * std::log(y);
  return covariance / (points.size() - 1) / log_x.GetVariance();
}

// Sets the costs per query of `estimate`.
void ExtrapolateCosts(const CapacityModel& model, FleetEstimate& estimate) {
  const auto& [reference, growth, hardware, requirements] = model;
  const double size_ratio = requirements.vector_count / reference.vector_count;
  const double read_growth = std::pow(size_ratio, growth.size_exponent) *
                             std::pow(requirements.mean_k / reference.mean_k, growth.k_exponent);
  const double byte_growth = read_growth * requirements.dimension / reference.dimension;
  estimate.reads_per_query = reference.reads_per_query * read_growth;
  estimate.bytes_per_query = reference.bytes_per_query * byte_growth;

  const double shard_count =
      estimate.server_count <= requirements.replica_count ? 1 : estimate.server_count;
  const double fan_out_growth =
      std::pow(shard_count / reference.shard_count, growth.fan_out_exponent) *
      std::pow(size_ratio, growth.fan_out_size_exponent);
  // At most, each read is on its own node, and the coordinator is on another.
  const double max_node_count = std::min(shard_count, estimate.reads_per_query + 1);
  estimate.nodes_per_query =
      std::clamp(reference.nodes_per_query * fan_out_growth, 1.0, max_node_count);
  const double local_cpu_ms =
      std::max(0.0, reference.cpu_ms_per_query -
                        growth.cpu_ms_per_remote_node * (reference.nodes_per_query - 1));
  estimate.cpu_ms_per_query =
      local_cpu_ms * byte_growth + growth.cpu_ms_per_remote_node * (estimate.nodes_per_query - 1);
}

std::vector<ResourceDemand> ComputeDemands(const CapacityModel& model, const FleetEstimate& costs) {
  const auto& [reference, growth, hardware, requirements] = model;
  const double rate = requirements.rate_qps / requirements.max_utilization;
  const double ram_traffic =
      kRoutingBytesPerQuery + kRamTransfersPerByteRead * costs.bytes_per_query;
  const double component_count = requirements.vector_count * requirements.dimension *
                                 requirements.replica_count * requirements.version_count;
  const double flash_bytes =
      component_count * reference.list_bytes / (reference.vector_count * reference.dimension);
  const double drive_count = hardware.drive_count;
  std::vector<ResourceDemand> demands = {
      {"cpu", rate * costs.cpu_ms_per_query / 1e3 / hardware.core_count, true},
      {"drive_bandwidth",
       rate * costs.bytes_per_query / (drive_count * hardware.drive_bytes_per_second), true},
      {"drive_reads",
       rate * costs.reads_per_query / (drive_count * hardware.drive_reads_per_second), true},
      {"ram_bandwidth", rate * ram_traffic / hardware.ram_bytes_per_second, true},
      {"drive_capacity", flash_bytes / (drive_count * hardware.drive_bytes), false},
      {"ram_capacity", component_count * kRamBytesPerComponent / hardware.ram_bytes, false}};
  std::ranges::stable_sort(demands, std::greater(), &ResourceDemand::server_count);
  return demands;
}

}  // namespace

GrowthModel FitGrowthModel(std::span<const CostMeasurement> measurements, GrowthModel defaults) {
  const double max_shard_count =
      std::ranges::max(measurements, {}, &CostMeasurement::shard_count).shard_count;
  std::vector<std::pair<double, double>> reads_by_size;
  std::vector<std::pair<double, double>> nodes_by_size;
  for (const CostMeasurement& run : measurements) {
    reads_by_size.emplace_back(run.vector_count,
                               run.reads_per_query / std::pow(run.mean_k, defaults.k_exponent));
    if (run.shard_count > 1 && run.shard_count == max_shard_count) {
      nodes_by_size.emplace_back(run.vector_count, run.nodes_per_query);
    }
  }
  GrowthModel model = defaults;
  model.size_exponent = FitExponent(reads_by_size).value_or(defaults.size_exponent);
  model.fan_out_size_exponent = FitExponent(nodes_by_size).value_or(defaults.fan_out_size_exponent);

  std::vector<std::pair<double, double>> nodes_by_shard_count;
  for (const CostMeasurement& run : measurements) {
    if (run.shard_count == 1) continue;
    nodes_by_shard_count.emplace_back(
        run.shard_count,
        run.nodes_per_query / std::pow(run.vector_count, model.fan_out_size_exponent));
  }
  // In a fleet of a few nodes, one replica serves several shards, which exaggerates the growth.
  model.fan_out_exponent =
      std::min(1.0, FitExponent(nodes_by_shard_count).value_or(defaults.fan_out_exponent));
  return model;
}

FleetEstimate CapacityModel::EstimateFleet(uint32_t server_count) const {
  CHECK_GT(server_count, requirements.spare_server_count);
  FleetEstimate estimate{.server_count = server_count};
  ExtrapolateCosts(*this, estimate);
  estimate.demands = ComputeDemands(*this, estimate);

  const double live_count = server_count - requirements.spare_server_count;
  const auto& demands = estimate.demands;
  const auto throughput = std::ranges::find(demands, true, &ResourceDemand::is_throughput);
  const auto capacity = std::ranges::find(demands, false, &ResourceDemand::is_throughput);
  if (capacity->server_count <= live_count) {
    estimate.goodput_qps = requirements.rate_qps * live_count / throughput->server_count;
  }
  return estimate;
}

absl::StatusOr<FleetEstimate> CapacityModel::FindSmallestFleet() const {
  // The cost of a query grows with the fleet, so each estimate is a lower bound of the next.
  double server_count = std::max(requirements.replica_count, requirements.spare_server_count + 1);
  while (server_count <= kMaxServerCount) {
    FleetEstimate estimate = EstimateFleet(static_cast<uint32_t>(server_count));
    const double required_count =
        std::ceil(estimate.demands.front().server_count) + requirements.spare_server_count;
    if (required_count <= server_count) return estimate;
    server_count = required_count;
  }
  return absl::OutOfRangeError(
      absl::StrCat("the requirements need more than ", kMaxServerCount, " servers"));
}

}  // namespace flashvec
