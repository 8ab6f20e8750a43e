// The FleetManager against a real etcd and object store, without nodes.
#include "control/fleet/fleet_manager.h"

#include <gtest/gtest.h>

#include "catalog/catalog.h"
#include "catalog/testing/etcd_server.h"
#include "control/fleet/catalog_leader.h"
#include "rpc/testing/loopback_security.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

v1::DropIndexRequest CreateDropRequest() {
  v1::DropIndexRequest request;
  request.set_index("items");
  request.set_request_id("drop");
  return request;
}

class FleetManagerTest : public ::testing::Test {
 protected:
  void SetUp() override {
    StartTerm();
    ASSERT_OK(fleet_->ReserveVersion("items", 1, {}, 0));
  }

  void StartTerm() {
    fleet_ = nullptr;
    ASSERT_OK(etcd_->Commit(EtcdTransaction().Delete("leader")));
    ASSERT_OK_AND_ASSIGN(const EtcdRevision revision,
                         etcd_->Commit(EtcdTransaction().Put("leader", "")));
    fleet_ = FleetManager::Start({}, *etcd_, {"leader", revision}, *store_, *security_);
  }

  // Replaces the whole catalog by `transaction`, as a loss or an old snapshot of etcd does.
  void ReplaceCatalog(const EtcdTransaction& transaction) {
    fleet_ = nullptr;
    ASSERT_OK(etcd_->Commit(EtcdTransaction().DeletePrefix("serving/")));
    ASSERT_OK(etcd_->Commit(transaction));
    StartTerm();
  }

  absl::StatusOr<v1::IndexInfo> DenyId(uint64_t id, const std::string& request_id = "") {
    v1::UpdateDenylistRequest request;
    request.set_index("items");
    request.add_deny_ids(id);
    request.set_request_id(request_id);
    return fleet_->UpdateDenylist(request);
  }

  std::vector<ObjectInfo> ListObjects(std::string_view prefix) {
    return store_->List(prefix).value();
  }

  const std::shared_ptr<const Security> security_ = CreateLoopbackSecurity();
  EtcdServer etcd_server_;
  const std::unique_ptr<EtcdClient> etcd_ = etcd_server_.CreateClient();
  TemporaryDirectory directory_;
  const std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  std::shared_ptr<FleetManager> fleet_;
};

TEST_F(FleetManagerTest, ADeposedLeaderChangesNothing) {
  v1::ReleaseRequest release;
  release.set_index("items");
  ASSERT_OK(fleet_->Release(release));
  const std::shared_ptr<FleetManager> old_fleet = fleet_;
  StartTerm();
  EXPECT_THAT(old_fleet->ReserveVersion("items", 1, {}, 0),
              IsError(absl::StatusCode::kUnavailable, "leader"));
  EXPECT_THAT(old_fleet->DropIndex(CreateDropRequest()),
              IsError(absl::StatusCode::kUnavailable, "leader"));
  // A second release writes nothing, so only its acknowledgement checks the term.
  EXPECT_THAT(old_fleet->Release(release), IsError(absl::StatusCode::kUnavailable, "leader"));
  EXPECT_EQ(fleet_->ReserveVersion("items", 1, {}, 0).value_or(0), 2);
}

TEST_F(FleetManagerTest, ANewTermRestoresNothingIfEtcdIsIntact) {
  ASSERT_OK(DenyId(7));
  StartTerm();
  ASSERT_OK_AND_ASSIGN(const v1::IndexInfo info, DenyId(7));
  EXPECT_EQ(info.epoch(), 1);
  EXPECT_EQ(info.denylist_revision(), 1);
}

TEST_F(FleetManagerTest, AnAcknowledgedDenialSurvivesTheLossOfEtcd) {
  ASSERT_OK(DenyId(7));
  ReplaceCatalog({});
  ASSERT_OK_AND_ASSIGN(const v1::IndexInfo info, DenyId(8));
  EXPECT_EQ(info.denied_id_count(), 2);
  EXPECT_EQ(info.epoch(), CatalogLeader::kRestoreGap + 2);
  EXPECT_EQ(fleet_->ReserveVersion("items", 1, {}, 0).value_or(0), CatalogLeader::kRestoreGap + 2);
}

TEST_F(FleetManagerTest, ABackupReplacesTheRecordOfAnOlderEtcdSnapshot) {
  ASSERT_OK_AND_ASSIGN(const auto old_entry, etcd_->Get(GetIndexKey("items")));
  ASSERT_OK(DenyId(7));
  ReplaceCatalog(EtcdTransaction().Put(kClusterKey, "").Put(old_entry->key, old_entry->value));
  EXPECT_EQ(fleet_->GetIndex("items").value().denied_id_count(), 1);
}

TEST_F(FleetManagerTest, WithoutTheStoreAndNodesANewTermAnswersNothing) {
  fleet_ = nullptr;
  std::filesystem::remove_all(directory_.path() / "catalog/indexes");
  ASSERT_OK(
      store_->Write("catalog/indexes", "A file in place of the directory fails every listing."));
  StartTerm();
  EXPECT_THAT(fleet_->GetIndex("items"),
              IsError(absl::StatusCode::kUnavailable, "the object store has not answered"));
}

