#include "control/fleet/shard_sizes.h"

#include <memory>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "catalog/records.h"
#include "storage/objects/version_files.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint64_t kCapacityBytes = 1000;
constexpr uint64_t kShardId = 1;

// Four available nodes.
class NodeAvailabilityTest : public ::testing::Test {
 protected:
  NodeAvailabilityTest() {
    catalog_.cluster.record = cluster_;
    for (const char* node_id : {"a", "b", "c", "d"}) {
      AddRunningNode(node_id);
      cluster_->add_members(node_id);
    }
  }

  pb::NodeRecord& AddRunningNode(const std::string& node_id) {
    const auto node = std::make_shared<pb::NodeRecord>();
    node->set_id(node_id);
    node->set_max_format_version(kFormatVersion);
    node->set_drive_capacity_bytes(kCapacityBytes);
    node->add_loaded_items(kShardId);
    catalog_.nodes[node_id].record = node;
    catalog_.leased_nodes.insert(node_id);
    return *node;
  }

  uint64_t ComputeVersionBytes() const {
    return ComputeShardSizes(options_, catalog_).max_overlapping_bytes * options_.replica_count;
  }

  const FleetOptions options_;
  const std::shared_ptr<pb::ClusterRecord> cluster_ = std::make_shared<pb::ClusterRecord>();
  Catalog catalog_;
};

TEST_F(NodeAvailabilityTest, AReplicaIsReadyOnlyOnAReachableMemberWithAServingLease) {
  AddRunningNode("removed");
  AddRunningNode("b").set_catalog_error("no lease");
  catalog_.silent_nodes.insert("c");
  EXPECT_TRUE(catalog_.IsReplicaReady("a", kShardId));
  for (const char* node_id : {"removed", "b", "c"}) {
    EXPECT_FALSE(catalog_.IsReplicaReady(node_id, kShardId)) << node_id;
  }
}

TEST_F(NodeAvailabilityTest, ASilentMemberOfFormat4BlocksNewerFormatsUntilItsShutdownOrEviction) {
  pb::NodeRecord& node = AddRunningNode("d");
  node.set_max_format_version(4);
  catalog_.leased_nodes.erase("d");
  EXPECT_OK(catalog_.CheckNodesReadFormat(4));
  EXPECT_THAT(catalog_.CheckNodesReadFormat(5),
              IsError(absl::StatusCode::kFailedPrecondition, "upgrade d first"));
  node.set_is_withdrawn(true);
  EXPECT_OK(catalog_.CheckNodesReadFormat(5));
  node.set_is_withdrawn(false);
  cluster_->mutable_members()->RemoveLast();
  EXPECT_OK(catalog_.CheckNodesReadFormat(5));
}

TEST_F(NodeAvailabilityTest, SizesOmitTheSpaceOfDownNodesAndLaterTheNodes) {
  EXPECT_EQ(ComputeVersionBytes(), kCapacityBytes);
  catalog_.leased_nodes.erase("d");
  EXPECT_EQ(ComputeVersionBytes(), 3 * kCapacityBytes / 4);
  EXPECT_EQ(ComputeShardSizes(options_, catalog_).node_count, 4);
  (*cluster_->mutable_down_seconds())["d"] = ToSeconds(options_.node_replacement_delay);
  EXPECT_EQ(ComputeShardSizes(options_, catalog_).node_count, 3);
}

TEST_F(NodeAvailabilityTest, SizesIncludeEveryMemberWhileAMajorityIsDownForLong) {
  for (const char* node_id : {"b", "c", "d"}) {
    catalog_.leased_nodes.erase(node_id);
    (*cluster_->mutable_down_seconds())[node_id] = ToSeconds(options_.node_replacement_delay);
  }
  EXPECT_EQ(ComputeShardSizes(options_, catalog_).node_count, 4);
  EXPECT_EQ(ComputeVersionBytes(), kCapacityBytes);
}

// Two replicas leave 1,920 bytes for copies.
class PreciseListSpaceTest : public NodeAvailabilityTest {
 protected:
  // Version 1 is served.
  pb::IndexRecord& AddIndex(const std::string& name, uint64_t copy_bytes, bool has_precise_lists) {
    const auto index = std::make_shared<pb::IndexRecord>();
    pb::VersionRecord& version = (*index->mutable_versions())[1];
    version.set_copy_bytes(copy_bytes);
    version.set_has_precise_lists(has_precise_lists);
    (*index->mutable_tags())[""].set_current_version(1);
    catalog_.indexes[name].record = index;
    return *index;
  }

  std::optional<uint64_t> ComputeLimit(const std::string& model_tag = "") const {
    return ComputeShardSizes(options_, catalog_, "items", model_tag).max_precise_copy_bytes;
  }
};

TEST_F(PreciseListSpaceTest, CountsTwoVersionsOfEachTagAndOnePublication) {
  AddIndex("items", 300, /*has_precise_lists=*/false);
  EXPECT_EQ(ComputeLimit(), 1920 / 3);
  EXPECT_EQ(ComputeLimit("second"), 1920 / 5);
  AddIndex("other", 600, /*has_precise_lists=*/true);
  EXPECT_EQ(ComputeLimit(), 1920 / 5);
}

TEST_F(PreciseListSpaceTest, ReservesLittleForASmallIndex) {
  AddIndex("other", 30, /*has_precise_lists=*/false);
  EXPECT_EQ(ComputeLimit(), (1920 - 2 * 60) / 3);
}

TEST_F(PreciseListSpaceTest, ReservesTheWholeSizeOfARefusedVersionOfAnEarlierRelease) {
  pb::IndexRecord& index = AddIndex("other", 0, /*has_precise_lists=*/false);
  index.clear_tags();
  pb::VersionRecord& version = index.mutable_versions()->at(1);
  version.mutable_summary()->set_list_bytes(600);
  EXPECT_EQ(ComputeLimit(), 1920 / 3);
  *version.mutable_refusal() = ToErrorRecord(absl::ResourceExhaustedError("no space"));
  EXPECT_EQ(ComputeLimit(), (1920 - 3 * 600) / 2);
}

TEST_F(PreciseListSpaceTest, HasNoLimitIfOmittingPreciseListsCannotSuffice) {
  AddIndex("other", 700, /*has_precise_lists=*/false);
  EXPECT_EQ(ComputeLimit(), std::nullopt);
}

TEST_F(PreciseListSpaceTest, ALargeNodeHoldsOnlyOneReplica) {
  AddRunningNode("a").set_drive_capacity_bytes(100 * kCapacityBytes);
  EXPECT_EQ(ComputeLimit(), 960);
}

}  // namespace
}  // namespace flashvec
