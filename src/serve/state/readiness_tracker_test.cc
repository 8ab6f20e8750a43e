#include "serve/state/readiness_tracker.h"

#include <map>
#include <memory>

#include <gtest/gtest.h>

#include "catalog/records.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr auto kUnavailable = absl::StatusCode::kUnavailable;
constexpr uint64_t kFirstManifest = 10;
constexpr uint64_t kFirstShard = 11;
constexpr uint64_t kSecondManifest = 20;
constexpr uint64_t kSecondShard = 21;

// Node "a" is this node. It and node "b" are assigned the shards of two indexes, and have loaded
// the first index.
class ReadinessTrackerTest : public ::testing::Test {
 protected:
  ReadinessTrackerTest() {
    catalog_.cluster.record = cluster_;
    for (const char* node_id : {"a", "b"}) {
      cluster_->add_members(node_id);
      catalog_.leased_nodes.insert(node_id);
      nodes_[node_id].set_id(node_id);
      SetLoadedItems(node_id, {kFirstManifest, kFirstShard});
    }
    AddIndex("first", kFirstManifest, kFirstShard);
    AddIndex("second", kSecondManifest, kSecondShard);
  }

  void AddIndex(const std::string& name, uint64_t manifest_id, uint64_t shard_id) {
    const auto index = std::make_shared<pb::IndexRecord>();
    index->set_name(name);
    (*index->mutable_tags())[""].set_current_version(1);
    pb::VersionRecord& version = (*index->mutable_versions())[1];
    version.mutable_summary()->set_manifest_checksum(manifest_id);
    version.add_shards()->set_id(shard_id);
    for (const char* node_id : {"a", "b"}) {
      (*index->mutable_placements())[shard_id].add_nodes(node_id);
    }
    catalog_.indexes[name].record = index;
  }

  void SetLoadedItems(const std::string& node_id, const std::vector<uint64_t>& item_ids) {
    nodes_[node_id].mutable_loaded_items()->Assign(item_ids.begin(), item_ids.end());
  }

  void LoadAllItems(const std::string& node_id) {
    SetLoadedItems(node_id, {kFirstManifest, kFirstShard, kSecondManifest, kSecondShard});
  }

  void FailItem(uint64_t item_id) {
    pb::LoadFailure& failure = *nodes_["a"].add_failures();
    failure.set_item_id(item_id);
    *failure.mutable_error() = ToErrorRecord(absl::DataLossError("damaged object"));
  }

  absl::Status RegisterAndCheck() {
    for (const auto& [node_id, node] : nodes_) {
      catalog_.nodes[node_id].record = std::make_shared<pb::NodeRecord>(node);
    }
    return tracker_.CheckLoadedItems(catalog_, nodes_["a"]);
  }

  const std::shared_ptr<pb::ClusterRecord> cluster_ = std::make_shared<pb::ClusterRecord>();
  Catalog catalog_;
  std::map<std::string, pb::NodeRecord> nodes_;
  ReadinessTracker tracker_;
};

TEST_F(ReadinessTrackerTest, WaitsForTheInitialShardsButNotForLaterAssignments) {
  nodes_["a"].add_loaded_items(kSecondManifest);
  EXPECT_THAT(RegisterAndCheck(), IsError(kUnavailable, "its shards"));
  LoadAllItems("a");
  EXPECT_OK(RegisterAndCheck());
  AddIndex("second", kSecondManifest, kSecondShard + 1);
  LoadAllItems("b");
  nodes_["b"].add_loaded_items(kSecondShard + 1);
  EXPECT_OK(RegisterAndCheck());
}

TEST_F(ReadinessTrackerTest, AFailedIndexCountsOnlyWhileAPeerHasIt) {
  FailItem(kSecondManifest);
  EXPECT_OK(RegisterAndCheck());
  LoadAllItems("b");
  EXPECT_THAT(RegisterAndCheck(), IsError(kUnavailable, "damaged object"));
  catalog_.leased_nodes.erase("b");
  EXPECT_OK(RegisterAndCheck());
}

TEST_F(ReadinessTrackerTest, StaysReadyWhileAllNodesLoadARepairedIndex) {
  FailItem(kSecondManifest);
  EXPECT_OK(RegisterAndCheck());
  nodes_["a"].clear_failures();
  EXPECT_OK(RegisterAndCheck());
}

TEST_F(ReadinessTrackerTest, NodesThatLackDifferentIndexesAreReady) {
  FailItem(kSecondManifest);
  SetLoadedItems("b", {kSecondManifest, kSecondShard});
  EXPECT_OK(RegisterAndCheck());
}

TEST_F(ReadinessTrackerTest, ANodeWithoutACompleteIndexIsNotReady) {
  for (const char* node_id : {"a", "b"}) SetLoadedItems(node_id, {kFirstManifest});
  FailItem(kFirstShard);
  FailItem(kSecondManifest);
  EXPECT_THAT(RegisterAndCheck(), IsError(kUnavailable, "damaged object"));
}

TEST_F(ReadinessTrackerTest, AStaleIndexCountsOnlyOnceEtcdShowsThatThePeersAreFresh) {
  for (const char* node_id : {"a", "b"}) LoadAllItems(node_id);
  ASSERT_OK(RegisterAndCheck());
  nodes_["a"].add_stale_manifests(kSecondManifest);
  FailItem(kSecondManifest);
  EXPECT_OK(tracker_.CheckLoadedItems(catalog_, nodes_["a"]));
  EXPECT_THAT(RegisterAndCheck(), IsError(kUnavailable, "second"));
  nodes_["b"].add_stale_manifests(kSecondManifest);
  EXPECT_OK(RegisterAndCheck());
}

}  // namespace
}  // namespace flashvec
