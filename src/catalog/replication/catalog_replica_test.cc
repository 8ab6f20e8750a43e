#include "catalog/replication/catalog_replica.h"

#include <memory>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr auto kFailedPrecondition = absl::StatusCode::kFailedPrecondition;
constexpr uint64_t kNoId = 0;
constexpr uint64_t kOwnId = 1;
constexpr uint64_t kForeignId = 2;
constexpr uint64_t kLeaderIncarnation = 10;
constexpr uint64_t kNodeIncarnation = 11;

// A cluster of the node "a", with one index.
CatalogRecords CreateRecords(uint64_t cluster_id, uint64_t term) {
  pb::CatalogRecords message;
  message.mutable_cluster()->set_cluster_id(cluster_id);
  message.mutable_cluster()->set_term(term);
  message.mutable_cluster()->add_members("a");
  pb::IndexRecord& index = *message.add_indexes();
  index.set_name("items");
  index.set_cluster_id(cluster_id);
  index.set_term(term);
  return DecodeRecords(message);
}

class ClusterIdentityTest : public ::testing::Test {
 protected:
  pb::SyncMessage CreateResponseOfNode(const CatalogRecords& disk_copy) {
    const CatalogReplica node("a", kNodeIncarnation, disk_copy, now_);
    return node.CreateResponse(leader_.CreateRequest("a", kNodeIncarnation, now_), now_);
  }

  void ExchangeMessages(CatalogReplica& node, uint64_t incarnation = kNodeIncarnation) {
    for (int round = 0; round < 2; ++round) {
      const pb::SyncMessage request = leader_.CreateRequest(node.node_id(), incarnation, now_);
      ASSERT_OK(node.ReceiveMessage(request, now_));
      ASSERT_OK(leader_.ReceiveMessage(node.CreateResponse(request, now_), now_));
    }
  }

  LeaseTime now_;
  CatalogReplica leader_{kLeaderId, kLeaderIncarnation, std::nullopt, now_};
};

TEST_F(ClusterIdentityTest, NewerCopiesOfAnotherClusterAreRefusedWithOrWithoutAnId) {
  ASSERT_OK(leader_.MergeEtcdRecords(CreateRecords(kOwnId, 5)));
  const CatalogVersion version = leader_.version();
  for (const uint64_t cluster_id : {kForeignId, kNoId}) {
    const CatalogRecords foreign = CreateRecords(cluster_id, 9);
    EXPECT_THAT(leader_.MergeEtcdRecords(foreign), IsError(kFailedPrecondition, "etcd.endpoints"));
    EXPECT_THAT(leader_.MergeStoredCatalog({foreign}), IsError(kFailedPrecondition, "store.uri"));
    EXPECT_THAT(leader_.ReceiveMessage(CreateResponseOfNode(foreign), now_),
                IsError(kFailedPrecondition, "the sender"));
  }
  EXPECT_EQ(leader_.version(), version);
}

TEST_F(ClusterIdentityTest, CopiesFromBeforeTheAssignmentOfTheIdAreAccepted) {
  CatalogReplica node("a", kNodeIncarnation, CreateRecords(kNoId, 4), now_);
  EXPECT_OK(node.MergeEtcdRecords(CreateRecords(kOwnId, 5)));
  EXPECT_OK(node.MergeEtcdRecords(CreateRecords(kNoId, 3)));
  EXPECT_OK(node.MergeEtcdRecords({}));
  EXPECT_EQ(node.cluster_id(), kOwnId);
}

