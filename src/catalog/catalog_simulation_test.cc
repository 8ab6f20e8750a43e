#include "catalog/testing/catalog_simulation.h"

#include <cstdlib>

#include <gtest/gtest.h>

#include "util/status.h"
#include "util/status_macros.h"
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

int GetCloneTolerantNodeCount(uint64_t seed) { return static_cast<int>(3 + seed % 4); }

std::string GetNodeName(int index) { return "n" + std::to_string(index); }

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

TEST(CatalogSimulationTest, ChangesNeedAMajorityAndEitherTheStoreOrOneNodeBeyondAReadQuorum) {
  for (int node_count = 3; node_count <= 6; ++node_count) {
    for (int running_count = node_count / 2 + 1; running_count <= node_count; ++running_count) {
      for (const bool has_store : {false, true}) {
        SCOPED_TRACE(testing::Message()
                     << running_count << " of " << node_count << " nodes, store " << has_store);
        CatalogSimulation simulation(node_count, 0);
        if (!has_store) simulation.Isolate(CatalogSimulation::kStore);
        for (int index = 0; index < node_count - running_count; ++index) {
          simulation.Isolate(GetNodeName(index));
        }
        EXPECT_EQ(AcknowledgesChange(simulation, seconds(10)),
                  has_store || running_count > (node_count + 1) / 2);
        EXPECT_THAT(simulation.ListServingNodes(), SizeIs(running_count));
        EXPECT_OK(simulation.violation());
      }
    }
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
  simulation.Run(seconds(1));
  for (const char* name : {"n1", "n2", CatalogSimulation::kEtcd}) simulation.CutLink("n0", name);
  for (const char* name : {"c0", "c1"}) simulation.Crash(name);
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(3));
}

TEST(CatalogSimulationTest, NoDuplicateOrEvictedProcessServesWithoutAnAcknowledgedChange) {
  size_t change_count = 0;
  size_t excluded_count = 0;
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CatalogSimulation simulation(GetNodeCount(seed), seed);
    simulation.EnableMembershipFaults();
    simulation.RunWithRandomFaults(kFaultDuration);
    simulation.EndFaults();
    simulation.Run(seconds(10));
    // `remove-node --force` may give up changes.
    ASSERT_OK(simulation.violation());
    simulation.StopCopies();
    // Several changes of the members may follow each other, and each waits for the leases.
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
    EXPECT_THAT(simulation.ListServingNodes(), SizeIs(GetNodeCount(seed)));
    change_count += simulation.GetAcknowledgedCount();
    excluded_count += simulation.GetExcludedChangeCount();
  }
  EXPECT_LE(excluded_count, change_count / 10'000);
  RecordProperty("change_count", change_count);
  RecordProperty("excluded_count", excluded_count);
}

TEST(CatalogSimulationTest, ACopyOfAPartitionedNodeServesAndVotesIfTheOthersHaveAMajority) {
  for (int node_count = 1; node_count <= 6; ++node_count) {
    CatalogSimulation simulation(node_count, 0);
    simulation.EnableMembershipFaults();
    simulation.Isolate("n0");
    simulation.StartCopy("s0", "n0");
    EXPECT_EQ(AcknowledgesChange(simulation, seconds(30)), node_count >= 3);
    EXPECT_THAT(simulation.ListServingNodes(), ::testing::Contains("s0"));
    if (node_count < 3) continue;
    simulation.Crash("n1");
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(15)));
    EXPECT_OK(simulation.violation());
  }
}

