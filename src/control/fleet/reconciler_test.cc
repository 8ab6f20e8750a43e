// Runs publications and placement changes against simulated nodes and a simulated clock.
#include "control/fleet/reconciler.h"

#include <algorithm>
#include <functional>
#include <set>

#include <gtest/gtest.h>

#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/fleet/build_log.h"
#include "control/fleet/cluster_status.h"
#include "control/fleet/publication.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kShardBytes = 1000;
constexpr auto kFailedPrecondition = absl::StatusCode::kFailedPrecondition;

struct VersionSpec {
  std::string model_tag;
  uint64_t vector_count = 100;
  uint64_t recalibrated_version = 0;
  uint64_t rebuilt_version = 0;
  uint32_t min_replica_count = 0;
  uint64_t compacted_version = 0;
  // As a build records them at its start.
  uint64_t original_version = 0;
  uint64_t base_build_version = 0;
  bool has_build_log_entry = false;
};

class ReconcilerTest : public ::testing::Test {
 protected:
  ReconcilerTest() {
    index_.set_name("items");
    for (const char* node_id : {"a", "b", "c", "d"}) AddNode(node_id);
  }

  void AddNode(const std::string& node_id) {
    nodes_[node_id].set_id(node_id);
    nodes_[node_id].set_drive_capacity_bytes(100 * kShardBytes);
    catalog_.leased_nodes.insert(node_id);
    const auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
    cluster->add_members(node_id);
    catalog_.cluster.record = cluster;
  }

  void KillNode(const std::string& node_id) {
    catalog_.leased_nodes.erase(node_id);
    stalled_nodes_.insert(node_id);
  }

  // The manifest checksum is the version number, and the shard ids follow 100 times the build's.
  uint64_t RegisterVersion(const VersionSpec& spec = {}) {
    const uint64_t version = index_.last_reserved_version() + 1;
    index_.set_last_reserved_version(version);
    index_.set_change_count(index_.change_count() + 1);
    pb::VersionRecord record;
    record.mutable_summary()->set_model_tag(spec.model_tag);
    record.mutable_summary()->set_vector_count(spec.vector_count);
    record.mutable_summary()->set_manifest_checksum(version);
    record.set_recalibrated_version(spec.recalibrated_version);
    record.set_rebuilt_version(spec.rebuilt_version);
    record.set_compacted_version(spec.compacted_version);
    record.set_original_version(spec.original_version);
    record.mutable_summary()->set_build_version(spec.base_build_version);
    if (spec.has_build_log_entry) {
      pb::BuildLogEntry entry;
      entry.set_version(version);
      entry.set_should_publish(true);
      if (spec.compacted_version != 0) entry.set_original_version(spec.original_version);
      AppendBuildLogEntry(index_, entry);
    }
    for (uint64_t shard = 0; shard < 4; ++shard) {
      pb::ShardRecord& shard_record = *record.add_shards();
      shard_record.set_id(100 * (spec.recalibrated_version ? spec.recalibrated_version : version) +
                          shard);
      shard_record.set_list_bytes(kShardBytes);
      shard_record.set_min_replica_count(spec.min_replica_count);
    }
    EXPECT_OK(AddVersion(index_, version, record));
    return version;
  }

  // Deletes have removed half of the rows.
  uint64_t RegisterCompaction(uint64_t version) {
    return RegisterVersion(
        {.vector_count = 50, .rebuilt_version = version, .compacted_version = version});
  }

  void CompactServedVersion(int count) {
    for (int compaction = 0; compaction < count; ++compaction) {
      const uint64_t version = GetCurrentVersion();
      ASSERT_OK(PublishAutomatically(
          RegisterVersion({.rebuilt_version = version,
                           .compacted_version = version,
                           .original_version = GetOriginalVersion(index_, version),
                           .has_build_log_entry = true})));
    }
  }

  uint64_t CompactStoredVersion(uint64_t version) {
    const uint64_t compaction =
        RegisterVersion({.rebuilt_version = version, .compacted_version = version});
    ReplaceStoredVersion(index_, compaction);
    RunRound();
    return compaction;
  }

  // One pass of the controller, after which every node that is not stalled loads its assignment.
  void RunRound(Duration elapsed = {}) {
    now_ += elapsed;
    for (const auto& [node_id, node] : nodes_) {
      catalog_.nodes[node_id].record = std::make_shared<pb::NodeRecord>(node);
    }
    catalog_.indexes["items"].record = std::make_shared<pb::IndexRecord>(index_);
    index_ = reconciler_.ReconcileIndexes(catalog_, now_, quorum_status_).front();
    for (auto& [node_id, node] : nodes_) {
      if (stalled_nodes_.contains(node_id)) continue;
      std::set<uint64_t> item_ids;
      for (const uint64_t version : ListLoadedVersions(index_)) item_ids.insert(version);
      for (const auto& [shard_id, placement] : index_.placements()) {
        if (HasReplicaOn(placement, node_id)) item_ids.insert(shard_id);
      }
      node.mutable_loaded_items()->Assign(item_ids.begin(), item_ids.end());
    }
  }

  void RunRounds() {
    for (int round = 0; round < 6; ++round) RunRound();
  }

  absl::Status PublishAutomatically(uint64_t version) {
    RETURN_IF_ERROR(RequestAutomaticPublication(index_, version));
    RunRounds();
    if (IsPending(index_, version)) return absl::DeadlineExceededError("still pending");
    return GetPublicationResult(index_, version);
  }

  absl::Status PublishManually(uint64_t version, v1::PublishRequest request = {}) {
    request.set_version(version);
    RETURN_IF_ERROR(RequestPublication(index_, request));
    RunRounds();
    return FindRequestResult(index_, request).value_or(absl::OkStatus());
  }

  absl::Status PublishInMode(uint64_t version, v1::PublishMode mode) {
    v1::PublishRequest request;
    request.set_mode(mode);
    return PublishManually(version, request);
  }

  absl::Status ApplyUnload(uint64_t version) {
    v1::PublishRequest request;
    request.set_version(version);
    request.set_mode(v1::PUBLISH_MODE_UNLOAD);
    return RequestPublication(index_, request);
  }

  void PublishVersions(int count) {
    for (int published = 0; published < count; ++published) {
      ASSERT_OK(PublishAutomatically(RegisterVersion()));
    }
  }

  void FailItem(const std::string& node_id, uint64_t item_id, const absl::Status& error) {
    stalled_nodes_.insert(node_id);
    pb::LoadFailure& failure = *nodes_.at(node_id).add_failures();
    failure.set_item_id(item_id);
    failure.set_is_persistent(true);
    *failure.mutable_error() = ToErrorRecord(error);
  }

  void RunLoad(const std::vector<double>& rates, int duration_seconds) {
    pb::LoadReport report;
    for (size_t shard = 0; shard < rates.size(); ++shard) {
      (*report.mutable_list_rates())[100 + shard] = rates[shard];
    }
    for (int second = 0; second < duration_seconds; ++second) {
      reconciler_.AddLoadSample({&report, 1}, now_);
      RunRound(seconds(1));
    }
  }

  uint64_t GetCurrentVersion(const std::string& model_tag = "") const {
    return index_.tags().contains(model_tag) ? index_.tags().at(model_tag).current_version() : 0;
  }

  std::set<uint64_t> ListVersions() const {
    std::set<uint64_t> versions;
    for (const auto& [version, record] : index_.versions()) versions.insert(version);
    return versions;
  }

