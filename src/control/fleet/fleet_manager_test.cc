// The FleetManager against a real etcd and object store, without nodes.
#include "control/fleet/fleet_manager.h"

#include <gtest/gtest.h>

#include "catalog/catalog.h"
#include "catalog/testing/etcd_server.h"
#include "control/fleet/catalog_backup.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class FleetManagerTest : public ::testing::Test {
 protected:
  void SetUp() override {
    StartTerm();
    ASSERT_OK(fleet_->ReserveVersion("items", 1));
  }

  void StartTerm() {
    fleet_ = nullptr;
    ASSERT_OK(etcd_->Commit(EtcdTransaction().Delete("leader")));
    ASSERT_OK_AND_ASSIGN(const EtcdRevision revision,
                         etcd_->Commit(EtcdTransaction().Put("leader", "")));
    fleet_ = FleetManager::Start({}, *etcd_, {"leader", revision}, *store_);
  }

  // Replaces the whole catalog by `transaction`, as a loss or an old snapshot of etcd does.
  void ReplaceCatalog(const EtcdTransaction& transaction) {
    fleet_ = nullptr;
    ASSERT_OK(etcd_->Commit(EtcdTransaction().DeletePrefix("serving/")));
    ASSERT_OK(etcd_->Commit(transaction));
    StartTerm();
  }

  absl::StatusOr<v1::IndexInfo> DenyId(uint64_t id) {
    v1::UpdateDenylistRequest request;
    request.set_index("items");
    request.add_deny_ids(id);
    return fleet_->UpdateDenylist(request);
  }

  std::vector<ObjectInfo> ListObjects(std::string_view prefix) {
    return store_->List(prefix).value();
  }

  EtcdServer etcd_server_;
  const std::unique_ptr<EtcdClient> etcd_ = etcd_server_.CreateClient();
  TemporaryDirectory directory_;
  const std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  std::shared_ptr<FleetManager> fleet_;
};

TEST_F(FleetManagerTest, ADeposedLeaderChangesNothing) {
  const std::shared_ptr<FleetManager> old_fleet = fleet_;
  StartTerm();
  EXPECT_THAT(old_fleet->ReserveVersion("items", 1),
              IsError(absl::StatusCode::kUnavailable, "leader"));
  EXPECT_THAT(old_fleet->DropIndex("items"), IsError(absl::StatusCode::kUnavailable, "leader"));
  EXPECT_EQ(fleet_->ReserveVersion("items", 1).value_or(0), 2);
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
  EXPECT_EQ(info.epoch(), CatalogBackup::kRestoreGap + 2);
  EXPECT_EQ(fleet_->ReserveVersion("items", 1).value_or(0), CatalogBackup::kRestoreGap + 2);
}

TEST_F(FleetManagerTest, ABackupReplacesTheRecordOfAnOlderEtcdSnapshot) {
  ASSERT_OK_AND_ASSIGN(const auto old_entry, etcd_->Get(GetIndexKey("items")));
  ASSERT_OK(DenyId(7));
  ReplaceCatalog(EtcdTransaction().Put(kClusterKey, "").Put(old_entry->key, old_entry->value));
  EXPECT_EQ(fleet_->GetIndex("items").value().denied_id_count(), 1);
}

TEST_F(FleetManagerTest, WithoutTheStoreANewTermAnswersUnlessEtcdIsBehindANode) {
  ASSERT_OK(DenyId(7));
  fleet_ = nullptr;
  std::filesystem::remove_all(directory_.path() / "catalog/indexes");
  ASSERT_OK(
      store_->Write("catalog/indexes", "A file in place of the directory fails every listing."));
  StartTerm();
  EXPECT_EQ(fleet_->GetIndex("items").value().epoch(), 1);

  pb::NodeRecord node;
  node.set_id("node");
  (*node.mutable_epochs())["items"] = 2;
  ASSERT_OK(etcd_->Commit(EtcdTransaction().Put(GetNodeKey(node.id()), node.SerializeAsString())));
  const auto is_refused = IsError(absl::StatusCode::kUnavailable, "etcd is behind the nodes");
  EXPECT_THAT(fleet_->GetIndex("items"), is_refused);
  v1::RollbackRequest rollback;
  rollback.set_index("items");
  EXPECT_THAT(fleet_->Rollback(rollback), is_refused);
}

TEST_F(FleetManagerTest, ACorruptBackupIsSkippedForTheOneBeforeIt) {
  ASSERT_OK(DenyId(7));
  ASSERT_OK(fleet_->ReserveVersion("items", 1));
  ASSERT_OK(fleet_->ListRetainedManifests());
  ASSERT_OK(store_->Write(ListObjects("catalog/indexes").back().key, ""));
  ReplaceCatalog({});
  EXPECT_EQ(fleet_->GetIndex("items").value().denied_id_count(), 1);
}

TEST_F(FleetManagerTest, ADroppedIndexStaysDroppedAfterARestore) {
  ASSERT_OK(DenyId(7));
  ASSERT_OK(fleet_->DropIndex("items"));
  EXPECT_THAT(ListObjects("catalog/denylists"), IsEmpty());
  ReplaceCatalog({});
  EXPECT_THAT(fleet_->GetIndex("items"), IsError(absl::StatusCode::kNotFound, "items"));
  ASSERT_OK(fleet_->ReserveVersion("items", 1));
  EXPECT_GT(fleet_->GetIndex("items").value().epoch(), 2);
}

TEST_F(FleetManagerTest, KeepsABoundedNumberOfBackupsAndDenylists) {
  for (uint64_t id = 0; id < 10; ++id) ASSERT_OK(DenyId(id));
  EXPECT_THAT(ListObjects("catalog/indexes"), SizeIs(3));
  EXPECT_THAT(ListObjects("catalog/denylists"), SizeIs(2));
}

}  // namespace
}  // namespace flashvec