TEST_F(ClusterIdentityTest, WithoutAnIdInEtcdTheStoreAndANodeMustAgree) {
  const CatalogRecords own = CreateRecords(kOwnId, 5);
  ASSERT_OK(leader_.MergeEtcdRecords(CreateRecords(kNoId, 3)));
  ASSERT_OK(leader_.SetStoreClusterId(kOwnId));
  EXPECT_THAT(leader_.MergeStoredCatalog({own}), IsError(kFailedPrecondition, "remove-node"));
  now_ += 2 * kEstablishmentGracePeriod;
  EXPECT_FALSE(
      leader_.ReceiveMessage(CreateResponseOfNode(CreateRecords(kForeignId, 9)), now_).ok());
  leader_.UpdateEstablishment(now_);
  EXPECT_FALSE(leader_.is_established());

  EXPECT_OK(leader_.ReceiveMessage(CreateResponseOfNode(own), now_));
  EXPECT_OK(leader_.MergeStoredCatalog({own}));
  leader_.UpdateEstablishment(now_);
  EXPECT_OK(leader_.establishment_status());
  EXPECT_EQ(leader_.version(), GetCatalogVersion(own));
}

TEST_F(ClusterIdentityTest, ANodeObeysOnlyAControllerWhoseTermItsEtcdHasShown) {
  CatalogReplica node("a", kNodeIncarnation, CreateRecords(kOwnId, 5), now_);
  const CatalogRecords newer = CreateRecords(kOwnId, 6);
  ASSERT_OK(leader_.MergeEtcdRecords(newer));
  ExchangeMessages(node);
  EXPECT_EQ(node.version(), GetCatalogVersion(CreateRecords(kOwnId, 5)));
  ASSERT_OK(node.MergeEtcdRecords({.cluster = newer.cluster}));
  ExchangeMessages(node);
  EXPECT_EQ(node.version(), GetCatalogVersion(newer));
}

TEST_F(ClusterIdentityTest, ANodeAcceptsATermThatARegisteredPeerHasSaved) {
  constexpr uint64_t kPeerIncarnation = 12;
  constexpr uint64_t kCopyIncarnation = 13;
  const CatalogRecords newer = CreateRecords(kOwnId, 6);
  ASSERT_OK(leader_.MergeEtcdRecords(newer));
  CatalogReplica node("a", kNodeIncarnation, CreateRecords(kOwnId, 5), now_);
  node.SetRegisteredIncarnations({kNodeIncarnation, kPeerIncarnation});
  for (const uint64_t incarnation : {kCopyIncarnation, kPeerIncarnation}) {
    for (const bool has_saved_term : {false, true}) {
      CatalogReplica peer("b", incarnation, CreateRecords(kOwnId, has_saved_term ? 6 : 5), now_);
      peer.MarkApplied(peer.version());
      ExchangeMessages(peer, incarnation);
      ExchangeMessages(node);
      EXPECT_EQ(node.version() == leader_.version(),
                incarnation == kPeerIncarnation && has_saved_term);
    }
  }
}

TEST_F(ClusterIdentityTest, ARemovedProcessHasNoLeaseAlthoughItsIdIsAMember) {
  for (const bool is_removed : {false, true}) {
    pb::CatalogRecords message = EncodeRecords(CreateRecords(kOwnId, 5));
    (*message.mutable_cluster()->mutable_node_processes())["a"].set_incarnation(
        is_removed ? 1 : kNodeIncarnation);
    const CatalogRecords records = DecodeRecords(message);
    CatalogReplica node("a", kNodeIncarnation, records, now_);
    ASSERT_OK(node.MergeEtcdRecords(records));
    ASSERT_OK(node.MergeStoredCatalog({records}));
    node.UpdateEstablishment(now_);
    EXPECT_EQ(node.ComputeLeaseExpiry() > now_, !is_removed);
  }
}