  void SetDriveCapacity(uint64_t shard_count) {
    for (auto& [node_id, node] : nodes_) node.set_drive_capacity_bytes(shard_count * kShardBytes);
  }

  uint32_t CountReplicas(const std::string& node_id) const {
    return DescribeNode(nodes_.at(node_id), catalog_).assigned_shard_count();
  }

  const FleetOptions options_;
  Reconciler reconciler_{options_};
  Catalog catalog_;
  absl::Status quorum_status_;
  pb::IndexRecord index_;
  std::map<std::string, pb::NodeRecord> nodes_;
  std::set<std::string> stalled_nodes_;
  TimePoint now_ = Clock::now();
};

TEST_F(ReconcilerTest, SwitchesOnlyAfterEveryLiveNodeHasLoaded) {
  stalled_nodes_ = {"c"};
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  EXPECT_EQ(index_.epoch(), 0);
  stalled_nodes_.clear();
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 1);
  EXPECT_EQ(index_.epoch(), 1);
}

TEST_F(ReconcilerTest, DoesNotWaitForANodeThatDiesWhileLoading) {
  stalled_nodes_ = {"c"};
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  KillNode("c");
  RunRound();
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, StopsWaitingForAStragglerButNeverForAShard) {
  stalled_nodes_ = {"a", "b"};
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  RunRound(seconds(100));
  RunRound(seconds(100));
  EXPECT_EQ(GetCurrentVersion(), 0);
  stalled_nodes_ = {"a"};
  RunRounds();
  RunRound(seconds(199));
  EXPECT_EQ(GetCurrentVersion(), 0);
  RunRound(seconds(1));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

// Five nodes hold every shard of the served version 1. Only node a is able to load version 2.
class LoadedMajorityTest : public ReconcilerTest {
 protected:
  LoadedMajorityTest() {
    AddNode("e");
    EXPECT_OK(PublishAutomatically(RegisterVersion({.min_replica_count = 5})));
    RegisterVersion({.min_replica_count = 5});
    stalled_nodes_ = {"b", "c", "d", "e"};
  }
};

TEST_F(LoadedMajorityTest, TheStragglerTimeoutStartsWithAMajority) {
  ASSERT_OK(PublishManually(2));
  RunRound(options_.straggler_timeout);
  ASSERT_EQ(GetCurrentVersion(), 1);
  stalled_nodes_ = {"d", "e"};
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 1);
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 2);
}

TEST_F(LoadedMajorityTest, TheStragglerTimeoutRestartsWhenUnfinishedNodesReturn) {
  ASSERT_OK(PublishManually(2));
  for (int outage = 0; outage < 2; ++outage) {
    for (const char* node_id : {"b", "c", "d"}) KillNode(node_id);
    RunRound();
    for (const char* node_id : {"b", "c", "d"}) AddNode(node_id);
    RunRound(options_.straggler_timeout);
  }
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(LoadedMajorityTest, AStuckMajorityEndsInARefusal) {
  ASSERT_OK(PublishManually(2));
  RunRound(std::chrono::hours(1));
  EXPECT_THAT(GetPublicationResult(index_, 2), IsError(kFailedPrecondition, "nodes b, c, d, e"));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(LoadedMajorityTest, AFailedMajorityIsRefusedWithoutWaiting) {
  for (const char* node_id : {"b", "c", "d", "e"}) {
    FailItem(node_id, 200, absl::DataLossError("bad list"));
  }
  EXPECT_THAT(PublishManually(2), IsError(kFailedPrecondition, "bad list"));
}

TEST_F(LoadedMajorityTest, ACanaryNeedsTheMajorityOnlyForItsPublication) {
  ASSERT_OK(PublishInMode(2, v1::PUBLISH_MODE_LOAD));
  RunRound(options_.straggler_timeout);
  ASSERT_EQ(index_.tags().at("").canary_version(), 2);
  ASSERT_OK(PublishManually(2));
  EXPECT_EQ(GetCurrentVersion(), 1);
  stalled_nodes_ = {"d", "e"};
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 2);
}

TEST_F(LoadedMajorityTest, AVersionWithAsManyNodesAsTheServedOneNeedsNoMajority) {
  for (const std::string& node_id : stalled_nodes_) nodes_[node_id].clear_loaded_items();
  ASSERT_OK(PublishManually(2));
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 2);
}

TEST_F(LoadedMajorityTest, AnUnloadedReplicaOfTheServedVersionDoesNotEndTheWait) {
  ASSERT_OK(PublishManually(2));
  // Each node still has the manifest and three of the four shards.
  for (const std::string& node_id : stalled_nodes_) {
    nodes_[node_id].mutable_loaded_items()->RemoveLast();
  }
  RunRound();
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(LoadedMajorityTest, AShortOutagePublishesNoCanaryWithoutAMajority) {
  ASSERT_OK(PublishInMode(2, v1::PUBLISH_MODE_LOAD));
  RunRound(options_.straggler_timeout);
  ASSERT_OK(PublishManually(2));
  for (const char* node_id : {"b", "c", "d"}) KillNode(node_id);
  RunRound();
  EXPECT_EQ(GetCurrentVersion(), 1);
  for (const char* node_id : {"b", "c", "d"}) AddNode(node_id);
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 1);
}

// An expected failure; see the README. Version 1 should stay current.
TEST_F(ReconcilerTest, KnownIssueAStuckNodeOfTwoLeavesASingleReplica) {
  for (const char* node_id : {"c", "d"}) KillNode(node_id);
  PublishVersions(1);
  stalled_nodes_.insert("b");
  ASSERT_OK(PublishManually(RegisterVersion()));
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 2);
}

TEST_F(ReconcilerTest, TheShardsOfAStragglerGetASecondReplicaBeforeTheSwitch) {
  PublishVersions(1);
  stalled_nodes_ = {"c"};
  ASSERT_OK(PublishManually(RegisterVersion()));
  RunRound(options_.straggler_timeout);
  EXPECT_EQ(GetCurrentVersion(), 1);
  RunRound();
  ASSERT_EQ(GetCurrentVersion(), 2);
  const v1::IndexInfo info = DescribeIndex(index_, catalog_);
  for (const v1::ShardInfo& shard : info.versions(1).shards()) {
    EXPECT_THAT(shard.ready_nodes(), SizeIs(2));
  }
}

TEST_F(ReconcilerTest, ADrainingNodeKeepsItsReplicasWhileTheOthersCannotAnswer) {
  PublishVersions(1);
  const uint32_t replica_count = CountReplicas("a");
  const auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes("a");
  catalog_.cluster.record = cluster;
  for (const char* node_id : {"b", "c", "d"}) nodes_[node_id].add_stale_manifests(1);
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), replica_count);
  EXPECT_EQ(DescribeNode(nodes_["b"], catalog_).ready_shard_count(), 0);
  for (auto& [node_id, node] : nodes_) node.clear_stale_manifests();
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), 0);
}

TEST_F(ReconcilerTest, AStandbyVersionDelaysADrainOnlyIfTheDrainingNodeHasIt) {
  PublishVersions(2);
  const uint32_t standby_replica_count = CountReplicas("a") / 2;
  ASSERT_GT(standby_replica_count, 0);
  const auto fail_standby_version = [&](const std::string& node_id) {
    nodes_[node_id].add_stale_manifests(1);
    FailItem(node_id, 1, absl::DataLossError("bad log"));
    stalled_nodes_.erase(node_id);
  };
  for (const char* node_id : {"b", "c", "d"}) fail_standby_version(node_id);
  const auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes("a");
  catalog_.cluster.record = cluster;
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), standby_replica_count);
  fail_standby_version("a");
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), 0);
}