// The original and `peer_count` other nodes are cut off from the clone and from the control plane.
TEST(CatalogSimulationTest, ACloneAcknowledgesChangesOnlyIfTheOriginalHasNoReadQuorum) {
  for (int node_count = 3; node_count <= 6; ++node_count) {
    for (int peer_count = 0; peer_count < node_count; ++peer_count) {
      SCOPED_TRACE(testing::Message() << node_count << " nodes, " << peer_count << " peers");
      CatalogSimulation simulation(node_count, 0);
      simulation.EnableCloneFaults();
      for (int index = 0; index <= peer_count; ++index) {
        for (const char* name : {"c0", "c1", "s0", CatalogSimulation::kEtcd}) {
          simulation.CutLink(GetNodeName(index), name);
        }
        for (int other_index = peer_count + 1; other_index < node_count; ++other_index) {
          simulation.CutLink(GetNodeName(index), GetNodeName(other_index));
        }
      }
      simulation.StartCopy("s0", "n0", /*is_clone=*/true);
      const bool has_read_quorum = 2 * (peer_count + 1) >= node_count;
      EXPECT_EQ(AcknowledgesChange(simulation, seconds(30)), !has_read_quorum);
      EXPECT_EQ(simulation.ListServingNodes().contains("n0"), has_read_quorum);
      EXPECT_EQ(simulation.ListServingNodes().contains("s0"), peer_count + 1 < node_count);
      EXPECT_OK(simulation.violation());
    }
  }
}

TEST(CatalogSimulationTest, ACloneEndsTheLeaseOfAReachableOriginal) {
  for (int node_count = 1; node_count <= 6; ++node_count) {
    CatalogSimulation simulation(node_count, 0);
    simulation.EnableCloneFaults();
    simulation.StartCopy("s0", "n0", /*is_clone=*/true);
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(30)));
    EXPECT_OK(simulation.violation());
    EXPECT_THAT(simulation.ListServingNodes(), SizeIs(node_count));
  }
}

// An expected failure (see the README). n0 must not serve without the new changes.
TEST(CatalogSimulationTest, KnownIssueAnIsolatedOriginalServesStaleDataInAClusterOfOneOrTwoNodes) {
  for (const int node_count : {1, 2}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes");
    CatalogSimulation simulation(node_count, 0);
    simulation.EnableCloneFaults();
    simulation.Isolate("n0");
    simulation.StartCopy("s0", "n0", /*is_clone=*/true);
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(30)));
    EXPECT_FALSE(simulation.violation().ok());
    EXPECT_THAT(simulation.ListServingNodes(), SizeIs(node_count + 1));
  }
}

// `holder_count` nodes apply changes without the store. etcd then returns to a snapshot, and an old
// clone of n0 forms a majority with the last nodes. Returns the violation, if any.
absl::Status SimulateOldClone(int node_count, int holder_count, PlantedBug bug) {
  SCOPED_TRACE(testing::Message() << holder_count << " of " << node_count << " nodes");
  CatalogSimulation simulation(node_count, 0, bug);
  simulation.EnableCloneFaults();
  simulation.StartCopy("s0", "n0", /*is_clone=*/true);
  simulation.Crash("s0");
  const Catalog snapshot = simulation.etcd();
  simulation.Isolate(CatalogSimulation::kStore);
  for (int index = holder_count; index < node_count; ++index) {
    simulation.Isolate(GetNodeName(index));
  }
  EXPECT_EQ(AcknowledgesChange(simulation, seconds(10)),
            holder_count > (node_count + 1) / 2 || bug != PlantedBug::kNone);
  for (const char* name : {"c0", "c1"}) simulation.Crash(name);
  simulation.EndFaults();
  for (int index = 0; index <= node_count / 2; ++index) simulation.Isolate(GetNodeName(index));
  simulation.RestoreEtcd(snapshot);
  simulation.StartProcess("s0");
  const bool has_acknowledged = AcknowledgesChange(simulation, seconds(30));
  RETURN_IF_ERROR(simulation.violation());
  EXPECT_FALSE(has_acknowledged);
  simulation.EndFaults();
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
  return simulation.violation();
}

TEST(CatalogSimulationTest, AnOldCloneHidesNoChangeThatEtcdAndTheStoreAlsoLack) {
  for (int node_count = 3; node_count <= 6; ++node_count) {
    for (int holder_count = node_count / 2 + 1; holder_count <= node_count; ++holder_count) {
      EXPECT_OK(SimulateOldClone(node_count, holder_count, PlantedBug::kNone));
    }
  }
  EXPECT_THAT(SimulateOldClone(3, 2, PlantedBug::kPresumeThatTheStoreHasAChange),
              IsError(absl::StatusCode::kInternal, "serves without an acknowledged change"));
}

