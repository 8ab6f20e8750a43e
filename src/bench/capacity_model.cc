#include "bench/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>
#include <optional>
#include <tuple>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// In a fleet of this size, each server holds the whole index.
constexpr uint32_t kMinServerCount = 2;
constexpr uint32_t kMaxServerCount = 1'000'000;
// A node keeps the centroids of its lists in RAM.
constexpr double kRamBytesPerListByte = 0.02;
// A list enters RAM from the drive and leaves it for the CPU.
constexpr double kRamTransfersPerByteRead = 2;
constexpr double kRoutingBytesPerQuery = 1e6;
// Over a narrower range, noise dominates the slope.
constexpr double kMinFitRange = 1.5;
// The assumed relative error of the ratio of two measurements of lists per query.
constexpr double kListCountNoise = 0.03;

using Points = std::vector<std::pair<double, double>>;

struct Line {
  double intercept = 0;
  double slope = 0;
};

bool HasEnoughRange(const Points& points) {
  if (points.empty()) return false;
  const auto [smallest, largest] = std::ranges::minmax(points);
  return largest.first >= kMinFitRange * smallest.first;
}

// The least-squares fit. The values of x must differ.
Line FitLine(const Points& points) {
  SampleMoments x_moments;
  SampleMoments y_moments;
  for (const auto& [x, y] : points) {
    x_moments.AddValue(x);
    y_moments.AddValue(y);
  }
  double covariance = 0;
  for (const auto& [x, y] : points) covariance += (x - x_moments.GetMean()) * y;
  const double slope = covariance / (points.size() - 1) / x_moments.GetVariance();
  return {y_moments.GetMean() - slope * x_moments.GetMean(), slope};
}

// Returns b of the fit of y = a * x^b, if the values of x vary enough.
std::optional<double> FitExponent(Points points) {
  if (!HasEnoughRange(points)) return std::nullopt;
  for (auto& [x, y] : points) std::tie(x, y) = std::pair(std::log(x), std::log(y));
  return FitLine(points).slope;
}

double GetRemoteNodeCount(const CostMeasurement& run) { return run.nodes_per_query - 1; }

double GetLocalCpuMs(const CostMeasurement& run, const GrowthModel& growth) {
  return std::max(0.0,
                  run.cpu_ms_per_query - growth.cpu_ms_per_remote_node * GetRemoteNodeCount(run));
}

// The exponent tends to rise with size, so one fit over all sizes would understate it.
void FitSizeExponent(Points lists_by_size, GrowthModel& model) {
  std::ranges::sort(lists_by_size, std::greater());
  std::pair<double, double> larger = lists_by_size.front();
  std::vector<double> bounds;
  for (const auto& smaller : lists_by_size) {
    const std::optional<double> exponent = FitExponent({smaller, larger});
    if (!exponent) continue;
    if (bounds.empty()) model.size_exponent = std::max(0.0, *exponent);
    const double error = kListCountNoise / std::log(larger.first / smaller.first);
    bounds.insert(bounds.end(),
                  {std::max(0.0, *exponent - error), std::max(0.0, *exponent) + error});
    larger = smaller;
  }
  if (bounds.empty()) return;
  model.min_size_exponent = std::ranges::min(bounds);
  model.max_size_exponent = std::ranges::max(bounds);
}

void FitFanOut(std::span<const CostMeasurement> measurements, GrowthModel& model) {
  std::vector<CostMeasurement> runs;
  std::ranges::copy_if(measurements, std::back_inserter(runs),
                       [](const CostMeasurement& run) { return GetRemoteNodeCount(run) > 0; });
  if (runs.empty()) return;
  const double max_node_count = std::ranges::max(runs, {}, &CostMeasurement::node_count).node_count;
  Points by_size;
  for (const CostMeasurement& run : runs) {
    if (run.node_count == max_node_count) {
      by_size.emplace_back(run.vector_count, GetRemoteNodeCount(run));
    }
  }
  model.fan_out_size_exponent = FitExponent(by_size).value_or(model.fan_out_size_exponent);

  Points by_node_count;
  for (const CostMeasurement& run : runs) {
    by_node_count.emplace_back(
        run.node_count,
        GetRemoteNodeCount(run) / std::pow(run.vector_count, model.fan_out_size_exponent));
  }
  // In a fleet of a few nodes, one node holds most of the index, which exaggerates the growth.
  model.fan_out_exponent =
      std::min(kMaxFanOutExponent, FitExponent(by_node_count).value_or(model.fan_out_exponent));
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

  const double node_count = estimate.server_count <= kMinServerCount ? 1 : estimate.server_count;
  const double fan_out_growth =
      std::pow(node_count / reference.node_count, growth.fan_out_exponent) *
      std::pow(size_ratio, growth.fan_out_size_exponent);
  // At most, each read is on its own remote node.
  const double remote_node_count = std::min(
      {GetRemoteNodeCount(reference) * fan_out_growth, node_count - 1, estimate.reads_per_query});
  estimate.nodes_per_query = 1 + remote_node_count;

  const double local_cpu_ms = GetLocalCpuMs(reference, growth);
  const double fixed_cpu_ms = std::min(growth.fixed_cpu_ms, local_cpu_ms);
  estimate.cpu_ms_per_query = fixed_cpu_ms + (local_cpu_ms - fixed_cpu_ms) * byte_growth +
                              growth.cpu_ms_per_remote_node * remote_node_count;
}