TEST_F(ReconcilerTest, RefusesAVersionThatNoReplicaCanLoad) {
  PublishVersions(1);
  const uint64_t version = RegisterVersion();
  for (const auto& [node_id, node] : nodes_) {
    FailItem(node_id, 201, absl::DataLossError("bad list"));
  }
  EXPECT_THAT(PublishAutomatically(version), IsError(kFailedPrecondition, "bad list"));
  EXPECT_EQ(GetCurrentVersion(), 1);
  EXPECT_THAT(index_.placements(), SizeIs(4));
}

TEST_F(ReconcilerTest, MovesTheReplicasOfANodeWithFullDrivesAndDoesNotMoveThemBack) {
  const uint64_t version = RegisterVersion();
  nodes_["a"].add_loaded_items(version);
  for (uint64_t shard_id = 100; shard_id < 104; ++shard_id) {
    FailItem("a", shard_id, absl::ResourceExhaustedError("no space left"));
  }
  ASSERT_OK(PublishAutomatically(version));
  nodes_["a"].clear_failures();
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), 0);
  EXPECT_EQ(CountReplicas("b") + CountReplicas("c") + CountReplicas("d"), 8);
}

TEST_F(ReconcilerTest, EachRequestKeepsTheResultOfItsOwnPublication) {
  PublishVersions(2);
  v1::PublishRequest cancelled;
  cancelled.set_version(RegisterVersion());
  cancelled.set_request_id("cancelled");
  v1::PublishRequest completed = cancelled;
  completed.set_request_id("completed");
  ASSERT_OK(RequestPublication(index_, cancelled));
  EXPECT_EQ(FindRequestResult(index_, cancelled), std::nullopt);
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  ASSERT_OK(PublishManually(3, completed));
  EXPECT_THAT(FindRequestResult(index_, cancelled).value(),
              IsError(kFailedPrecondition, "refused"));
  ClearIndex(index_);
  EXPECT_EQ(FindRequestResult(index_, completed), absl::OkStatus());
}

TEST_F(ReconcilerTest, ASwitchToALoadedVersionWaitsForNoStraggler) {
  PublishVersions(2);
  stalled_nodes_ = {"c"};
  nodes_["c"].clear_loaded_items();
  ASSERT_OK(PublishManually(1));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, RefusesWhenAllDrivesAreFull) {
  const uint64_t version = RegisterVersion();
  for (const auto& [node_id, node] : nodes_) {
    FailItem(node_id, 100, absl::ResourceExhaustedError("no space left"));
  }
  EXPECT_THAT(PublishAutomatically(version),
              IsError(absl::StatusCode::kResourceExhausted, "node a"));
  EXPECT_THAT(index_.tags(), IsEmpty());
}

TEST_F(ReconcilerTest, WithoutAWriteQuorumASwitchWaitsAndIsThenRefused) {
  PublishVersions(1);
  quorum_status_ = absl::FailedPreconditionError("nodes a, c did not answer");
  const uint64_t version = RegisterVersion();
  EXPECT_THAT(PublishAutomatically(version),
              IsError(absl::StatusCode::kDeadlineExceeded, "pending"));
  RunRound(options_.straggler_timeout);
  EXPECT_THAT(GetPublicationResult(index_, version), IsError(kFailedPrecondition, "nodes a, c"));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, RollbackToAnUnavailableShardIsRefusedWhileTheServedVersionIsComplete) {
  PublishVersions(2);
  for (auto& [node_id, node] : nodes_) node.add_degraded_shards(100);
  RunRound();
  EXPECT_THAT(RollBackVersion(index_, "", catalog_), IsError(kFailedPrecondition, "nodes a, b"));
  for (auto& [node_id, node] : nodes_) node.add_degraded_shards(200);
  RunRound();
  EXPECT_OK(RollBackVersion(index_, "", catalog_));
}

TEST_F(ReconcilerTest, RollbackToAMissingShardIsRefusedWhileTheServedVersionIsOnlyStale) {
  PublishVersions(2);
  for (auto& [node_id, node] : nodes_) {
    node.add_degraded_shards(100);
    node.add_stale_manifests(1);
    node.add_stale_manifests(2);
  }
  RunRound();
  ASSERT_THAT(RollBackVersion(index_, "", catalog_), IsError(kFailedPrecondition, "nodes a, b"));
  for (auto& [node_id, node] : nodes_) node.clear_degraded_shards();
  RunRound();
  EXPECT_OK(RollBackVersion(index_, "", catalog_));
}

TEST_F(ReconcilerTest, RefusesAThirdVersionThatFitsOnlyWithoutTheRollbackVersion) {
  for (auto& [node_id, node] : nodes_) node.set_drive_capacity_bytes(5 * kShardBytes);
  PublishVersions(2);
  EXPECT_THAT(PublishAutomatically(RegisterVersion()),
              IsError(absl::StatusCode::kResourceExhausted, "too little drive space"));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(2, 1));
  v1::PublishRequest request;
  request.set_discard_rollback_version(true);
  EXPECT_OK(PublishManually(3, request));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(3, 2));
}

TEST_F(ReconcilerTest, RefusesWithoutNodes) {
  for (const auto& [node_id, node] : nodes_) KillNode(node_id);
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  RunRound(options_.straggler_timeout);
  EXPECT_THAT(GetPublicationResult(index_, 1), IsError(kFailedPrecondition, "no serving node"));
}

TEST_F(ReconcilerTest, RollbackHoldsAutomaticPublicationAndCannotBeUndoneByARepeat) {
  PublishVersions(2);
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_EQ(GetCurrentVersion(), 1);
  EXPECT_EQ(index_.epoch(), 3);
  EXPECT_THAT(RollBackVersion(index_, "", catalog_),
              IsError(kFailedPrecondition, "already rolled back"));
  EXPECT_OK(PublishAutomatically(2));
  EXPECT_THAT(PublishAutomatically(RegisterVersion()), IsError(kFailedPrecondition, "holds"));
  EXPECT_EQ(GetCurrentVersion(), 1);

  ReleaseHold(index_, {});
  PublishVersions(1);
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(4, 1));
}

TEST_F(ReconcilerTest, RollbackCancelsAPendingVersion) {
  PublishVersions(2);
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterVersion()));
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 1);
  EXPECT_THAT(GetPublicationResult(index_, 3), IsError(kFailedPrecondition, "rollback"));
}

TEST_F(ReconcilerTest, PublishesBuildsInOrder) {
  const uint64_t older_version = RegisterVersion();
  PublishVersions(1);
  EXPECT_THAT(PublishAutomatically(older_version), IsError(kFailedPrecondition, "later build"));
  EXPECT_OK(PublishManually(older_version));
  EXPECT_EQ(GetCurrentVersion(), older_version);
}

TEST_F(ReconcilerTest, ManualPublicationOfAMuchSmallerVersionNeedsAFlag) {
  PublishVersions(1);
  const uint64_t version = RegisterVersion({.vector_count = 94});
  EXPECT_THAT(PublishManually(version), IsError(kFailedPrecondition, "--allow-shrink"));
  v1::PublishRequest request;
  request.set_allow_shrink(true);
  EXPECT_OK(PublishManually(version, request));
}

