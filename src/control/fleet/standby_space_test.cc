#include "control/fleet/standby_space.h"

#include <optional>
#include <set>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "control/fleet/publication.h"
#include "control/fleet/reconciler.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint64_t kShardBytes = 1000;
constexpr int kNodeCount = 6;

// Each node has room for two shards. Every version has one shard, whose id is the version number,
// like that of its manifest, and which is meant for every node. Version 2 of index "b" is served,
// and version 1 is standby.
class StandbySpaceTest : public ::testing::Test {
 protected:
  StandbySpaceTest() {
    for (int node = 0; node < kNodeCount; ++node) SetLoadedShards(node, {1, 2});
    for (const uint64_t version : {1, 2}) {
      RegisterVersion("b", version, kShardBytes);
      pb::ShardPlacement& placement = (*indexes_["b"].mutable_placements())[version];
      placement.set_list_bytes(kShardBytes);
      placement.set_min_replica_count(kNodeCount);
      for (const auto& [node_id, node] : catalog_.nodes) placement.add_nodes(node_id);
    }
    GetTag("b").set_previous_version(1);
    GetTag("b").set_current_version(2);
  }

  // Only the last node is in the second zone.
  void SetLoadedShards(int node, const std::vector<uint64_t>& shard_ids) {
    const auto record = std::make_shared<pb::NodeRecord>();
    record->set_id(absl::StrCat(node));
    record->set_zone(node + 1 < kNodeCount ? "first" : "second");
    record->set_drive_capacity_bytes(kShardBytes * 5 / 2);
    record->mutable_loaded_items()->Assign(shard_ids.begin(), shard_ids.end());
    catalog_.nodes[record->id()].record = record;
    if (!catalog_.leased_nodes.insert(record->id()).second) return;
    const auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
    cluster->add_members(record->id());
    catalog_.cluster.record = cluster;
  }

  pb::TagRecord& GetTag(const std::string& name) { return (*indexes_[name].mutable_tags())[""]; }

  void RegisterVersion(const std::string& name, uint64_t version, uint64_t list_bytes) {
    indexes_[name].set_name(name);
    (*indexes_[name].mutable_versions())[version].mutable_summary()->set_build_version(version);
    (*indexes_[name].mutable_versions())[version].mutable_summary()->set_manifest_checksum(version);
    pb::ShardRecord& shard = *(*indexes_[name].mutable_versions())[version].add_shards();
    shard.set_id(version);
    shard.set_list_bytes(list_bytes);
    shard.set_min_replica_count(kNodeCount);
  }

  // Returns the order in which the records are to be written.
  std::vector<std::string> RunRound() {
    for (const auto& [name, index] : indexes_) {
      catalog_.indexes[name].record = std::make_shared<pb::IndexRecord>(index);
    }
    std::vector<std::string> names;
    for (const pb::IndexRecord& index : reconciler_->ReconcileIndexes(catalog_, TimePoint())) {
      indexes_[names.emplace_back(index.name())] = index;
    }
    return names;
  }

  void RequestThirdVersion(const std::string& name, uint64_t list_bytes = kShardBytes) {
    RegisterVersion(name, 3, list_bytes);
    GetTag(name).set_pending_version(3);
  }

  std::set<std::string> GetReplicas(const std::string& name, uint64_t version) const {
    const auto& nodes = indexes_.at(name).placements().at(version).nodes();
    return {nodes.begin(), nodes.end()};
  }

  Catalog catalog_;
  std::map<std::string, pb::IndexRecord> indexes_;
  std::optional<Reconciler> reconciler_{FleetOptions()};
};

TEST_F(StandbySpaceTest, StandbyKeepsReadyReplicasInTwoZonesAndRegainsTheOthers) {
  for (const int node : {0, 1, 3, 4}) SetLoadedShards(node, {2});
  RequestThirdVersion("b");
  for (int round = 0; round < 3; ++round) {
    RunRound();
    ASSERT_EQ(GetTag("b").pending_version(), 3);
    EXPECT_THAT(GetReplicas("b", 1), testing::ElementsAre("2", "5"));
    EXPECT_EQ(GetReplicas("b", 2).size(), kNodeCount);
    EXPECT_THAT(GetReplicas("b", 3), testing::ElementsAre("0", "1", "3", "4"));
  }
  GetTag("b").clear_pending_version();
  RunRound();
  EXPECT_EQ(GetReplicas("b", 1).size(), kNodeCount);
}

TEST_F(StandbySpaceTest, AnotherIndexIsWrittenAfterTheOneThatGivesItSpace) {
  RequestThirdVersion("a");
  EXPECT_THAT(RunRound(), testing::ElementsAre("b", "a"));
  ASSERT_EQ(GetTag("a").pending_version(), 3);
  EXPECT_EQ(GetReplicas("a", 3).size(), 4);
  EXPECT_THAT(GetReplicas("b", 1), testing::ElementsAre(testing::_, "5"));
}

TEST_F(StandbySpaceTest, RemovesOnlyTheReplicasWhoseSpaceIsUsed) {
  RequestThirdVersion("b");
  indexes_["b"].mutable_versions()->at(3).mutable_shards(0)->clear_min_replica_count();
  RunRound();
  ASSERT_EQ(GetTag("b").pending_version(), 3);
  EXPECT_EQ(GetReplicas("b", 1).size(), kNodeCount - 2);
}

TEST_F(StandbySpaceTest, RemovesNothingForAVersionThatStillDoesNotFit) {
  RequestThirdVersion("b", 2 * kShardBytes);
  RunRound();
  EXPECT_THAT(GetPublicationResult(indexes_["b"], 3),
              IsError(absl::StatusCode::kResourceExhausted, "too little drive space"));
  EXPECT_EQ(GetReplicas("b", 1).size(), kNodeCount);
}

TEST_F(StandbySpaceTest, KeepsAShardThatAlsoBelongsToAServedVersion) {
  *indexes_["b"].mutable_versions()->at(2).add_shards() = indexes_["b"].versions().at(1).shards(0);
  RequestThirdVersion("a");
  RunRound();
  EXPECT_EQ(GetTag("a").pending_version(), 0);
  EXPECT_EQ(GetReplicas("b", 1).size(), kNodeCount);
}

// Version 3 of the index is pending.
class RequiredStandbySpaceTest : public StandbySpaceTest {
 protected:
  RequiredStandbySpaceTest() { RequestThirdVersion("b"); }

  void RunRoundWithReplicas(uint32_t replica_count) {
    FleetOptions options;
    options.replica_count = replica_count;
    reconciler_.emplace(options);
    RunRound();
  }
};

TEST_F(RequiredStandbySpaceTest, StandbyKeepsTwoOfItsRequiredReplicas) {
  RunRoundWithReplicas(kNodeCount - 2);
  ASSERT_EQ(GetTag("b").pending_version(), 3);
  ASSERT_EQ(GetTag("b").previous_version(), 1);
  EXPECT_EQ(GetReplicas("b", 1).size(), 2);
  EXPECT_EQ(GetReplicas("b", 2).size(), kNodeCount);
}

TEST_F(RequiredStandbySpaceTest, KeepsTheRollbackVersionIfTwoReplicasAreTooMany) {
  RunRoundWithReplicas(kNodeCount);
  EXPECT_EQ(GetTag("b").pending_version(), 0);
  ASSERT_EQ(GetTag("b").previous_version(), 1);
  EXPECT_EQ(GetReplicas("b", 1).size(), kNodeCount);
}

}  // namespace
}  // namespace flashvec