TEST_F(ClusterIdentityTest, AProcessThatRanBesideTheVoterWaitsUntilTheLeaderNamesIt) {
  pb::NodeRecord identity;
  identity.set_id("a");
  identity.set_incarnation(kNodeIncarnation);
  identity.mutable_location()->set_boot_id("boot");
  pb::CatalogRecords message = EncodeRecords(CreateRecords(kOwnId, 5));
  pb::NodeRecord& voter = (*message.mutable_cluster()->mutable_node_processes())["a"];
  voter.set_incarnation(1);
  bool has_voter_stopped = false;
  const auto has_stopped = [&](const pb::NodeRecord&) { return has_voter_stopped; };
  const CatalogRecords records = DecodeRecords(message);
  CatalogReplica node("a", kNodeIncarnation, records, now_,
                      ProcessSuccession(identity, std::nullopt, has_stopped));
  ASSERT_OK(node.MergeEtcdRecords(records));
  ASSERT_OK(node.MergeStoredCatalog({records}));
  node.UpdateEstablishment(now_);

  has_voter_stopped = true;
  node.UpdateEstablishment(now_);
  Catalog catalog;
  catalog.nodes["a"].record = std::make_shared<pb::NodeRecord>(node.succession().CreateRecord());
  node.ObserveNodeRecords(catalog);
  EXPECT_LT(node.ComputeLeaseExpiry(), now_);

  voter.set_incarnation(kNodeIncarnation);
  message.mutable_cluster()->set_change_count(1);
  ASSERT_OK(node.MergeEtcdRecords(DecodeRecords(message)));
  EXPECT_GT(node.ComputeLeaseExpiry(), now_);
}

TEST_F(ClusterIdentityTest, AnUnfencedProcessDoesNotRelyOnTheGrantsOfTheLeader) {
  pb::CatalogRecords message = EncodeRecords(CreateRecords(kOwnId, 5));
  pb::NodeRecord& process = (*message.mutable_cluster()->mutable_node_processes())["a"];
  process.set_id("a");
  process.set_incarnation(kNodeIncarnation);
  process.set_is_unfenced(true);
  CatalogReplica node(
      "a", kNodeIncarnation, DecodeRecords(message), now_,
      ProcessSuccession(process, std::nullopt, [](const pb::NodeRecord&) { return true; }));
  ASSERT_OK(leader_.MergeEtcdRecords(DecodeRecords(message)));
  pb::SyncMessage grant = leader_.CreateRequest("a", kNodeIncarnation, now_);
  grant.set_echoed_time_ns(now_.time_since_epoch().count());
  grant.set_grants_lease(true);
  ASSERT_OK(node.ReceiveMessage(grant, now_));
  EXPECT_FALSE(node.HasRecentLeaderGrant(now_));

  process.clear_is_unfenced();
  message.mutable_cluster()->set_change_count(1);
  ASSERT_OK(node.MergeEtcdRecords(DecodeRecords(message)));
  EXPECT_TRUE(node.HasRecentLeaderGrant(now_));
}

TEST_F(ClusterIdentityTest, ALeaderSendsNoRecordsUnderATermThatItsEtcdLacks) {
  ASSERT_OK(leader_.MergeEtcdRecords(CreateRecords(kOwnId, 6)));
  CatalogRecords disk_copy = CreateRecords(kOwnId, 5);
  disk_copy.cluster = CreateRecords(kOwnId, 7).cluster;
  ASSERT_OK(leader_.ReceiveMessage(CreateResponseOfNode(disk_copy), now_));
  EXPECT_EQ(leader_.CreateRequest("a", kNodeIncarnation, now_).records().indexes_size(), 0);
}

TEST_F(ClusterIdentityTest, WithoutTheStoreOnlyAnEstablishedNodeRestoresTheCatalog) {
  ASSERT_OK(leader_.MergeEtcdRecords({}));
  now_ += kEstablishmentGracePeriod;
  pb::SyncMessage response = CreateResponseOfNode(CreateRecords(kOwnId, 5));
  EXPECT_OK(leader_.ReceiveMessage(response, now_));
  leader_.UpdateEstablishment(now_);
  EXPECT_THAT(leader_.establishment_status(),
              IsError(absl::StatusCode::kUnavailable, "the object store has not answered"));

  response.set_grants_lease(true);
  EXPECT_OK(leader_.ReceiveMessage(response, now_));
  leader_.UpdateEstablishment(now_);
  EXPECT_OK(leader_.establishment_status());
}

}  // namespace
}  // namespace flashvec