TEST_F(ReconcilerTest, RecalibrationSharesShardsAndKeepsTheRollbackVersion) {
  PublishVersions(2);
  const uint64_t slow_build = RegisterVersion();
  ASSERT_OK(PublishAutomatically(RegisterVersion({.recalibrated_version = 2})));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(4, 1));
  EXPECT_THAT(index_.placements(), SizeIs(8));

  ASSERT_OK(PublishAutomatically(slow_build));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(3, 4));
  EXPECT_THAT(PublishAutomatically(RegisterVersion({.recalibrated_version = 2})),
              IsError(kFailedPrecondition, "uses the lists of version 2"));
}

TEST_F(ReconcilerTest, KeepsOnePointerPerModelTag) {
  for (const char* model_tag : {"old", "new", "new"}) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = model_tag})));
  }
  EXPECT_THAT(RollBackVersion(index_, "", catalog_), IsError(kFailedPrecondition, "model_tag"));
  ASSERT_OK(RollBackVersion(index_, "new", catalog_));
  EXPECT_EQ(GetCurrentVersion("old"), 1);
  EXPECT_EQ(GetCurrentVersion("new"), 2);
  ASSERT_OK(UnpublishTag(index_, "old"));
  RunRound();
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(2, 3));
  EXPECT_THAT(index_.placements(), SizeIs(8));
}

TEST_F(ReconcilerTest, UntaggedRequestsStayWithTheFirstTag) {
  for (const char* model_tag : {"old", "new", "old", "newer"}) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = model_tag})));
    EXPECT_EQ(FindServedVersion(index_, ""), GetCurrentVersion("old"));
  }
  ASSERT_OK(UnpublishTag(index_, "old"));
  EXPECT_EQ(FindServedVersion(index_, ""), 0);
  ASSERT_OK(UnpublishTag(index_, "newer"));
  EXPECT_EQ(FindServedVersion(index_, ""), 0);
  ASSERT_OK(PublishManually(3));
  EXPECT_EQ(FindServedVersion(index_, ""), 3);
  ASSERT_OK(PublishAutomatically(RegisterVersion()));
  EXPECT_EQ(FindServedVersion(index_, ""), 3);
}

TEST_F(ReconcilerTest, TheDefaultTagChangesOnlyToAServedAndComparedVersion) {
  for (const char* model_tag : {"", "new", "new"}) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = model_tag})));
  }
  EXPECT_THAT(ChangeDefaultTag(index_, "other", 0, {1}), IsError(kFailedPrecondition, "other"));
  EXPECT_THAT(ChangeDefaultTag(index_, "new", 2, {1}),
              IsError(absl::StatusCode::kUnavailable, "changed"));
  const uint64_t epoch = index_.epoch();
  ASSERT_OK(ChangeDefaultTag(index_, "new", 3, {1}));
  EXPECT_EQ(FindServedVersion(index_, ""), 3);
  EXPECT_GT(index_.epoch(), epoch);
  ASSERT_OK(PublishAutomatically(RegisterVersion()));
  EXPECT_EQ(FindServedVersion(index_, ""), 3);
}

TEST_F(ReconcilerTest, ACompactionTakesOverOnlyTheRoleOfItsVersion) {
  PublishVersions(2);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  for (const uint64_t version : {1, 2, 3}) {
    ASSERT_OK(PublishAutomatically(RegisterCompaction(version)));
  }
  EXPECT_EQ(index_.tags().at("").previous_version(), 4);
  EXPECT_EQ(GetCurrentVersion(), 5);
  EXPECT_EQ(index_.tags().at("").canary_version(), 6);
}

TEST_F(ReconcilerTest, ACompactionUndoesNoRollbackOrHold) {
  PublishVersions(2);
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterCompaction(2)));
  const uint64_t late_compaction = RegisterCompaction(2);
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  ASSERT_OK(PublishAutomatically(late_compaction));
  EXPECT_EQ(GetCurrentVersion(), 1);
  EXPECT_THAT(RollBackVersion(index_, "", catalog_), IsError(kFailedPrecondition, "already"));
  ASSERT_OK(PublishAutomatically(RegisterCompaction(1)));
  EXPECT_EQ(GetCurrentVersion(), 5);
  EXPECT_TRUE(IsPublicationHeld(index_, ""));
}

TEST_F(ReconcilerTest, ACompactionNeitherBlocksNorReplacesABuildThatStartedEarlier) {
  PublishVersions(1);
  const uint64_t build = RegisterVersion();
  ASSERT_OK(PublishAutomatically(RegisterCompaction(1)));
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterCompaction(3)));
  ASSERT_OK(RequestAutomaticPublication(index_, build));
  const uint64_t compaction = RegisterCompaction(3);
  EXPECT_THAT(RequestAutomaticPublication(index_, compaction),
              IsError(absl::StatusCode::kUnavailable, "loading"));
  RunRounds();
  ASSERT_OK(PublishAutomatically(compaction));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(build, compaction));
  EXPECT_THAT(PublishAutomatically(RegisterCompaction(3)),
              IsError(kFailedPrecondition, "no longer loaded"));
}

TEST_F(ReconcilerTest, ARebuildReplacesACompactionOfItsLists) {
  PublishVersions(2);
  const uint64_t rebuild = RegisterVersion({.rebuilt_version = 2});
  ASSERT_OK(PublishAutomatically(RegisterCompaction(2)));
  ASSERT_OK(PublishAutomatically(rebuild));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(rebuild, 1));
}

TEST_F(ReconcilerTest, ACorrectionReplacesTheCompactionsOfItsExpiredBase) {
  PublishVersions(1);
  CompactServedVersion(9);
  ASSERT_FALSE(index_.versions().contains(2));
  const uint64_t recalibration =
      RegisterVersion({.recalibrated_version = 2, .original_version = 1, .base_build_version = 2});
  ASSERT_OK(PublishAutomatically(recalibration));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(recalibration));

  CompactServedVersion(8);
  const uint64_t rebuild =
      RegisterVersion({.rebuilt_version = 2, .original_version = recalibration});
  ASSERT_OK(PublishAutomatically(rebuild));
  EXPECT_EQ(GetInputVersion(index_.versions().at(rebuild)), 1);
}

TEST_F(ReconcilerTest, ABuildIsPublishedAsItsLatestStoredCompaction) {
  PublishVersions(1);
  const uint64_t build = RegisterVersion({.has_build_log_entry = true});
  const uint64_t later_build = RegisterVersion();
  uint64_t compaction = build;
  for (int count = 0; count < 5; ++count) compaction = CompactStoredVersion(compaction);
  EXPECT_EQ(GetCurrentVersion(), 1);
  ASSERT_OK(PublishAutomatically(build));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(compaction, 1));
  EXPECT_EQ(FindBuildLogEntry(index_, build)->state(), pb::BuildLogEntry::STATE_PUBLISHED);
  // The number of the compaction does not make it obsolete.
  EXPECT_OK(PublishAutomatically(later_build));
}

TEST_F(ReconcilerTest, StoredBuildsDoNotExpireACorrectionThatIsBeingCompacted) {
  PublishVersions(5);
  const uint64_t rebuild = RegisterVersion({.rebuilt_version = 5, .has_build_log_entry = true});
  uint64_t compaction = rebuild;
  for (int count = 0; count < 5; ++count) compaction = CompactStoredVersion(compaction);
  ASSERT_OK(RequestAutomaticPublication(index_, rebuild));
  RunRounds();
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(compaction, 4));
}

