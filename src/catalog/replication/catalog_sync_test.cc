#include "catalog/replication/catalog_sync.h"

#include <memory>

#include <gtest/gtest.h>

#include "rpc/testing/loopback_security.h"
#include "util/reserved_port.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(CatalogSyncTest, GrantsALeaseOnlyToTheRegisteredProcessOfANode) {
  constexpr uint64_t kOwnIncarnation = 1;
  const auto security = CreateLoopbackSecurity();
  const ReservedPort port;
  CatalogSync sync({"a", kOwnIncarnation, std::nullopt, GetLeaseTime()}, *security);
  sync.Update([](CatalogReplica& replica, LeaseTime) {
    EXPECT_OK(replica.MergeEtcdRecords({}));
    EXPECT_OK(replica.MergeStoredCatalog({}));
  });
  const auto peer = std::make_shared<pb::NodeRecord>();
  peer->set_id("b");
  peer->set_incarnation(2);
  peer->mutable_addresses()->set_grpc(port.GetAddress());
  Catalog catalog;
  catalog.nodes["b"].record = peer;
  sync.SetPeers(catalog);

  pb::SyncMessage request;
  request.set_node_id("b");
  request.set_receiver_incarnation(kOwnIncarnation);
  request.set_incarnation(peer->incarnation());
  EXPECT_TRUE(sync.AnswerRequest(request).value().grants_lease());
  request.set_incarnation(peer->incarnation() + 1);
  EXPECT_FALSE(sync.AnswerRequest(request).value().grants_lease());
}

}  // namespace
}  // namespace flashvec
