#include "control/fleet/placement.h"

#include <algorithm>
#include <deque>
#include <set>

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

#include "catalog/records.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr uint64_t kShardBytes = 1000;

class PlacementTest : public ::testing::Test {
 protected:
  using Shards = std::vector<pb::ShardPlacement*>;

  void AddNodes(size_t count, uint64_t capacity_bytes = 1000 * kShardBytes) {
    for (size_t added = 0; added < count; ++added) {
      const std::string node_id = absl::StrFormat("n%02d", nodes_.size());
      nodes_[node_id] = {.is_available = true, .capacity_bytes = capacity_bytes};
    }
  }

  Shards CreateShards(size_t count) {
    Shards shards;
    while (shards.size() < count) {
      shards.push_back(&storage_.emplace_back());
      shards.back()->set_list_bytes(kShardBytes);
    }
    return shards;
  }

  Shards PlaceShards(size_t count) {
    Shards shards = CreateShards(count);
    EXPECT_OK(placer_.PlaceShards(shards));
    return shards;
  }

  // Returns the number of replicas that had been retiring.
  size_t FinishMoves(const Shards& shards) {
    size_t move_count = 0;
    for (pb::ShardPlacement* shard : shards) {
      for (const std::string& node_id : shard->retiring_nodes()) {
        nodes_.at(node_id).retiring_bytes -= shard->list_bytes();
        ++move_count;
      }
      shard->clear_retiring_nodes();
    }
    return move_count;
  }

  size_t BalanceUntilStable(const Shards& shards) {
    size_t move_count = 0;
    for (int round = 0; round < 100; ++round) {
      placer_.RestoreReplicas(shards, /*is_loading=*/false);
      placer_.BalanceReplicas(shards);
      const size_t round_move_count = FinishMoves(shards);
      if (round_move_count == 0) return move_count;
      move_count += round_move_count;
    }
    ADD_FAILURE() << "the placement does not converge";
    return move_count;
  }

  // The smallest and largest number of replicas on a node that accepts replicas.
  std::pair<uint64_t, uint64_t> GetReplicaCountRange() const {
    std::set<uint64_t> counts;
    for (const auto& [node_id, node] : nodes_) {
      if (node.AcceptsReplicas()) counts.insert(node.assigned_bytes / kShardBytes);
    }
    return {*counts.begin(), *counts.rbegin()};
  }

  size_t GetMinZoneCount(const Shards& shards) const {
    size_t min_count = nodes_.size();
    for (const pb::ShardPlacement* shard : shards) {
      std::set<std::string> zones;
      for (const std::string& node_id : shard->nodes()) zones.insert(nodes_.at(node_id).zone);
      min_count = std::min(min_count, zones.size());
    }
    return min_count;
  }

  static std::set<std::string> FindReplicaPeers(const Shards& shards, const std::string& node_id) {
    std::set<std::string> replica_peers;
    for (const pb::ShardPlacement* shard : shards) {
      if (ContainsNode(shard->nodes(), node_id)) {
        replica_peers.insert(shard->nodes().begin(), shard->nodes().end());
      }
    }
    replica_peers.erase(node_id);
    return replica_peers;
  }

  PlacementNodes nodes_;
  Placer placer_{2, nodes_};
  std::deque<pb::ShardPlacement> storage_;
};

TEST_F(PlacementTest, GivesEveryNodeEqualBytesAndSeveralPartners) {
  AddNodes(40);
  const Shards shards = PlaceShards(40);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(2UL, 2UL));
  for (const auto& [node_id, node] : nodes_) {
    EXPECT_THAT(FindReplicaPeers(shards, node_id), SizeIs(2));
  }
  EXPECT_EQ(BalanceUntilStable(shards), 0);

  const Shards small_shards = PlaceShards(120);
  for (const auto& [node_id, node] : nodes_) {
    EXPECT_THAT(FindReplicaPeers(small_shards, node_id), SizeIs(6));
  }
}

TEST_F(PlacementTest, SpreadsSmallIndexesOverAllNodes) {
  AddNodes(8);
  for (int index = 0; index < 12; ++index) PlaceShards(1);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(3UL, 3UL));
}