TEST_F(ReconcilerTest, ACompactionDoesNotExpireBeforeItRequestsItsPublication) {
  PublishVersions(2);
  const uint64_t compaction =
      RegisterVersion({.rebuilt_version = 1, .compacted_version = 1, .has_build_log_entry = true});
  for (int count = 0; count < 4; ++count) RegisterVersion({.recalibrated_version = 2});
  RunRound();
  EXPECT_OK(PublishAutomatically(compaction));
}

TEST_F(ReconcilerTest, UnloadStopsABuildThatIsBeingCompacted) {
  PublishVersions(1);
  const uint64_t build = RegisterVersion({.has_build_log_entry = true});
  const uint64_t compaction = CompactStoredVersion(build);
  ASSERT_OK(ApplyUnload(build));
  ASSERT_OK(RequestAutomaticPublication(index_, build));
  EXPECT_THAT(GetPublicationResult(index_, compaction), IsError(kFailedPrecondition, "unloaded"));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(1));
}

TEST_F(ReconcilerTest, UnloadOfACanaryActsOnItsLoadingOrLoadedCompaction) {
  PublishVersions(1);
  for (const bool has_loaded : {false, true}) {
    const uint64_t canary = RegisterVersion();
    ASSERT_OK(PublishInMode(canary, v1::PUBLISH_MODE_LOAD));
    ASSERT_OK(RequestAutomaticPublication(index_, RegisterCompaction(canary)));
    if (has_loaded) RunRounds();
    ASSERT_OK(ApplyUnload(canary));
    EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(1));
  }
}

TEST_F(ReconcilerTest, ACommandMayNameAnExpiredCompaction) {
  PublishVersions(1);
  CompactServedVersion(8);
  const uint64_t compaction = GetCurrentVersion();
  EXPECT_THAT(ListReplacedVersions(index_, compaction), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  PublishVersions(1);
  ASSERT_FALSE(index_.versions().contains(2));
  v1::PublishRequest request;
  request.set_version(2);
  ASSERT_OK(RequestPublication(index_, request));
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), compaction);
}

TEST_F(ReconcilerTest, PublishingARefusedCompactionOfTheStandbyDoesNotServeIt) {
  PublishVersions(2);
  index_.set_drive_quota_bytes(1);
  const uint64_t first = RegisterCompaction(1);
  const uint64_t second = RegisterCompaction(1);
  for (const uint64_t compaction : {first, second}) {
    index_.mutable_versions()->at(compaction).mutable_summary()->set_list_bytes(kShardBytes);
    EXPECT_THAT(PublishAutomatically(compaction),
                IsError(absl::StatusCode::kResourceExhausted, "the controller repeats"));
  }
  index_.clear_drive_quota_bytes();
  ASSERT_OK(PublishManually(second));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(2, second));
  EXPECT_THAT(PublishManually(first), IsError(kFailedPrecondition, "obsolete compaction"));
}

TEST_F(ReconcilerTest, PublishingALoadingCompactionOfTheStandbyIsRefused) {
  PublishVersions(2);
  const uint64_t compaction = RegisterCompaction(1);
  ASSERT_OK(RequestAutomaticPublication(index_, compaction));
  EXPECT_THAT(PublishManually(compaction), IsError(kFailedPrecondition, "name version 1"));
  ASSERT_OK(PublishManually(1));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, AnAutomaticRequestUndoesNoRollbackAndNoUnpublish) {
  v1::PublishRequest request;
  request.set_is_automatic(true);
  PublishVersions(2);
  const uint64_t canary = RegisterVersion();
  ASSERT_OK(PublishInMode(canary, v1::PUBLISH_MODE_LOAD));
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_THAT(PublishManually(canary, request), IsError(kFailedPrecondition, "holds"));
  ReleaseHold(index_, {});
  EXPECT_THAT(PublishManually(2, request), IsError(kFailedPrecondition, "withdrawn"));
  ASSERT_OK(PublishManually(canary, request));
  EXPECT_OK(PublishManually(canary, request));
  EXPECT_EQ(GetCurrentVersion(), canary);

  const uint64_t unpublished_build = RegisterVersion();
  index_.set_last_reserved_version(unpublished_build);
  ASSERT_OK(UnpublishTag(index_, ""));
  EXPECT_THAT(PublishManually(unpublished_build, request),
              IsError(kFailedPrecondition, "unpublished"));
}

TEST_F(ReconcilerTest, AHoldDoesNotStopTheCorrectionOfTheServedVersion) {
  PublishVersions(2);
  const uint64_t withdrawn_correction = RegisterVersion({.recalibrated_version = 2});
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_THAT(PublishAutomatically(withdrawn_correction), IsError(kFailedPrecondition, "lists"));
  EXPECT_OK(PublishAutomatically(RegisterVersion({.recalibrated_version = 1})));
  EXPECT_OK(PublishAutomatically(RegisterVersion({.rebuilt_version = 1})));
  EXPECT_THAT(PublishAutomatically(RegisterVersion()), IsError(kFailedPrecondition, "holds"));
}

TEST_F(ReconcilerTest, CompactionsExpireNoBuild) {
  PublishVersions(4);
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(PublishAutomatically(RegisterCompaction(GetCurrentVersion())));
  }
  EXPECT_EQ(index_.tags().at("").previous_version(), 3);
  EXPECT_TRUE(index_.versions().contains(1) && index_.versions().contains(2));
  RegisterCompaction(GetCurrentVersion());
  EXPECT_EQ(FollowCompactions(index_, 4), GetCurrentVersion());
  EXPECT_EQ(FollowCompactions(index_, 3), 3);
  EXPECT_LT(index_.versions_size(), 10);
}

TEST_F(ReconcilerTest, AVersionThatLacksTrimmedWritesIsNotLoaded) {
  const uint64_t version = RegisterVersion();
  index_.set_trimmed_revision(1);
  for (const absl::Status& status : {PublishAutomatically(version), PublishManually(version),
                                     PublishInMode(version, v1::PUBLISH_MODE_LOAD)}) {
    EXPECT_THAT(status, IsError(kFailedPrecondition, "would lose writes"));
  }
}

TEST_F(ReconcilerTest, AHoldOfAllTagsCanBeReleasedForOne) {
  for (const char* model_tag : {"a", "b"}) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = model_tag})));
  }
  index_.set_is_publication_held(true);
  v1::ReleaseRequest request;
  request.set_model_tag("a");
  ReleaseHold(index_, request);
  EXPECT_FALSE(IsPublicationHeld(index_, "a"));
  EXPECT_TRUE(IsPublicationHeld(index_, "b"));
}

TEST_F(ReconcilerTest, ASpaceComparisonWithAReplacedVersionMustBeRepeated) {
  PublishVersions(2);
  v1::PublishRequest request;
  request.set_version(RegisterVersion());
  EXPECT_THAT(RequestPublication(index_, request, VersionComparison{.replaced_version = 1}),
              IsError(absl::StatusCode::kUnavailable, "changed"));
  EXPECT_OK(RequestPublication(index_, request, VersionComparison{.replaced_version = 2}));
}