TEST(CatalogSimulationTest, NoCloneHidesAnAcknowledgedChange) {
  size_t change_count = 0;
  for (uint64_t seed = 0; seed < GetSeedCount() / 2; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CatalogSimulation simulation(GetCloneTolerantNodeCount(seed), seed);
    simulation.EnableCloneFaults();
    const size_t initial_count = simulation.GetAcknowledgedCount();
    simulation.RunWithRandomFaults(kFaultDuration);
    change_count += simulation.GetAcknowledgedCount() - initial_count;
    simulation.EndFaults();
    simulation.Run(seconds(10));
    ASSERT_OK(simulation.violation());
    simulation.StopCopies();
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
    EXPECT_THAT(simulation.ListServingNodes(), SizeIs(GetCloneTolerantNodeCount(seed)));
  }
  EXPECT_GT(change_count, 5 * GetSeedCount());
  RecordProperty("change_count", change_count);
}

TEST(CatalogSimulationTest, AfterAPowerFailureAMajorityServesAndChangesNeedOneMoreNode) {
  for (int node_count = 1; node_count <= 6; ++node_count) {
    for (int running_count = 1; running_count <= node_count; ++running_count) {
      SCOPED_TRACE(testing::Message() << running_count << " of " << node_count << " nodes");
      CatalogSimulation simulation(node_count, 0);
      for (const char* name : {"c0", "c1"}) simulation.Crash(name);
      for (int index = 0; index < node_count; ++index) simulation.Crash(GetNodeName(index));
      for (int index = 0; index < running_count; ++index) simulation.Reboot(GetNodeName(index));
      const int vote_count = running_count - (node_count >= 3);
      EXPECT_EQ(AcknowledgesChange(simulation, seconds(30)), 2 * vote_count > node_count);
      EXPECT_THAT(
          simulation.ListServingNodes(),
          SizeIs(2 * vote_count >= node_count || 2 * running_count > node_count ? running_count
                                                                                : 0));
      EXPECT_OK(simulation.violation());
    }
  }
}

TEST(CatalogSimulationTest, TwoOfThreeNodesServeAfterAPowerFailureDuringAChangeOfTheMembers) {
  for (const bool is_eviction : {true, false}) {
    SCOPED_TRACE(is_eviction ? "eviction" : "addition");
    CatalogSimulation simulation(3, 0);
    simulation.Crash("n2");
    if (!is_eviction) {
      simulation.Run(seconds(30));
      simulation.StartProcess("n2");
    }
    for (int step = 0; !IsChangingMembers(*simulation.etcd().cluster); ++step) {
      ASSERT_LT(step, 6000);
      simulation.Run(std::chrono::milliseconds(10));
    }
    for (const char* name : {"c0", "c1", "n0", "n1", "n2"}) simulation.Crash(name);
    for (const char* name : {"n0", "n2"}) simulation.Reboot(name);
    simulation.Run(seconds(30));
    EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n0", "n2"));
    EXPECT_OK(simulation.violation());
  }
}

TEST(CatalogSimulationTest, ARebootedNodeHasAFullVoteOnceItIsFenced) {
  CatalogSimulation simulation(3, 0);
  simulation.Reboot("n0");
  simulation.Run(seconds(8));
  simulation.Crash("n1");
  simulation.StartProcess("n0");
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(10)));
}

TEST(CatalogSimulationTest, TheLastOfThreeNodesServesWithoutAControllerAfterAnEviction) {
  CatalogSimulation simulation(3, 0);
  simulation.Crash("n2");
  simulation.Run(seconds(30));
  for (const char* name : {"c0", "c1", "n1"}) simulation.Isolate(name);
  simulation.Run(seconds(30));
  EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n0", "n1"));
}