TEST_F(PlacementTest, AddsTheSecondReplicaWhenASecondNodeJoins) {
  AddNodes(1);
  const Shards shards = PlaceShards(1);
  EXPECT_THAT(shards[0]->nodes(), ElementsAre("n00"));
  AddNodes(1);
  placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_THAT(shards[0]->nodes(), ElementsAre("n00", "n01"));
}

TEST_F(PlacementTest, RefusesWithoutSpaceAndTakesNone) {
  AddNodes(3, 3 * kShardBytes + kShardBytes / 2);
  PlaceShards(3);
  EXPECT_THAT(placer_.PlaceShards(CreateShards(3)),
              IsError(absl::StatusCode::kResourceExhausted, "too little drive space"));
  EXPECT_EQ(GetReplicaCountRange(), std::pair(2UL, 2UL));
}

TEST_F(PlacementTest, RefusalExplainsFreeSpaceThatNoReplicaFits) {
  AddNodes(1, 10 * kShardBytes);
  AddNodes(2, kShardBytes / 2);
  EXPECT_THAT(
      placer_.PlaceShards(CreateShards(1)),
      IsError(absl::StatusCode::kResourceExhausted, "on a separate node, and 1 nodes have"));
}

TEST_F(PlacementTest, AvoidsANodeWithoutSpace) {
  AddNodes(3);
  AddNodes(1, kShardBytes / 2);
  EXPECT_THAT(FindReplicaPeers(PlaceShards(4), "n03"), IsEmpty());
}

TEST_F(PlacementTest, KeepsTheReplicasOfANodeThatIsBrieflyDown) {
  AddNodes(4);
  const Shards shards = PlaceShards(4);
  nodes_.at("n01").is_available = false;
  placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_EQ(FinishMoves(shards), 0);
}

TEST_F(PlacementTest, MovesTheReplicasOfALeavingNodeToDifferentNodes) {
  AddNodes(8);
  const Shards shards = PlaceShards(8);
  nodes_.at("n03").is_leaving = true;
  EXPECT_EQ(BalanceUntilStable(shards), 2);
  EXPECT_EQ(nodes_.at("n03").assigned_bytes, 0);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(2UL, 3UL));
  for (const pb::ShardPlacement* shard : shards) EXPECT_THAT(shard->nodes(), SizeIs(2));
}

TEST_F(PlacementTest, ManyNodesShareTheIndexesOfALostOne) {
  AddNodes(20);
  std::vector<Shards> indexes;
  while (indexes.size() < 300) indexes.push_back(PlaceShards(1));
  const PlacementNodes old_nodes = nodes_;
  nodes_["n00"].is_available = false;
  nodes_["n00"].is_leaving = true;
  for (const Shards& shards : indexes) placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_EQ(nodes_["n00"].retiring_bytes, 30 * kShardBytes);
  for (const auto& [node_id, node] : nodes_) {
    EXPECT_LE(node.assigned_bytes, old_nodes.at(node_id).assigned_bytes + 2 * kShardBytes);
  }
}

TEST_F(PlacementTest, MovesOnlyTheExcessOffANodeThatLostCapacity) {
  AddNodes(4);
  const Shards shards = PlaceShards(4);
  nodes_.at("n01").capacity_bytes = kShardBytes + kShardBytes / 2;
  EXPECT_EQ(BalanceUntilStable(shards), 1);
  EXPECT_EQ(nodes_.at("n01").assigned_bytes, kShardBytes);
}

TEST_F(PlacementTest, KeepsADrainingReplicaThatHasNoReplacement) {
  AddNodes(2);
  AddNodes(1, kShardBytes / 2);
  const Shards shards = PlaceShards(1);
  nodes_.at("n00").is_leaving = true;
  EXPECT_EQ(BalanceUntilStable(shards), 0);
  EXPECT_THAT(shards[0]->nodes(), ElementsAre("n00", "n01"));
}