TEST_F(ReconcilerTest, TheSwitchToALoadedVersionNeedsNoSpaceComparison) {
  PublishVersions(1);
  ASSERT_OK(RequestAutomaticPublication(
      index_, RegisterVersion(),
      {.comparison = VersionComparison{.replaced_version = 1, .has_same_space = true}}));
  RunRounds();
  EXPECT_TRUE(HaveSameKnownSpace(index_, 1, 2));
  ASSERT_OK(PublishManually(1));
  index_.mutable_tags()->at("").set_is_rolled_back(true);
  EXPECT_TRUE(HaveSameKnownSpace(index_, 2, 1));

  for (const absl::Status& refusal : {absl::OkStatus(), absl::FailedPreconditionError("changed")}) {
    v1::PublishRequest request;
    request.set_version(RegisterVersion());
    request.set_mode(v1::PUBLISH_MODE_LOAD);
    ASSERT_OK(RequestPublication(index_, request, VersionComparison{1, refusal, refusal.ok()}));
    EXPECT_EQ(HaveSameKnownSpace(index_, request.version(), 1), refusal.ok());
  }
}

TEST_F(ReconcilerTest, ACanarySurvivesARecalibrationButNotAnotherBuild) {
  PublishVersions(1);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(1, 2));
  ASSERT_OK(PublishAutomatically(RegisterVersion({.recalibrated_version = 1})));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(3, 2));
  PublishVersions(1);
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(4, 3));
}

TEST_F(ReconcilerTest, ARecalibrationWaitsForALoadingCanary) {
  PublishVersions(1);
  v1::PublishRequest request;
  request.set_version(RegisterVersion());
  request.set_mode(v1::PUBLISH_MODE_LOAD);
  ASSERT_OK(RequestPublication(index_, request));
  const uint64_t version = RegisterVersion({.recalibrated_version = 1});
  EXPECT_THAT(PublishAutomatically(version), IsError(absl::StatusCode::kUnavailable, "canary 2"));
  RunRounds();
  ASSERT_OK(PublishAutomatically(version));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(3, 2));
}

TEST_F(ReconcilerTest, UnloadStopsAnAutomaticPublicationThatHasNotStarted) {
  PublishVersions(1);
  const uint64_t version = RegisterVersion({.recalibrated_version = 1});
  pb::BuildLogEntry& build = *index_.add_build_log();
  build.set_version(version);
  ASSERT_OK(ApplyUnload(version));
  EXPECT_FALSE(index_.versions().at(version).has_refusal());

  build.set_should_publish(true);
  ASSERT_OK(ApplyUnload(version));
  EXPECT_THAT(PublishAutomatically(version),
              IsError(absl::StatusCode::kFailedPrecondition, "it was unloaded"));
  EXPECT_EQ(GetCurrentVersion(), 1);
  ASSERT_OK(PublishManually(version));
  EXPECT_EQ(GetCurrentVersion(), version);
}

TEST_F(ReconcilerTest, ACanaryNeverDisplacesAPublication) {
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  EXPECT_EQ(GetCurrentVersion(), 0);
  ASSERT_OK(PublishInMode(1, v1::PUBLISH_MODE_UNLOAD));
  EXPECT_THAT(index_.tags(), IsEmpty());
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterVersion()));
  EXPECT_THAT(PublishInMode(1, v1::PUBLISH_MODE_LOAD),
              IsError(kFailedPrecondition, "being published"));
  RunRounds();
  EXPECT_THAT(PublishInMode(2, v1::PUBLISH_MODE_UNLOAD),
              IsError(kFailedPrecondition, "not a canary"));
  EXPECT_EQ(GetCurrentVersion(), 2);
}

TEST_F(ReconcilerTest, UnloadStopsAPublication) {
  PublishVersions(1);
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterVersion()));
  EXPECT_THAT(PublishInMode(2, v1::PUBLISH_MODE_UNLOAD),
              IsError(kFailedPrecondition, "it was unloaded"));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(1));
}

TEST_F(ReconcilerTest, ExpiresTheOldestUnloadedVersions) {
  PublishVersions(7);
  EXPECT_THAT(ListVersions(), UnorderedElementsAre(3, 4, 5, 6, 7));
}

TEST_F(ReconcilerTest, KeepsTheLastServedVersionOfAnUnpublishedTag) {
  PublishVersions(2);
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  ASSERT_OK(UnpublishTag(index_, ""));
  for (int count = 0; count < 5; ++count) RegisterVersion();
  RunRounds();
  EXPECT_THAT(ListVersions(), ElementsAre(1, 5, 6, 7));
  EXPECT_OK(PublishManually(1));
  ReleaseHold(index_, {});
  PublishVersions(2);
  EXPECT_THAT(ListVersions(), ElementsAre(5, 6, 7, 8, 9));
}

TEST_F(ReconcilerTest, AVersionOfAnotherSpaceWaitsUntilAllNodesAreUpgraded) {
  const auto publish_other_space = [&] {
    const uint64_t version = RegisterVersion();
    index_.mutable_versions()->at(version).set_space_id(version);
    return PublishAutomatically(version);
  };
  EXPECT_THAT(publish_other_space(), IsError(kFailedPrecondition, "upgrade a, b, c, d first"));
  for (auto& [node_id, node] : nodes_) node.set_release("0.6.0");
  EXPECT_OK(publish_other_space());
}

TEST_F(ReconcilerTest, CorrectionsOfDriftDoNotDisplaceStoredBuilds) {
  RegisterVersion();
  PublishVersions(2);
  RegisterVersion();
  RegisterVersion();
  for (int count = 0; count < 9; ++count) {
    VersionSpec spec{.recalibrated_version = GetCurrentVersion()};
    if (count % 2 == 1) {
      spec = {.rebuilt_version =
                  index_.versions().at(GetCurrentVersion()).summary().build_version()};
    }
    const uint64_t version = RegisterVersion(spec);
    RunRound();
    ASSERT_OK(PublishAutomatically(version));
  }
  EXPECT_THAT(ListVersions(), ElementsAre(1, 2, 4, 5, 14));

  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_THAT(PublishAutomatically(RegisterVersion({.recalibrated_version = 14})),
              IsError(kFailedPrecondition, "uses the lists of version 14"));
  EXPECT_THAT(ListVersions(), ElementsAre(1, 2, 4, 5, 14, 15));
}

TEST_F(ReconcilerTest, StoredBuildsDoNotExpireABuildBeforeItRequestsItsPublication) {
  PublishVersions(1);
  const uint64_t version = RegisterVersion();
  pb::BuildLogEntry& build = *index_.add_build_log();
  build.set_version(version);
  build.set_should_publish(true);
  build.set_state(pb::BuildLogEntry::STATE_REGISTERED);
  for (int count = 0; count < 5; ++count) RegisterVersion();
  RunRound();
  EXPECT_OK(PublishAutomatically(version));
}

TEST_F(ReconcilerTest, ABuildThatStartedBeforeAnUnpublishIsNotPublished) {
  PublishVersions(1);
  const uint64_t version = RegisterVersion();
  ASSERT_OK(UnpublishTag(index_, ""));
  EXPECT_THAT(PublishAutomatically(version), IsError(kFailedPrecondition, "unpublished"));
  EXPECT_EQ(GetCurrentVersion(), 0);
  PublishVersions(1);
}

TEST_F(ReconcilerTest, APublicationWithoutSpaceUnloadsNothing) {
  SetDriveCapacity(7);
  PublishVersions(2);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  const uint64_t version = RegisterVersion();
  index_.mutable_versions()->at(version).mutable_shards(0)->set_list_bytes(7 * kShardBytes);
  for (const v1::PublishMode mode : {v1::PUBLISH_MODE_SERVE, v1::PUBLISH_MODE_LOAD}) {
    v1::PublishRequest request;
    request.set_mode(mode);
    request.set_discard_rollback_version(true);
    EXPECT_THAT(PublishManually(version, request),
                IsError(absl::StatusCode::kResourceExhausted, "too little drive space"));
    EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(2, 1, 3));
  }
}