TEST(CatalogSimulationTest, AReturningNodeReplacesAMemberThatShutDownAtAnyStageOfItsEviction) {
  for (int step_count = 55; step_count < 100; ++step_count) {
    CatalogSimulation simulation(3, 0);
    simulation.Crash("n2");
    simulation.Run(step_count * std::chrono::milliseconds(100));
    simulation.ShutDown("n1");
    simulation.StartProcess("n2");
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(30))) << step_count;
  }
}

// A restored etcd may lack the record of a successor.
TEST(CatalogSimulationTest, AShutdownBeforeTheTermDoesNotCountTowardsAnEviction) {
  CatalogSimulation simulation(3, 0);
  simulation.Crash("n2");
  simulation.Run(seconds(30));
  simulation.ShutDown("n1");
  for (const char* name : {"c0", "c1"}) simulation.Crash(name);
  simulation.StartProcess("n2");
  EXPECT_FALSE(AcknowledgesChange(simulation, seconds(30)));
  EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n0", "n2"));
}

TEST(CatalogSimulationTest, EvictedNodesServeWithoutAMajorityAndReplaceMembersThatHaveShutDown) {
  for (const bool has_shut_down : {false, true}) {
    CatalogSimulation simulation(5, 0);
    for (const char* name : {"n3", "n4"}) simulation.Crash(name);
    simulation.Run(seconds(30));
    for (const char* name : {"n1", "n2"}) {
      has_shut_down ? simulation.ShutDown(name) : simulation.Crash(name);
    }
    for (const char* name : {"n3", "n4"}) simulation.StartProcess(name);
    EXPECT_EQ(AcknowledgesChange(simulation, seconds(30)), has_shut_down);
    EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n0", "n3", "n4"));
  }
}

TEST(CatalogSimulationTest, TheStoreShowsANewLeadersTermToANodeWhoseUnreachablePeersRestarted) {
  CatalogSimulation simulation(3, 0);
  simulation.Run(seconds(1));
  for (const char* name : {"n1", "n2", CatalogSimulation::kEtcd}) simulation.CutLink("n0", name);
  for (const char* name : {"n1", "n2"}) simulation.StartProcess(name);
  for (const char* name : {"c0", "c1"}) simulation.Crash(name);
  EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(3));
  EXPECT_OK(simulation.violation());
}

// An expected failure; see the README. The first change should be acknowledged.
TEST(CatalogSimulationTest, KnownIssueChangesNeedForceAfterACrashedMajorityHasMoved) {
  CatalogSimulation simulation(3, 0);
  simulation.EnableMembershipFaults();
  for (const char* name : {"n0", "n1"}) simulation.Crash(name);
  simulation.StartCopy("s0", "n0");
  simulation.StartCopy("s1", "n1");
  EXPECT_FALSE(AcknowledgesChange(simulation, seconds(60)));
  EXPECT_THAT(simulation.ListServingNodes(), ElementsAre("n2", "s0", "s1"));
  EXPECT_OK(simulation.violation());
}

// Returns the first violation of any seed.
absl::Status SimulateQuotaFaults(PlantedBug bug) {
  for (uint64_t seed = 0; seed < GetSeedCount() / 3; ++seed) {
    CatalogSimulation simulation(GetNodeCount(seed), seed, bug);
    simulation.EnableQuotaFaults();
    simulation.RunWithRandomFaults(kFaultDuration);
    simulation.EndFaults();
    simulation.Run(seconds(10));
    RETURN_IF_ERROR(AddContext(simulation.violation(), "seed " + std::to_string(seed)));
    simulation.StopCopies();
    EXPECT_TRUE(AcknowledgesChange(simulation, seconds(60))) << "seed " << seed;
  }
  return absl::OkStatus();
}

TEST(CatalogSimulationTest, NoUnrecordedProcessServesWithoutAnAcknowledgedChange) {
  EXPECT_OK(SimulateQuotaFaults(PlantedBug::kNone));
  EXPECT_THAT(SimulateQuotaFaults(PlantedBug::kDeleteRegistrationKey),
              IsError(absl::StatusCode::kInternal, "serves without an acknowledged change"));
}