TEST_F(PlacementTest, GivesALoadingShardWhoseNodesAreDownAnotherReplica) {
  AddNodes(3);
  const Shards shards = PlaceShards(1);
  nodes_.at("n00").is_available = nodes_.at("n01").is_available = false;
  placer_.RestoreReplicas(shards, /*is_loading=*/true);
  EXPECT_TRUE(ContainsNode(shards[0]->nodes(), "n02"));
}

TEST_F(PlacementTest, MovesOnlyWhatNewNodesNeed) {
  AddNodes(8);
  const Shards shards = PlaceShards(8);
  AddNodes(3);
  EXPECT_EQ(BalanceUntilStable(shards), 3);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(1UL, 2UL));
}

TEST_F(PlacementTest, MovesWholeSmallIndexesToNewNodes) {
  AddNodes(2);
  std::vector<Shards> indexes(6);
  for (Shards& shards : indexes) shards = PlaceShards(1);
  AddNodes(2);
  for (const Shards& shards : indexes) BalanceUntilStable(shards);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(3UL, 3UL));
}

TEST_F(PlacementTest, LeavesAHotShardAloneOnItsNodes) {
  AddNodes(8);
  const Shards shards = PlaceShards(8);
  for (pb::ShardPlacement* shard : shards) shard->set_load_share(0.5 / 7);
  shards[2]->set_load_share(0.5);
  shards[2]->set_extra_replica_count(2);
  BalanceUntilStable(shards);
  ASSERT_THAT(shards[2]->nodes(), SizeIs(4));
  size_t colocated_count = 0;
  for (const std::string& node_id : shards[2]->nodes()) {
    colocated_count += nodes_.at(node_id).assigned_bytes / kShardBytes - 1;
  }
  EXPECT_LE(colocated_count, 2);

  shards[2]->set_extra_replica_count(0);
  BalanceUntilStable(shards);
  EXPECT_THAT(shards[2]->nodes(), SizeIs(2));
}

TEST_F(PlacementTest, ConvergesWithDistinctReplicasAfterRandomChanges) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    nodes_.clear();
    AddNodes(3 + random.NextBelow(10));
    const Shards shards = PlaceShards(1 + random.NextBelow(24));
    for (pb::ShardPlacement* shard : shards) {
      shard->set_load_share(2 * random.NextUniform() / shards.size());
    }
    nodes_.at("n01").is_leaving = true;
    AddNodes(random.NextBelow(4));
    BalanceUntilStable(shards);
    for (const pb::ShardPlacement* shard : shards) {
      ASSERT_THAT(shard->nodes(), SizeIs(2));
      EXPECT_NE(shard->nodes(0), shard->nodes(1));
      EXPECT_FALSE(ContainsNode(shard->nodes(), "n01"));
    }
  }
}

TEST_F(PlacementTest, GivesEachNodeOneOfTheShardsWithAReplicaCountOfTheirOwn) {
  AddNodes(10, /*capacity_bytes=*/kShardBytes * 3 / 2);
  const Shards shards = CreateShards(3);
  for (pb::ShardPlacement* shard : shards) shard->set_min_replica_count(shard == shards[0] ? 4 : 3);
  nodes_.at("n03").is_available = false;
  ASSERT_OK(placer_.PlaceShards(shards));
  EXPECT_THAT(shards[2]->nodes(), SizeIs(2));

  nodes_.at("n03").is_available = true;
  EXPECT_EQ(BalanceUntilStable(shards), 0);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(1UL, 1UL));
  EXPECT_THAT(shards[0]->nodes(), SizeIs(4));
  EXPECT_THAT(shards[2]->nodes(), SizeIs(3));
}

TEST_F(PlacementTest, ReplicasSpanZonesOfAnySize) {
  for (const std::string zones : {"aaaabbbbcccc", "aaaaaabbbbbb", "aaaaaaabbbbb", "aaaaaaaaaabc"}) {
    nodes_.clear();
    AddNodes(zones.size());
    for (size_t index = 0; auto& [node_id, node] : nodes_) node.zone = zones[index++];
    for (const uint32_t min_replica_count : {0, 3}) {
      const Shards shards = CreateShards(min_replica_count == 0 ? 36 : 4);
      for (pb::ShardPlacement* shard : shards) shard->set_min_replica_count(min_replica_count);
      ASSERT_OK(placer_.PlaceShards(shards));
      const size_t expected_count = zones == "aaaabbbbcccc" && min_replica_count == 3 ? 3 : 2;
      EXPECT_EQ(GetMinZoneCount(shards), expected_count) << zones;
      BalanceUntilStable(shards);
      EXPECT_EQ(GetMinZoneCount(shards), expected_count) << zones;
    }
  }
}

