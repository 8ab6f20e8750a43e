#include "catalog/testing/catalog_simulation.h"

#include <cstdlib>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::SizeIs;

constexpr seconds kFaultDuration(150);

// FLASHVEC_SIMULATION_SEEDS selects a longer search.
uint64_t GetSeedCount() {
  const char* text = std::getenv("FLASHVEC_SIMULATION_SEEDS");
  return text == nullptr ? 600 : std::stoull(text);
}

int GetNodeCount(uint64_t seed) { return static_cast<int>(1 + seed % 6); }

// Returns whether a change that starts now is acknowledged within `timeout`.
bool AcknowledgesChange(CatalogSimulation& simulation, Duration timeout) {
  const size_t count = simulation.GetAcknowledgedCount();
  simulation.Run(timeout);
  return simulation.GetAcknowledgedCount() >= count + 2;
}

TEST(CatalogSimulationTest, NoNodeServesWithoutAnAcknowledgedChangeAndAllRecover) {
  size_t change_count = 0;
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CatalogSimulation simulation(GetNodeCount(seed), seed);
    const size_t initial_count = simulation.GetAcknowledgedCount();
    simulation.RunWithRandomFaults(kFaultDuration);
    change_count += simulation.GetAcknowledgedCount() - initial_count;
    simulation.EndFaults();
    ASSERT_TRUE(AcknowledgesChange(simulation, seconds(25)));
    ASSERT_OK(simulation.violation());
    ASSERT_THAT(simulation.ListServingNodes(), SizeIs(GetNodeCount(seed)));
  }
  EXPECT_GT(change_count, 20 * GetSeedCount());
  RecordProperty("change_count", change_count);
}

TEST(CatalogSimulationTest, NodesServeWithoutEtcdControllersAndStoreAlsoIfOneThenFails) {
  for (int node_count = 1; node_count <= 6; ++node_count) {
    CatalogSimulation simulation(node_count, 0);
    for (const char* name : {"c0", "c1", CatalogSimulation::kEtcd, CatalogSimulation::kStore}) {
      simulation.Isolate(name);
    }
    for (int second = 0; second < 60; ++second) {
      if (second == 30) simulation.Crash("n0");
      simulation.Run(seconds(1));
      ASSERT_THAT(simulation.ListServingNodes(), SizeIs(node_count - (second >= 30)));
    }
  }
}

TEST(CatalogSimulationTest, ChangesNeedNeitherTheStoreNorAMinorityOfTheNodes) {
  for (int node_count = 3; node_count <= 6; ++node_count) {
    CatalogSimulation simulation(node_count, 0);
    simulation.Isolate(CatalogSimulation::kStore);
    const int minority_count = (node_count - 1) / 2;
    for (int index = 0; index < minority_count; ++index) {
      simulation.Isolate("n" + std::to_string(index));
    }
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(10)));
    EXPECT_THAT(simulation.ListServingNodes(), SizeIs(node_count - minority_count));
    EXPECT_OK(simulation.violation());
  }
}

TEST(CatalogSimulationTest, TwoSeparatedNodesServeAndAcknowledgeNothing) {
  CatalogSimulation simulation(2, 0);
  simulation.Isolate("n0");
  EXPECT_FALSE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(2));
  EXPECT_OK(simulation.violation());
}

TEST(CatalogSimulationTest, TheLeaderRenewsTheLeaseOfTheLastNode) {
  CatalogSimulation simulation(4, 0);
  for (const char* name : {"n0", "n1", "n2"}) simulation.Crash(name);
  EXPECT_FALSE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n3"));
}

TEST(CatalogSimulationTest, ANodeThatReachesOnlyItsPeersKeepsServing) {
  CatalogSimulation simulation(3, 0);
  for (const char* name : {"c0", "c1", CatalogSimulation::kEtcd}) simulation.CutLink("n0", name);
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(3));
  EXPECT_OK(simulation.violation());
}

TEST(CatalogSimulationTest, ANodeThatReachesOnlyTheControllersServesAfterAChangeOfLeader) {
  CatalogSimulation simulation(3, 0);
  simulation.EnableRelayedTerms();
  simulation.Run(seconds(1));
  for (const char* name : {"n1", "n2", CatalogSimulation::kEtcd}) simulation.CutLink("n0", name);
  for (const char* name : {"c0", "c1"}) simulation.Crash(name);
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(3));
}

TEST(CatalogSimulationTest, RelayedTermsLoseNoAcknowledgedChange) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    CatalogSimulation simulation(GetNodeCount(seed), seed);
    simulation.EnableRelayedTerms();
    simulation.RunWithRandomFaults(kFaultDuration);
    ASSERT_OK(simulation.violation()) << "seed " << seed;
  }
}

class PlantedBugTest : public ::testing::TestWithParam<PlantedBug> {};

TEST_P(PlantedBugTest, TheSimulationFindsAViolation) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    CatalogSimulation simulation(GetNodeCount(seed), seed, GetParam());
    simulation.RunWithRandomFaults(kFaultDuration);
    if (!simulation.violation().ok()) return RecordProperty("seed", seed);
  }
  FAIL() << "no seed revealed the bug";
}

INSTANTIATE_TEST_SUITE_P(
    CatalogSimulation, PlantedBugTest,
    ::testing::Values(PlantedBug::kAcknowledgeWithoutFencing,
                      PlantedBug::kGrantWithoutConfirmingTheTerm, PlantedBug::kLeaseStartsAtReceipt,
                      PlantedBug::kOldViewKeepsItsLease, PlantedBug::kReportWithoutSaving,
                      PlantedBug::kRecoverWithoutNodes, PlantedBug::kChangeMembersInOneStep,
                      PlantedBug::kClockRunsAtHalfSpeed));

}  // namespace
}  // namespace flashvec
