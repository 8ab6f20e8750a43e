// The service level under faults and overload. A failure repeats exactly with the seed in its name.
// The 21 simulated nodes saturate at about 20,000 queries/s. kGoodput is the share of that which
// real nodes reach.
#include <gtest/gtest.h>

#include "dispatch/testing/cluster_simulation.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr double kSaturationRate = 20'000;
constexpr double kGoodput = 13'000;

void ExpectServiceLevel(const Scenario& scenario) {
  const SimulationResult result = RunSimulation(scenario);
  EXPECT_LE(result.missed_share, 0.001);
  EXPECT_LE(result.mean_latency_ms, 8);
  EXPECT_LE(result.attempts_per_query, 1.11);
}

class SimulationTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  Scenario scenario_{.seed = GetParam()};
};

TEST_P(SimulationTest, TheSameSeedGivesTheSameResult) {
  scenario_.has_heavy_stalls = true;
  scenario_.end_time = milliseconds(800);
  const SimulationResult result = RunSimulation(scenario_);
  EXPECT_EQ(RunSimulation(scenario_), result);
  ++scenario_.seed;
  EXPECT_NE(RunSimulation(scenario_), result);
}

TEST_P(SimulationTest, HoldsTheServiceLevelAtTheGoodput) {
  scenario_.queries_per_second = kGoodput;
  ExpectServiceLevel(scenario_);
}

TEST_P(SimulationTest, SurvivesAKilledOrPausedNode) {
  scenario_.queries_per_second = 0.7 * kGoodput;
  scenario_.faulty_nodes = {GetParam() % scenario_.node_count};
  for (const FaultKind fault : {FaultKind::kKill, FaultKind::kPause}) {
    for (const bool clients_route : {true, false}) {
      scenario_.fault = fault;
      scenario_.clients_route = clients_route;
      ExpectServiceLevel(scenario_);
    }
  }
}

TEST_P(SimulationTest, ThreeReplicasSurviveHeavyStallsWithOneNodeDown) {
  scenario_.replica_count = 3;
  scenario_.queries_per_second = 0.5 * kSaturationRate;
  scenario_.has_heavy_stalls = true;
  scenario_.faulty_nodes = {0};
  scenario_.end_time = std::chrono::seconds(15);
  ExpectServiceLevel(scenario_);
}

TEST_P(SimulationTest, RecoversFromALostZoneWithin250Milliseconds) {
  scenario_.queries_per_second = 0.5 * kGoodput;
  scenario_.fault = FaultKind::kPause;
  for (size_t node = 0; node < scenario_.node_count; node += 3) {
    scenario_.faulty_nodes.push_back(node);
  }
  scenario_.measurement_start_time = scenario_.fault_time + milliseconds(250);
  ExpectServiceLevel(scenario_);
}

TEST_P(SimulationTest, RefusesAnOverloadEarlyAndKeepsTheMeanLow) {
  scenario_.queries_per_second = kGoodput;
  scenario_.end_time = milliseconds(1200);
  for (const bool clients_route : {true, false}) {
    scenario_.clients_route = clients_route;
    scenario_.overload_factor = clients_route ? 4 : 2;
    const SimulationResult result = RunSimulation(scenario_);
    EXPECT_GE(result.answers_per_second, 0.8 * kSaturationRate);
    EXPECT_LE(result.mean_latency_ms, 8);
    EXPECT_LE(result.timeout_share, 0.001);
  }
}

TEST_P(SimulationTest, RecoversFromAnOverloadWithinHalfASecond) {
  scenario_.queries_per_second = 0.7 * kGoodput;
  scenario_.overload_factor = 4 / 0.7;
  scenario_.overload_end_time = milliseconds(700);
  scenario_.measurement_start_time = scenario_.overload_end_time + milliseconds(500);
  scenario_.end_time = scenario_.measurement_start_time + milliseconds(500);
  ExpectServiceLevel(scenario_);
}

TEST_P(SimulationTest, DoesNotCollapseWhenTheNetworkIsTheBottleneck) {
  scenario_.answer_transmission_time = milliseconds(2);
  scenario_.queries_per_second = kSaturationRate;
  scenario_.measurement_start_time = milliseconds(2000);
  const double network_capacity =
      scenario_.node_count / ToSeconds(scenario_.answer_transmission_time);
  EXPECT_GE(RunSimulation(scenario_).answers_per_second, 0.7 * network_capacity);
}

TEST_P(SimulationTest, DoesNotMistakeALongRoundTripForCongestion) {
  scenario_.round_trip = milliseconds(16);
  scenario_.queries_per_second = 0.25 * kSaturationRate;
  const SimulationResult result = RunSimulation(scenario_);
  EXPECT_LE(result.missed_share - result.timeout_share, 0.001);
}

TEST_P(SimulationTest, DoesNotMistakeClientStallsForCongestion) {
  scenario_.round_trip = milliseconds(3);
  scenario_.queries_per_second = 0.4 * kSaturationRate;
  scenario_.has_client_stalls = true;
  EXPECT_EQ(RunSimulation(scenario_).client_refusal_share, 0);
}

TEST_P(SimulationTest, ABatchJobUsesOnlyTheCapacityThatIsLeft) {
  scenario_.queries_per_second = 0.5 * kGoodput;
  scenario_.batch_concurrency = 2000;
  const SimulationResult result = RunSimulation(scenario_);
  EXPECT_LE(result.missed_share, 0.001);
  EXPECT_LE(result.mean_latency_ms, 3);
  EXPECT_GE(result.answers_per_second + result.batch_answers_per_second, 0.9 * kSaturationRate);
  EXPECT_EQ(result.batch_error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulationTest, ::testing::Values(1, 2, 3),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace flashvec