TEST_F(ReconcilerTest, ACanaryYieldsItsSpaceAndIsLoadedAgainAfterARefusal) {
  SetDriveCapacity(7);
  PublishVersions(2);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterVersion()));
  RunRound();
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(2, 1, 4));
  RefusePublication(index_, 4, absl::FailedPreconditionError("no replica can load it"));
  RunRounds();
  EXPECT_EQ(index_.tags().at("").canary_version(), 3);
}

TEST_F(ReconcilerTest, ADisplacedCanaryIsLoadedAgainHoweverThePublicationEnds) {
  SetDriveCapacity(7);
  PublishVersions(2);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  ASSERT_OK(RequestAutomaticPublication(index_, RegisterVersion()));
  RunRound();
  const pb::IndexRecord displaced_index = index_;
  ASSERT_THAT(ListLoadedVersions(index_), ElementsAre(2, 1, 4));
  const std::map<std::string, std::function<absl::Status()>> commands = {
      {"unload", [&] { return ApplyUnload(4); }},
      {"rollback", [&] { return RollBackVersion(index_, "", catalog_); }},
      {"publish the served version", [&] { return PublishManually(2); }},
      {"supersede and unload", [&] {
         RETURN_IF_ERROR(RequestAutomaticPublication(index_, RegisterVersion()));
         return ApplyUnload(5);
       }}};
  for (const auto& [name, run_command] : commands) {
    index_ = displaced_index;
    ASSERT_OK(run_command());
    RunRounds();
    EXPECT_EQ(index_.tags().at("").canary_version(), 3) << name;
  }
}

TEST_F(ReconcilerTest, LoadingACanaryKeepsTheResultOfItsPublication) {
  PublishVersions(3);
  const uint64_t version = RegisterVersion({.vector_count = 50});
  ASSERT_THAT(PublishAutomatically(version), IsError(kFailedPrecondition, "fewer"));
  v1::PublishRequest request;
  request.set_version(version);
  request.set_mode(v1::PUBLISH_MODE_LOAD);
  request.set_request_id("first");
  ASSERT_OK(RequestPublication(index_, request));
  EXPECT_EQ(FindRequestResult(index_, request), std::nullopt);
  RunRounds();
  EXPECT_EQ(FindRequestResult(index_, request), absl::OkStatus());
  EXPECT_THAT(GetPublicationResult(index_, version), IsError(kFailedPrecondition, "fewer"));

  request.set_version(1);
  request.set_request_id("second");
  ASSERT_OK(RequestPublication(index_, request));
  RefusePublication(index_, 1, absl::FailedPreconditionError("damaged"));
  EXPECT_THAT(FindRequestResult(index_, request).value_or(absl::OkStatus()),
              IsError(kFailedPrecondition, "damaged"));
  EXPECT_OK(GetPublicationResult(index_, 1));
}

TEST_F(ReconcilerTest, ACanarySurvivesARebuildAfterDrift) {
  PublishVersions(2);
  ASSERT_OK(PublishInMode(RegisterVersion(), v1::PUBLISH_MODE_LOAD));
  ASSERT_OK(PublishAutomatically(RegisterVersion({.rebuilt_version = 2})));
  EXPECT_THAT(ListLoadedVersions(index_), ElementsAre(4, 1, 3));
}

TEST_F(ReconcilerTest, RollbackWithoutATagIgnoresTagsThatAreNotServed) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = "old"})));
  }
  for (const char* model_tag : {"new", ""}) {
    ASSERT_OK(PublishInMode(RegisterVersion({.model_tag = model_tag}), v1::PUBLISH_MODE_LOAD));
  }
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_EQ(GetCurrentVersion("old"), 1);
}

TEST_F(ReconcilerTest, MovesAShardWhoseReplicasAreAllOnAStuckMinority) {
  AddNode("e");
  stalled_nodes_ = {"a", "b"};
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  RunRound(options_.straggler_timeout - seconds(1));
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 0);
  RunRound(seconds(1));
  RunRounds();
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, RefusesAVersionIfTheShardOfAFailingMinorityFitsNowhereElse) {
  AddNode("e");
  SetDriveCapacity(3);
  nodes_["e"].set_drive_capacity_bytes(2 * kShardBytes);
  for (const char* node_id : {"a", "b"}) {
    FailItem(node_id, 1, absl::UnavailableError("the store is unreachable"));
    nodes_[node_id].mutable_failures(0)->clear_is_persistent();
  }
  EXPECT_FALSE(PublishAutomatically(RegisterVersion()).ok());
  RunRound(options_.straggler_timeout);
  EXPECT_THAT(GetPublicationResult(index_, 1),
              IsError(kFailedPrecondition, "the store is unreachable"));
}

TEST_F(ReconcilerTest, ADroppedIndexRefusesEarlierBuildsAndKeepsItsCounters) {
  PublishVersions(1);
  index_.set_last_reserved_version(2);
  ClearIndex(index_);
  EXPECT_TRUE(IsDropped(index_));
  EXPECT_THAT(AddVersion(index_, 2, {}), IsError(kFailedPrecondition, "not reserved"));
  PublishVersions(1);
  EXPECT_EQ(GetCurrentVersion(), 3);
  EXPECT_EQ(index_.epoch(), 3);
}

TEST_F(ReconcilerTest, ReplacesALostNodeOnlyAfterTheDelay) {
  PublishVersions(1);
  KillNode("b");
  RunRounds();
  RunRound(options_.node_replacement_delay - seconds(1));
  RunRounds();
  EXPECT_EQ(CountReplicas("b"), 2);
  RunRound(seconds(1));
  RunRounds();
  EXPECT_EQ(CountReplicas("b"), 0);
  EXPECT_EQ(CountReplicas("a") + CountReplicas("c") + CountReplicas("d"), 8);
}

TEST_F(ReconcilerTest, ADrainingNodeServesUntilItsReplacementsAreReady) {
  PublishVersions(1);
  auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes("b");
  catalog_.cluster.record = cluster;
  stalled_nodes_ = {"a", "c", "d"};
  RunRounds();
  EXPECT_EQ(CountReplicas("b"), 2);
  EXPECT_EQ(DescribeNode(nodes_.at("b"), catalog_).state(), v1::NODE_STATE_DRAINING);
  stalled_nodes_.clear();
  RunRounds();
  EXPECT_EQ(DescribeNode(nodes_.at("b"), catalog_).state(), v1::NODE_STATE_DRAINED);
}

