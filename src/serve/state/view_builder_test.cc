#include "serve/state/view_builder.h"

#include <gtest/gtest.h>

#include "catalog/records.h"
#include "serve/testing/built_version.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Node "a" is this node. Nodes "b" and "c" hold shard 0 of the served version 1.
class ViewBuilderTest : public ::testing::Test {
 protected:
  ViewBuilderTest() {
    index_.set_name("test");
    index_.set_change_count(5);
    index_.set_epoch(3);
    index_.set_last_reserved_version(1);
    index_.set_default_tag_state(pb::IndexRecord::DEFAULT_TAG_STATE_SET);
    (*index_.mutable_tags())[""].set_current_version(1);
    (*index_.mutable_versions())[1].mutable_summary()->set_manifest_checksum(manifest_id_);
    state_.versions[manifest_id_].value = GetVersion().data;
    nodes_["a"].set_id("a");
    for (const char* node_id : {"b", "c"}) {
      (*index_.mutable_placements())[shard_id_].add_nodes(node_id);
      pb::NodeRecord& node = nodes_[node_id];
      node.set_id(node_id);
      node.add_loaded_items(std::min(manifest_id_, shard_id_));
      node.add_loaded_items(std::max(manifest_id_, shard_id_));
    }
  }

  Catalog CreateCatalog() const {
    Catalog catalog;
    catalog.leased_nodes = leased_nodes_;
    catalog.indexes["test"].record = std::make_shared<pb::IndexRecord>(index_);
    const auto cluster = std::make_shared<pb::ClusterRecord>();
    cluster->set_term(1);
    catalog.cluster.record = cluster;
    for (const auto& [node_id, node] : nodes_) {
      cluster->add_members(node_id);
      catalog.nodes[node_id].record = std::make_shared<pb::NodeRecord>(node);
    }
    return catalog;
  }

  const IndexView& ApplyCatalog(const Catalog& update) {
    catalog_ = MergeCatalogs(catalog_, update, CreateCatalog());
    view_ = BuildView(view_, catalog_, state_, nodes_.at("a"));
    return view_.indexes.at("test");
  }

  const ShardRoute& BuildRoute() { return ApplyCatalog(CreateCatalog()).versions.at(1).shards[0]; }

  static constexpr MemberIndex kMemberB = 1;
  static constexpr MemberIndex kMemberC = 2;
  const uint64_t manifest_id_ = GetVersion().manifest_ref.checksum();
  const uint64_t shard_id_ = GetVersion().data->shard_ids()[0];
  pb::IndexRecord index_;
  std::map<std::string, pb::NodeRecord> nodes_;
  std::set<std::string, std::less<>> leased_nodes_ = {"a", "b", "c"};
  LoadedState state_;
  Catalog catalog_;
  ServingView view_{.members = {{.id = "a"}}};
};

TEST_F(ViewBuilderTest, RoutesOnlyToNodesThatHaveLoadedTheShardAndTheManifest) {
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberB, kMemberC));
  nodes_["b"].clear_loaded_items();
  nodes_["b"].add_loaded_items(shard_id_);
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
  EXPECT_THAT(BuildRoute().fallback_replicas, IsEmpty());
}

TEST_F(ViewBuilderTest, WithStaleNodeRecordsEveryAssignedReplicaIsAFallback) {
  nodes_["b"].clear_loaded_items();
  const ServingView view =
      BuildView(view_, CreateCatalog(), state_, nodes_.at("a"), /*are_node_records_stale=*/true);
  EXPECT_THAT(view.indexes.at("test").versions.at(1).shards[0].fallback_replicas,
              ElementsAre(kMemberB));
}

TEST_F(ViewBuilderTest, AnExpiredLeaseDemotesARouteButDoesNotRemoveIt) {
  leased_nodes_.clear();
  EXPECT_THAT(BuildRoute().fallback_replicas, ElementsAre(kMemberB, kMemberC));
}

TEST_F(ViewBuilderTest, WithdrawnAndDegradedReplicasAreFallbacks) {
  nodes_["b"].set_is_withdrawn(true);
  nodes_["c"].add_degraded_shards(shard_id_);
  EXPECT_THAT(BuildRoute().replicas, IsEmpty());
  EXPECT_THAT(BuildRoute().fallback_replicas, ElementsAre(kMemberB, kMemberC));
}