std::vector<ResourceDemand> ComputeDemands(const CapacityModel& model, const FleetEstimate& costs) {
  const auto& [reference, growth, hardware, requirements] = model;
  const double rate = requirements.rate_qps / requirements.max_utilization;
  const double ram_traffic =
      kRoutingBytesPerQuery + kRamTransfersPerByteRead * costs.bytes_per_query;
  const double component_count =
      requirements.vector_count * requirements.dimension * requirements.version_count;
  const double flash_bytes = component_count * reference.replicated_list_bytes /
                             (reference.vector_count * reference.dimension);
  const double drive_count = hardware.drive_count;
  std::vector<ResourceDemand> demands = {
      {"cpu", rate * costs.cpu_ms_per_query / 1e3 / hardware.core_count, true},
      {"drive_bandwidth",
       rate * costs.bytes_per_query / (drive_count * hardware.drive_bytes_per_second), true},
      {"drive_reads",
       rate * costs.reads_per_query / (drive_count * hardware.drive_reads_per_second), true},
      {"ram_bandwidth", rate * ram_traffic / hardware.ram_bytes_per_second, true},
      {"drive_capacity", flash_bytes / (drive_count * hardware.drive_bytes), false},
      {"ram_capacity", flash_bytes * kRamBytesPerListByte / hardware.ram_bytes, false}};
  std::ranges::stable_sort(demands, std::greater(), &ResourceDemand::server_count);
  return demands;
}

absl::StatusOr<FleetEstimate> FindSmallestCluster(const CapacityModel& model) {
  const uint32_t spare_count = model.requirements.spare_server_count;
  // The cost of a query grows with the cluster, so each estimate is a lower bound of the next.
  double server_count = std::max(kMinServerCount, spare_count + 1);
  while (server_count <= kMaxServerCount) {
    FleetEstimate estimate = model.EstimateFleet(static_cast<uint32_t>(server_count));
    const double required_count = std::ceil(estimate.demands.front().server_count) + spare_count;
    if (required_count <= server_count) return estimate;
    server_count = required_count;
  }
  return absl::OutOfRangeError(
      absl::StrCat("the requirements need more than ", kMaxServerCount, " servers"));
}

// Sustains the rate with clusters of the measured size, or of the least size that holds the index.
std::optional<FleetEstimate> ReplicateCluster(const CapacityModel& model) {
  const uint32_t spare_count = model.requirements.spare_server_count;
  const std::vector<ResourceDemand> demands = ComputeDemands(model, {});
  const auto capacity = std::ranges::find(demands, false, &ResourceDemand::is_throughput);
  const double cluster_size =
      std::ceil(std::max(model.reference.node_count, capacity->server_count + spare_count));
  if (cluster_size <= spare_count || cluster_size > kMaxServerCount) return std::nullopt;
  FleetEstimate fleet = model.EstimateFleet(static_cast<uint32_t>(cluster_size));
  const double cluster_count = std::ceil(model.requirements.rate_qps / fleet.goodput_qps);
  if (cluster_count * cluster_size > kMaxServerCount) return std::nullopt;
  fleet.cluster_count = static_cast<uint32_t>(cluster_count);
  fleet.server_count *= fleet.cluster_count;
  fleet.goodput_qps *= cluster_count;
  fleet.saturation_qps *= cluster_count;
  return fleet;
}

}  // namespace

GrowthModel FitGrowthModel(std::span<const CostMeasurement> measurements, GrowthModel defaults) {
  Points lists_by_size;
  Points cpu_by_bytes;
  for (const CostMeasurement& run : measurements) {
    // Concurrent queries share reads of a small index, so reads would overstate the growth.
    lists_by_size.emplace_back(run.vector_count,
                               run.lists_per_query / std::pow(run.mean_k, defaults.k_exponent));
    cpu_by_bytes.emplace_back(run.bytes_per_query, GetLocalCpuMs(run, defaults));
  }
  GrowthModel model = defaults;
  FitSizeExponent(std::move(lists_by_size), model);
  if (HasEnoughRange(cpu_by_bytes)) {
    model.fixed_cpu_ms = std::max(0.0, FitLine(cpu_by_bytes).intercept);
  }
  FitFanOut(measurements, model);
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
    estimate.saturation_qps = estimate.goodput_qps / requirements.max_utilization;
  }
  return estimate;
}

absl::StatusOr<FleetEstimate> CapacityModel::FindSmallestFleet() const {
  absl::StatusOr<FleetEstimate> cluster = FindSmallestCluster(*this);
  std::optional<FleetEstimate> fleet = ReplicateCluster(*this);
  if (!fleet || (cluster.ok() && cluster->server_count < 2 * fleet->server_count)) return cluster;
  return *std::move(fleet);
}

}  // namespace flashvec