TEST_F(PlacementTest, ARingOfTwoReplicasSpansZonesAndRegainsThemAfterTheLossOfOne) {
  for (size_t node_count = 3; node_count <= 24; ++node_count) {
    for (const size_t zone_count : {2, 3}) {
      SCOPED_TRACE(testing::Message() << node_count << " nodes, " << zone_count << " zones");
      nodes_.clear();
      AddNodes(node_count);
      for (size_t index = 0; auto& [node_id, node] : nodes_) {
        node.zone = std::to_string(index++ * zone_count / node_count);
      }
      const Shards shards = PlaceShards(node_count);
      EXPECT_EQ(GetMinZoneCount(shards), 2);
      for (const bool is_lost : {true, false}) {
        for (auto& [node_id, node] : nodes_) {
          if (node.zone != "0") continue;
          node.is_available = !is_lost;
          node.is_leaving = node.is_lost = is_lost;
        }
        BalanceUntilStable(shards);
        // A lost node keeps its replica unless two other nodes can hold the shard.
        const bool moves_to_one_zone = is_lost && zone_count == 2 && node_count >= 4;
        EXPECT_EQ(GetMinZoneCount(shards), moves_to_one_zone ? 1 : 2);
      }
    }
  }
}

TEST_F(PlacementTest, MovesReplicasWhenNodesNameTheirZonesLater) {
  AddNodes(8);
  const Shards shards = PlaceShards(8);
  for (auto& [node_id, node] : nodes_) node.zone = node_id < "n04" ? "a" : "b";
  EXPECT_EQ(GetMinZoneCount(shards), 1);
  BalanceUntilStable(shards);
  EXPECT_EQ(GetMinZoneCount(shards), 2);
  EXPECT_EQ(GetReplicaCountRange(), std::pair(2UL, 2UL));
}

TEST_F(PlacementTest, RequiredReplicasArePlacedBeforeOptionalOnes) {
  AddNodes(7, kShardBytes * 3 / 2);
  const Shards shards = CreateShards(3);
  for (pb::ShardPlacement* shard : shards) shard->set_min_replica_count(3);
  ASSERT_OK(placer_.PlaceShards(shards));
  EXPECT_THAT(shards[0]->nodes(), SizeIs(3));
  EXPECT_THAT(shards[1]->nodes(), SizeIs(2));
  EXPECT_THAT(shards[2]->nodes(), SizeIs(2));

  const std::string lost_node_id = shards[2]->nodes(0);
  nodes_.at(lost_node_id).is_leaving = true;
  AddNodes(1, kShardBytes * 3 / 2);
  placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_THAT(shards[2]->retiring_nodes(), ElementsAre(lost_node_id));
}

TEST_F(PlacementTest, ANodeThatWasFullTakesAReplicaThatNoOtherCan) {
  AddNodes(2);
  const Shards shards = PlaceShards(1);
  AddNodes(1);
  nodes_.at("n02").is_full = true;
  nodes_.at("n01").is_leaving = true;
  placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_THAT(shards[0]->nodes(), ElementsAre("n00", "n02"));
}

TEST_F(PlacementTest, LostReplicasAvoidAnOvercommittedNode) {
  AddNodes(2);
  const Shards shards = PlaceShards(1);
  AddNodes(2);
  nodes_.at("n02").overcommitted_bytes = nodes_.at("n02").capacity_bytes - kShardBytes / 2;
  nodes_.at("n01").is_leaving = true;
  placer_.RestoreReplicas(shards, /*is_loading=*/false);
  EXPECT_THAT(shards[0]->nodes(), ElementsAre("n00", "n03"));
}

}  // namespace
}  // namespace flashvec