TEST_F(ReconcilerTest, ADrainReportsAnUnreachableStoreOrADownReplica) {
  PublishVersions(1);
  const auto replicas = index_.placements().at(100).nodes();
  auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes(replicas[0]);
  catalog_.cluster.record = cluster;
  const auto describe_draining_node = [&] {
    RunRounds();
    return DescribeNode(nodes_.at(replicas[0]), catalog_);
  };
  for (const auto& error :
       {absl::ResourceExhaustedError("space"), absl::UnavailableError("store")}) {
    for (auto& [node_id, node] : nodes_) {
      node.clear_failures();
      FailItem(node_id, 100, error);
      node.mutable_failures(0)->set_is_persistent(false);
    }
    EXPECT_EQ(describe_draining_node().has_failed_replacement(), absl::IsUnavailable(error));
  }

  for (auto& [node_id, node] : nodes_) node.clear_failures();
  stalled_nodes_.clear();
  KillNode(replicas[1]);
  const v1::NodeInfo node = describe_draining_node();
  EXPECT_EQ(node.state(), v1::NODE_STATE_DRAINING);
  EXPECT_TRUE(node.has_failed_replacement());
  EXPECT_THAT(node.errors(),
              testing::Contains(testing::HasSubstr("node " + replicas[1] + " is down")));
}

TEST_F(ReconcilerTest, NodesThatReturnOneByOneAfterATotalOutageKeepTheirReplicas) {
  PublishVersions(1);
  for (const auto& [node_id, node] : nodes_) KillNode(node_id);
  RunRound();
  RunRound(2 * FleetOptions().node_replacement_delay);
  for (const char* node_id : {"a", "b", "c"}) {
    AddNode(node_id);
    stalled_nodes_.erase(node_id);
    RunRounds();
    for (const auto& [other_id, node] : nodes_) EXPECT_EQ(CountReplicas(other_id), 2);
  }
  RunRound(FleetOptions().node_replacement_delay);
  RunRounds();
  EXPECT_EQ(CountReplicas("d"), 0);
}

TEST_F(ReconcilerTest, LostNodesKeepTheirReplicasWhileTooFewNodesCanReplaceThem) {
  PublishVersions(1);
  for (const char* node_id : {"b", "c", "d"}) KillNode(node_id);
  RunRound();
  RunRound(FleetOptions().node_replacement_delay);
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), 4);
  for (const char* node_id : {"b", "c", "d"}) EXPECT_EQ(CountReplicas(node_id), 2);
}

TEST_F(ReconcilerTest, ADrainKeepsItsReplicasUntilLostNodesAreRemoved) {
  PublishVersions(1);
  KillNode("c");
  KillNode("d");
  RunRound();
  RunRound(FleetOptions().node_replacement_delay);
  RunRounds();
  auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes("a");
  catalog_.cluster.record = cluster;
  RunRounds();
  EXPECT_EQ(DescribeNode(nodes_.at("a"), catalog_).unmoved_shard_count(), 4);
  EXPECT_THAT(DescribeNode(nodes_.at("a"), catalog_).errors(),
              testing::Contains(testing::HasSubstr("node c is down")));

  for (const char* node_id : {"c", "d"}) {
    nodes_.erase(node_id);
    catalog_.nodes.erase(node_id);
  }
  RunRounds();
  EXPECT_EQ(DescribeNode(nodes_.at("a"), catalog_).state(), v1::NODE_STATE_DRAINED);
}

TEST_F(ReconcilerTest, ADownNodeDoesNotDelayTheDrainOfAShardWithEnoughReadyReplicas) {
  PublishVersions(1);
  for (auto& [shard_id, placement] : *index_.mutable_placements()) {
    placement.clear_nodes();
    for (const char* node_id : {"a", "b", "c"}) placement.add_nodes(node_id);
    placement.set_min_replica_count(3);
  }
  RunRound();
  KillNode("c");
  stalled_nodes_.insert("d");
  auto cluster = std::make_shared<pb::ClusterRecord>(*catalog_.cluster);
  cluster->add_draining_nodes("a");
  catalog_.cluster.record = cluster;
  RunRounds();
  EXPECT_EQ(CountReplicas("a"), 4);
  EXPECT_FALSE(DescribeNode(nodes_.at("a"), catalog_).has_failed_replacement());
  stalled_nodes_.erase("d");
  RunRounds();
  EXPECT_EQ(DescribeNode(nodes_.at("a"), catalog_).state(), v1::NODE_STATE_DRAINED);
  EXPECT_EQ(CountReplicas("c"), 4);
}

TEST_F(ReconcilerTest, AddsReplicasForSustainedLoadOnly) {
  PublishVersions(1);
  const std::vector<double> even_rates(4, 25e3);
  const std::vector<double> skewed_rates = {70e3, 10e3, 10e3, 10e3};
  RunLoad(even_rates, 300);
  RunLoad(skewed_rates, 20);
  RunLoad(even_rates, 300);
  for (const auto& [node_id, node] : nodes_) EXPECT_EQ(CountReplicas(node_id), 2);

  RunLoad(skewed_rates, 600);
  EXPECT_THAT(index_.placements().at(100).nodes(), SizeIs(3));
  RunLoad(even_rates, 600);
  EXPECT_THAT(index_.placements().at(100).nodes(), SizeIs(2));
}

TEST_F(ReconcilerTest, IgnoresTheSkewOfLightLoad) {
  PublishVersions(1);
  RunLoad({1000, 0, 0, 0}, 600);
  for (const auto& [node_id, node] : nodes_) EXPECT_EQ(CountReplicas(node_id), 2);
}

TEST_F(ReconcilerTest, ARebuildAfterDriftKeepsTheRollbackVersion) {
  PublishVersions(2);
  ASSERT_OK(PublishAutomatically(RegisterVersion({.rebuilt_version = 2})));
  EXPECT_EQ(GetCurrentVersion(), 3);
  ASSERT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, ARebuildAfterDriftReplacesOnlyTheVersionThatItRebuilds) {
  PublishVersions(2);
  const uint64_t rebuild = RegisterVersion({.rebuilt_version = 2});
  ASSERT_OK(PublishManually(1));
  EXPECT_THAT(PublishAutomatically(rebuild), IsError(kFailedPrecondition, "rebuilds version 2"));
  EXPECT_EQ(GetCurrentVersion(), 1);
}

TEST_F(ReconcilerTest, DeletingAModelTagFreesItsVersionsAndPlacements) {
  for (const char* model_tag : {"old", "old", "new"}) {
    ASSERT_OK(PublishAutomatically(RegisterVersion({.model_tag = model_tag})));
  }
  RegisterVersion({.model_tag = "never-served"});
  ASSERT_OK(DeleteTag(index_, "old"));
  ASSERT_OK(DeleteTag(index_, "never-served"));
  RunRounds();
  EXPECT_THAT(index_.versions(), SizeIs(1));
  EXPECT_THAT(index_.placements(), SizeIs(4));
  EXPECT_EQ(GetCurrentVersion("new"), 3);
  EXPECT_THAT(DeleteTag(index_, "old"), IsError(absl::StatusCode::kNotFound, "old"));
}

TEST_F(ReconcilerTest, AFullRecordRefusesNewVersionsButNotARollback) {
  PublishVersions(3);
  const uint64_t large_version = RegisterVersion({.model_tag = "large"});
  index_.mutable_versions()
      ->at(large_version)
      .mutable_refusal()
      ->mutable_message()
      ->resize(1 << 20);
  index_.set_last_reserved_version(large_version + 1);
  const auto is_full = IsError(absl::StatusCode::kResourceExhausted, "--delete-versions");
  EXPECT_THAT(AddVersion(index_, large_version + 1, {}), is_full);
  EXPECT_THAT(PublishManually(1), is_full);
  EXPECT_OK(RollBackVersion(index_, "", catalog_));
  EXPECT_OK(PublishManually(3));

  ASSERT_OK(DeleteTag(index_, "large"));
  EXPECT_OK(PublishManually(1));
}

}  // namespace
}  // namespace flashvec