void ExpectViolation(PlantedBug bug, bool has_membership_faults) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    CatalogSimulation simulation(GetNodeCount(seed), seed, bug);
    if (has_membership_faults) simulation.EnableMembershipFaults();
    simulation.RunWithRandomFaults(kFaultDuration);
    if (!simulation.violation().ok()) return ::testing::Test::RecordProperty("seed", seed);
  }
  FAIL() << "no seed revealed the bug";
}

class PlantedBugTest : public ::testing::TestWithParam<PlantedBug> {};

TEST_P(PlantedBugTest, TheSimulationFindsAViolation) {
  ExpectViolation(GetParam(), /*has_membership_faults=*/false);
}

INSTANTIATE_TEST_SUITE_P(
    CatalogSimulation, PlantedBugTest,
    ::testing::Values(PlantedBug::kAcknowledgeWithoutFencing,
                      PlantedBug::kGrantWithoutConfirmingTheTerm, PlantedBug::kLeaseStartsAtReceipt,
                      PlantedBug::kOldViewKeepsItsLease, PlantedBug::kReportWithoutSaving,
                      PlantedBug::kRecoverWithoutNodes, PlantedBug::kChangeMembersInOneStep,
                      PlantedBug::kClockRunsAtHalfSpeed));

class PlantedMembershipBugTest : public ::testing::TestWithParam<PlantedBug> {};

TEST_P(PlantedMembershipBugTest, TheSimulationFindsAViolation) {
  ExpectViolation(GetParam(), /*has_membership_faults=*/true);
}

// kReportWithoutSaving shows that the exclusion of triple losses hides no loss of a saved change.
INSTANTIATE_TEST_SUITE_P(CatalogSimulation, PlantedMembershipBugTest,
                         ::testing::Values(PlantedBug::kPresumeThatAnEarlierProcessHasStopped,
                                           PlantedBug::kPresumeThatASilentMemberHasStopped,
                                           PlantedBug::kReportWithoutSaving));

class PlantedCloneBugTest : public ::testing::TestWithParam<PlantedBug> {};

TEST_P(PlantedCloneBugTest, TheSimulationFindsAViolation) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    CatalogSimulation simulation(GetCloneTolerantNodeCount(seed), seed, GetParam());
    simulation.EnableCloneFaults();
    simulation.RunWithRandomFaults(kFaultDuration);
    if (!simulation.violation().ok()) return RecordProperty("seed", seed);
  }
  FAIL() << "no seed revealed the bug";
}

INSTANTIATE_TEST_SUITE_P(CatalogSimulation, PlantedCloneBugTest,
                         ::testing::Values(PlantedBug::kNameSuccessorAsFenced,
                                           PlantedBug::kCountUnnamedProcessAsFenced,
                                           PlantedBug::kIgnoreGrantsToUnnamedProcesses));

TEST(CatalogSimulationTest, AnUnwritableDiskDelaysNoChangeAndCountsInNoWriteQuorum) {
  CatalogSimulation simulation(3, 0);
  simulation.Run(seconds(10));
  simulation.MakeDiskUnwritable("n0");
  simulation.Run(seconds(1));
  EXPECT_TRUE(AcknowledgesChange(simulation, kFencingDelay));
  simulation.MakeDiskUnwritable("n1");
  EXPECT_FALSE(AcknowledgesChange(simulation, seconds(30)));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(3));
  EXPECT_OK(simulation.violation());
}

