#include "bench/capacity_model.h"

#include <array>
#include <cmath>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr CostMeasurement kMeasurement{.vector_count = 1e6,
                                       .dimension = 64,
                                       .mean_k = 2000,
                                       .node_count = 4,
                                       .replicated_list_bytes = 6e8,
                                       .lists_per_query = 120,
                                       .reads_per_query = 100,
                                       .bytes_per_query = 1e6,
                                       .cpu_ms_per_query = 1.1,
                                       .nodes_per_query = 2};

CapacityModel MakeModel() {
  return {.reference = kMeasurement,
          .growth = {.size_exponent = 0.25,
                     .k_exponent = 0.5,
                     .fan_out_exponent = 0.5,
                     .fan_out_size_exponent = -0.125,
                     .cpu_ms_per_remote_node = 0.1},
          .hardware = {.core_count = 1},
          .requirements = {.vector_count = 1e6,
                           .dimension = 64,
                           .mean_k = 2000,
                           .rate_qps = 10'000,
                           .max_utilization = 0.5}};
}

TEST(CapacityModelTest, ReproducesItsMeasurement) {
  const FleetEstimate estimate = MakeModel().EstimateFleet(4);
  EXPECT_DOUBLE_EQ(estimate.bytes_per_query, 1e6);
  EXPECT_DOUBLE_EQ(estimate.cpu_ms_per_query, 1.1);
  EXPECT_DOUBLE_EQ(estimate.goodput_qps, 3 * 0.5 / 1.1e-3);
}

TEST(CapacityModelTest, ExtrapolatesSizeKDimensionAndFanOut) {
  CapacityModel model = MakeModel();
  model.requirements.vector_count *= 16;
  model.requirements.mean_k *= 4;
  model.requirements.dimension *= 2;
  const FleetEstimate estimate = model.EstimateFleet(32);
  EXPECT_DOUBLE_EQ(estimate.reads_per_query, 400);
  EXPECT_DOUBLE_EQ(estimate.bytes_per_query, 8e6);
  EXPECT_NEAR(estimate.nodes_per_query, 1 + 2, 1e-9);
  EXPECT_NEAR(estimate.cpu_ms_per_query, 8 + 2 * 0.1, 1e-9);

  model.growth.fixed_cpu_ms = 0.25;
  EXPECT_NEAR(model.EstimateFleet(32).cpu_ms_per_query, 0.25 + 8 * 0.75 + 2 * 0.1, 1e-9);
}

TEST(CapacityModelTest, FindsTheSmallestFleetAndItsBindingResource) {
  CapacityModel model = MakeModel();
  ASSERT_OK_AND_ASSIGN(FleetEstimate fleet, model.FindSmallestFleet());
  EXPECT_EQ(fleet.demands.front().name, "cpu");
  EXPECT_GE(fleet.goodput_qps, 10'000);
  EXPECT_LT(model.EstimateFleet(fleet.server_count - 1).goodput_qps, 10'000);

  // 2 replicas of 3 versions of 300 MB, on 12 MB per server, and one spare.
  model.hardware.drive_bytes = 1.001e6;
  ASSERT_OK_AND_ASSIGN(fleet, model.FindSmallestFleet());
  EXPECT_EQ(fleet.demands.front().name, "drive_capacity");
  EXPECT_EQ(fleet.server_count, 151);
  EXPECT_EQ(model.EstimateFleet(150).goodput_qps, 0);

  model.requirements.rate_qps = 1e12;
  EXPECT_THAT(model.FindSmallestFleet(), IsError(absl::StatusCode::kOutOfRange, "more than"));
}

TEST(CapacityModelTest, FitsOnlyTheExponentsThatTheMeasurementsDetermine) {
  CostMeasurement larger = kMeasurement;
  larger.vector_count *= 100;
  larger.lists_per_query *= 10;
  GrowthModel growth = FitGrowthModel(std::array{kMeasurement, larger}, {.fan_out_exponent = 0.7});
  EXPECT_NEAR(growth.size_exponent, 0.5, 1e-9);
  EXPECT_NEAR(growth.fan_out_size_exponent, 0, 1e-9);
  EXPECT_EQ(growth.fan_out_exponent, 0.7);

  larger.node_count *= 16;
  larger.nodes_per_query = 1 + 2.0 / 10;
  growth = FitGrowthModel(std::array{kMeasurement, larger}, {.fan_out_size_exponent = -0.5});
  EXPECT_EQ(growth.fan_out_size_exponent, -0.5);
  EXPECT_NEAR(growth.fan_out_exponent, 0.25, 1e-9);
}

TEST(CapacityModelTest, TheExponentRangeCoversTheGrowthBetweenAdjacentSizes) {
  std::array runs = {kMeasurement, kMeasurement, kMeasurement, kMeasurement};
  runs[0].vector_count *= 100;
  runs[0].lists_per_query *= std::pow(10, 0.1 + 0.2);
  runs[2].vector_count *= 10;
  runs[2].lists_per_query *= std::pow(10, 0.1);
  GrowthModel growth = FitGrowthModel(runs, {});
  EXPECT_NEAR(growth.size_exponent, 0.2, 1e-9);
  EXPECT_NEAR(growth.min_size_exponent, 0.087, 0.001);
  EXPECT_NEAR(growth.max_size_exponent, 0.213, 0.001);

  // A larger index is never predicted to be cheaper.
  runs[0].lists_per_query = kMeasurement.lists_per_query;
  growth = FitGrowthModel(runs, {});
  EXPECT_EQ(growth.size_exponent, 0);
  EXPECT_EQ(growth.min_size_exponent, 0);
  EXPECT_NEAR(growth.max_size_exponent, 0.113, 0.001);
}

TEST(CapacityModelTest, FitsTheFixedCpuTimeAndIgnoresTheFanOutOfLocalRuns) {
  CostMeasurement larger = kMeasurement;
  larger.vector_count *= 100;
  larger.bytes_per_query *= 2;
  larger.nodes_per_query = 1;
  larger.cpu_ms_per_query = 1.6;
  const GrowthModel defaults = MakeModel().growth;
  const GrowthModel growth = FitGrowthModel(std::array{kMeasurement, larger}, defaults);
  EXPECT_NEAR(growth.fixed_cpu_ms, 0.4, 1e-9);
  EXPECT_EQ(growth.fan_out_size_exponent, defaults.fan_out_size_exponent);

  larger.cpu_ms_per_query = 3;
  EXPECT_EQ(FitGrowthModel(std::array{kMeasurement, larger}, defaults).fixed_cpu_ms, 0);
}

}  // namespace
}  // namespace flashvec
