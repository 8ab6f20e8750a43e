#include "control/fleet/shard_sizes.h"

#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "catalog/records.h"
#include "control/fleet/drive_quota.h"
#include "storage/objects/version_files.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint64_t kCapacityBytes = 1000;
constexpr uint64_t kShardId = 1;
constexpr uint64_t kManifestId = 2;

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
    node->add_loaded_items(kManifestId);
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
  EXPECT_TRUE(catalog_.IsReplicaReady("a", {}, kManifestId, kShardId));
  for (const char* node_id : {"removed", "b", "c"}) {
    EXPECT_FALSE(catalog_.IsReplicaReady(node_id, {}, kManifestId, kShardId)) << node_id;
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

// The drives have 3,840 usable bytes.
class DriveQuotaTest : public NodeAvailabilityTest {
 protected:
  // Version 1 is served, and its two replicas take `version_bytes`.
  pb::IndexRecord& AddIndex(const std::string& name, uint64_t version_bytes) {
    const auto index = std::make_shared<pb::IndexRecord>();
    index->set_name(name);
    (*index->mutable_versions())[1].mutable_summary()->set_list_bytes(version_bytes / 2);
    (*index->mutable_tags())[""].set_current_version(1);
    catalog_.indexes[name].record = index;
    return *index;
  }

  DriveQuotas CreateQuotas() const {
    return {catalog_, ListExpectedNodes(options_, catalog_), options_.replica_count};
  }

  uint64_t ComputeLimit(const std::string& model_tag = "") const {
    return CreateQuotas().ComputeBuildBytes("items", model_tag);
  }
};

TEST_F(DriveQuotaTest, CountsTwoVersionsOfEachTagAndOnePublication) {
  AddIndex("items", 600);
  EXPECT_EQ(ComputeLimit(), kCapacityBytes);
  EXPECT_EQ(ComputeLimit("second"), 3840 / 5);
  AddIndex("other", 600);
  EXPECT_EQ(ComputeLimit(), 3840 / 5);
}

TEST_F(DriveQuotaTest, DoesNotDependOnTheLoadedVersionsOfTheSameTag) {
  pb::ShardPlacement& placement = (*AddIndex("items", 600).mutable_placements())[kShardId];
  placement.set_list_bytes(900);
  for (const char* node_id : {"a", "b", "c", "d"}) placement.add_nodes(node_id);
  EXPECT_EQ(ComputeLimit(), kCapacityBytes);
}

TEST_F(DriveQuotaTest, ReservesLittleForASmallIndex) {
  AddIndex("other", 240);
  EXPECT_EQ(ComputeLimit(), (3840 - 2 * 480) / 3);
}

TEST_F(DriveQuotaTest, ReservesTheWholeSizeOfALargeVersionAlsoIfItWasRefused) {
  pb::IndexRecord& index = AddIndex("other", 1200);
  EXPECT_EQ(ComputeLimit(), (3840 - 3 * 1200) / 2);
  index.clear_tags();
  EXPECT_EQ(ComputeLimit(), kCapacityBytes);
  *index.mutable_versions()->at(1).mutable_refusal() =
      ToErrorRecord(absl::ResourceExhaustedError("no space"));
  EXPECT_EQ(ComputeLimit(), (3840 - 3 * 1200) / 2);
}

TEST_F(DriveQuotaTest, ALargeNodeHoldsOnlyOneReplica) {
  AddRunningNode("a").set_drive_capacity_bytes(100 * kCapacityBytes);
  EXPECT_EQ(ComputeLimit(), 2 * 960);
}

TEST_F(DriveQuotaTest, AQuotaIsReservedThreeTimesAndLimitsItsIndex) {
  pb::IndexRecord& items = AddIndex("items", 100);
  pb::IndexRecord& other = AddIndex("other", 600);
  EXPECT_OK(CreateQuotas().CheckQuotaFits(other, 1180));
  EXPECT_THAT(CreateQuotas().CheckQuotaFits(other, 1181),
              IsError(absl::StatusCode::kResourceExhausted, "three times"));
  other.set_drive_quota_bytes(1000);
  EXPECT_EQ(ComputeLimit(), 840 / 3);
  EXPECT_FALSE(CreateQuotas().CheckQuotaFits(items, 281).ok());
  items.set_drive_quota_bytes(100);
  EXPECT_EQ(ComputeLimit(), 90);
  EXPECT_OK(CheckWithinQuota(items, 1, 2));
  EXPECT_THAT(CheckWithinQuota(items, 1, 3),
              IsError(absl::StatusCode::kResourceExhausted, "set-quota"));
}

}  // namespace
}  // namespace flashvec