TEST(CatalogSimulationTest, ANodeWithAnUnwritableDiskMissesNoAcknowledgedChange) {
  for (uint64_t seed = 0; seed < GetSeedCount(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CatalogSimulation simulation(GetCloneTolerantNodeCount(seed), seed);
    if (seed % 3 == 1) simulation.EnableMembershipFaults();
    if (seed % 3 == 2) simulation.EnableCloneFaults();
    simulation.MakeDiskUnwritable(GetNodeName(static_cast<int>(seed % 5 % 2)));
    simulation.RunWithRandomFaults(kFaultDuration);
    ASSERT_OK(simulation.violation());
  }
}

// Returns the first violation of any seed. `enable_faults` adds to each of the other fault mixes.
absl::Status SimulateFaults(void (CatalogSimulation::*enable_faults)(), PlantedBug bug) {
  for (uint64_t seed = 0; seed < GetSeedCount() / 2; ++seed) {
    CatalogSimulation simulation(GetCloneTolerantNodeCount(seed), seed, bug);
    if (seed % 3 == 1) simulation.EnableMembershipFaults();
    if (seed % 3 == 2) simulation.EnableCloneFaults();
    (simulation.*enable_faults)();
    simulation.RunWithRandomFaults(kFaultDuration);
    RETURN_IF_ERROR(AddContext(simulation.violation(), "seed " + std::to_string(seed)));
  }
  return absl::OkStatus();
}

TEST(CatalogSimulationTest, NoNodeMissesAChangeWhileDisksBecomeUnwritable) {
  EXPECT_OK(SimulateFaults(&CatalogSimulation::EnableDiskFaults, PlantedBug::kNone));
}

TEST(CatalogSimulationTest, NoNodeWithADelegatedLeaseMissesAChange) {
  constexpr auto kEnableFaults = &CatalogSimulation::EnableRelayFaults;
  EXPECT_OK(SimulateFaults(kEnableFaults, PlantedBug::kNone));
  for (const PlantedBug bug : {PlantedBug::kDelegateEveryGrant, PlantedBug::kDelegateAWholeLease}) {
    EXPECT_THAT(SimulateFaults(kEnableFaults, bug),
                IsError(absl::StatusCode::kInternal, "serves without an acknowledged change"));
  }
}

TEST(CatalogSimulationTest, WithoutALeaderTheTrafficIsLinearInTheNodesAlsoIfDelegatesFail) {
  for (const int node_count : {10, 30}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes");
    CatalogSimulation simulation(node_count, 0);
    for (const char* name : {"c0", "c1", CatalogSimulation::kEtcd}) simulation.Isolate(name);
    const uint64_t initial_count = simulation.packet_count();
    const uint64_t initial_bytes = simulation.packet_bytes();
    constexpr int kSeconds = 40;
    for (int step = 0; step < 10 * kSeconds; ++step) {
      if (step == 200) simulation.Crash("n0");
      simulation.Run(std::chrono::milliseconds(100));
      ASSERT_THAT(simulation.ListServingNodes(), SizeIs(node_count - (step >= 200)));
    }
    const uint64_t packet_count = simulation.packet_count() - initial_count;
    // Two requests a second to each of two delegates and to a failed one, and their responses.
    EXPECT_LT(packet_count, 15 * node_count * kSeconds);
    EXPECT_LT((simulation.packet_bytes() - initial_bytes) / packet_count, 200);
    RecordProperty("packets_of_" + std::to_string(node_count), packet_count);
  }
}

TEST(CatalogSimulationTest, ManyNodesRegainTheirLeasesWithoutALeaderAndPollSlowlyUntilThen) {
  constexpr int kNodeCount = 30;
  CatalogSimulation simulation(kNodeCount, 0);
  for (int index = 0; index < kNodeCount; ++index) simulation.Isolate(GetNodeName(index));
  simulation.Run(seconds(5));
  ASSERT_THAT(simulation.ListServingNodes(), SizeIs(0));
  const uint64_t initial_count = simulation.packet_count();
  simulation.Run(seconds(5));
  // Each node makes 50 calls a second.
  EXPECT_LT(simulation.packet_count() - initial_count, 5 * kNodeCount * 55);

  simulation.EndFaults();
  for (const char* name : {"c0", "c1", CatalogSimulation::kEtcd}) simulation.Isolate(name);
  simulation.Run(seconds(2));
  EXPECT_THAT(simulation.ListServingNodes(), SizeIs(kNodeCount));
  EXPECT_OK(simulation.violation());
}

}  // namespace
}  // namespace flashvec