TEST_F(ViewBuilderTest, AReplicaWithoutTheCurrentDenylistIsAFallback) {
  constexpr uint64_t kDenylistChecksum = UINT64_MAX;
  index_.mutable_denylist()->set_checksum(kDenylistChecksum);
  state_.denylists[kDenylistChecksum].value = std::make_shared<const Denylist>();
  nodes_["c"].add_loaded_items(kDenylistChecksum);
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
  EXPECT_THAT(BuildRoute().fallback_replicas, ElementsAre(kMemberB));
}

TEST_F(ViewBuilderTest, MemberIndicesSurviveMembershipChanges) {
  BuildRoute();
  nodes_.erase("b");
  EraseNode(*index_.mutable_placements()->at(shard_id_).mutable_nodes(), "b");
  nodes_["0"].set_id("0");
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
  EXPECT_EQ(view_.members[kMemberB].peer_address, "");
  EXPECT_EQ(view_.members.back().id, "0");
}

TEST_F(ViewBuilderTest, AnEmptyEtcdRemovesNoRoute) {
  BuildRoute();
  const IndexView& index = ApplyCatalog(Catalog());
  EXPECT_THAT(index.versions.at(1).shards[0].fallback_replicas, ElementsAre(kMemberB, kMemberC));
}

TEST_F(ViewBuilderTest, AnEarlierNodeRecordIsIgnoredUnlessTheNodeHasRestarted) {
  nodes_["b"].set_change_count(2);
  BuildRoute();
  nodes_["b"].set_change_count(1);
  nodes_["b"].clear_loaded_items();
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberB, kMemberC));
  nodes_["b"].set_incarnation(7);
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
}

TEST_F(ViewBuilderTest, TheRecordOfAReplacedProcessIsIgnoredUnlessThatProcessStillRuns) {
  pb::NodeRecord& node = nodes_["b"];
  node.set_incarnation(2);
  node.add_replaced_incarnations(1);
  BuildRoute();
  node.set_incarnation(1);
  node.clear_replaced_incarnations();
  node.clear_loaded_items();
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberB, kMemberC));
  node.add_replaced_incarnations(2);
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
}

TEST_F(ViewBuilderTest, RefusesQueriesUntilTheDenylistOfTheEpochIsLoaded) {
  index_.mutable_denylist()->set_checksum(9);
  state_.denylists[9].value = nullptr;
  EXPECT_THAT(ApplyCatalog(CreateCatalog()).SelectVersion(""),
              IsError(absl::StatusCode::kUnavailable, "epoch 3"));
  state_.denylists[9].value = std::make_shared<Denylist>();
  EXPECT_OK(ApplyCatalog(CreateCatalog()).SelectVersion(""));
}

TEST_F(ViewBuilderTest, AVersionInItsGracePeriodServesSubRequestsButIsNotReportedAsLoaded) {
  index_.mutable_tags()->at("").set_current_version(2);
  state_.versions[manifest_id_].unload_time = Clock::now();
  const IndexView& index = ApplyCatalog(CreateCatalog());
  EXPECT_NE(index.FindVersion(1), nullptr);
  EXPECT_THAT(index.SelectVersion(""), IsError(absl::StatusCode::kUnavailable, "not yet"));
  pb::NodeRecord record;
  RecordLoadedState(state_, Duration::zero(), record);
  EXPECT_THAT(record.loaded_items(), IsEmpty());
}

TEST_F(ViewBuilderTest, AStaleReplicaIsAFallback) {
  nodes_["b"].add_stale_manifests(manifest_id_);
  EXPECT_THAT(BuildRoute().replicas, ElementsAre(kMemberC));
  EXPECT_THAT(BuildRoute().fallback_replicas, ElementsAre(kMemberB));
}

TEST_F(ViewBuilderTest, AssignmentLacksAReplicaOnceNoHolderIsAvailable) {
  index_.mutable_versions()->at(1).add_shards()->set_id(shard_id_);
  index_.mutable_placements()->at(shard_id_).add_nodes("a");
  const auto lacks_replica = [&] {
    return ListAssignedShards(CreateCatalog(), "a", state_.versions).at(shard_id_).lacks_replica;
  };
  nodes_["b"].set_is_withdrawn(true);
  EXPECT_FALSE(lacks_replica());
  // A stale replica must not exempt another from node.write_memory_mb.
  nodes_["c"].add_stale_manifests(manifest_id_);
  EXPECT_FALSE(lacks_replica());
  nodes_["c"].set_is_withdrawn(true);
  EXPECT_TRUE(lacks_replica());
}

}  // namespace
}  // namespace flashvec