TEST_F(FleetManagerTest, ACorruptObjectIsRewrittenFromEtcdAndOtherwiseStopsTheRecovery) {
  ASSERT_OK(DenyId(7));
  const std::string key = ListObjects("catalog/indexes").back().key;
  ASSERT_OK(store_->Write(key, "corrupt"));
  StartTerm();
  ASSERT_OK(fleet_->ListRetainedManifests());
  EXPECT_EQ(ReadStoredCatalog(*store_).value().records.indexes.at("items")->denylist_revision(), 1);

  ASSERT_OK(store_->Write(key, "corrupt"));
  ReplaceCatalog({});
  EXPECT_THAT(fleet_->GetIndex("items"), IsError(absl::StatusCode::kUnavailable, "is corrupt"));
}

TEST_F(FleetManagerTest, ARepeatedRequestChangesNothingAlsoAfterARestore) {
  ASSERT_OK(DenyId(7, "first"));
  ASSERT_OK(fleet_->DropIndex(CreateDropRequest()));
  ASSERT_OK(fleet_->DropIndex(CreateDropRequest()));
  ASSERT_OK(fleet_->ReserveVersion(
      "items", 1, {}, fleet_->ReadIndexRecord("items").value().last_dropped_version()));
  ASSERT_OK(DenyId(8, "second"));
  const uint64_t epoch = fleet_->GetIndex("items").value().epoch();
  ReplaceCatalog({});
  ASSERT_OK(fleet_->DropIndex(CreateDropRequest()));
  const uint64_t restored_epoch = fleet_->GetIndex("items").value().epoch();
  EXPECT_GE(restored_epoch, epoch);
  EXPECT_EQ(DenyId(8, "second").value().epoch(), restored_epoch);
  EXPECT_THAT(DenyId(7, "first"), IsError(absl::StatusCode::kInvalidArgument, "was dropped"));
  EXPECT_EQ(DenyId(9).value().denied_id_count(), 2);
  EXPECT_THAT(DenyId(10, "first"), IsError(absl::StatusCode::kInvalidArgument, "other arguments"));
}

TEST_F(FleetManagerTest, TheRecoveryWaitsForLostMembersUntilTheyAreRemovedByForce) {
  fleet_ = nullptr;
  pb::ClusterRecord cluster = *ReadCatalog(*etcd_).value().cluster;
  cluster.set_change_count(cluster.change_count() + 1);
  cluster.add_members("lost");
  ASSERT_OK(etcd_->Commit(EtcdTransaction().Put(kClusterKey, cluster.SerializeAsString())));
  StartTerm();
  v1::RemoveNodeRequest request;
  request.set_node_id("lost");
  EXPECT_THAT(fleet_->RemoveNode(request),
              IsError(absl::StatusCode::kUnavailable, "no answer from node lost"));
  request.set_force(true);
  ASSERT_TRUE(WaitUntil([&] { return fleet_->RemoveNode(request).ok(); }));
  EXPECT_OK(DenyId(7));
}

TEST_F(FleetManagerTest, ADroppedIndexStaysDroppedAfterARestore) {
  ASSERT_OK(DenyId(7));
  ASSERT_OK(fleet_->DropIndex(CreateDropRequest()));
  EXPECT_THAT(ListObjects("catalog/denylists"), IsEmpty());
  ReplaceCatalog({});
  EXPECT_THAT(fleet_->GetIndex("items"), IsError(absl::StatusCode::kNotFound, "items"));
  ASSERT_OK(fleet_->ReserveVersion(
      "items", 1, {}, fleet_->ReadIndexRecord("items").value().last_dropped_version()));
  EXPECT_GT(fleet_->GetIndex("items").value().epoch(), 2);
}

TEST_F(FleetManagerTest, KeepsABoundedNumberOfBackupsAndDenylists) {
  for (uint64_t id = 0; id < 10; ++id) ASSERT_OK(DenyId(id));
  EXPECT_THAT(ListObjects("catalog/indexes"), SizeIs(3));
  EXPECT_THAT(ListObjects("catalog/denylists"), SizeIs(2));
}

TEST_F(FleetManagerTest, ABuildThatWasPlannedBeforeADropDoesNotCreateTheIndexAgain) {
  ASSERT_OK(fleet_->ReserveVersion("items", 1, {}, /*last_dropped_version=*/0));
  ASSERT_OK(fleet_->DropIndex(CreateDropRequest()));
  EXPECT_THAT(fleet_->ReserveVersion("items", 1, {}, /*last_dropped_version=*/0),
              IsError(absl::StatusCode::kUnavailable, "dropped"));
  EXPECT_THAT(fleet_->GetIndex("items"), IsError(absl::StatusCode::kNotFound, "items"));
}

}  // namespace
}  // namespace flashvec
