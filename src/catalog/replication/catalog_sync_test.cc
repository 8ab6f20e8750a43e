#include "catalog/replication/catalog_sync.h"

#include <gtest/gtest.h>

#include "rpc/testing/loopback_security.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(CatalogSyncTest, GrantsALeaseOnlyToTheProcessThatTheClusterRecordNames) {
  constexpr uint64_t kOwnIncarnation = 1;
  const auto security = CreateLoopbackSecurity();
  constexpr uint64_t kPeerIncarnation = 2;
  CatalogSync sync({"a", kOwnIncarnation, std::nullopt, GetLeaseTime()}, *security);
  sync.Update([](CatalogReplica& replica, LeaseTime) {
    pb::CatalogRecords records;
    records.mutable_cluster()->set_term(1);
    (*records.mutable_cluster()->mutable_node_processes())["b"].set_incarnation(kPeerIncarnation);
    EXPECT_OK(replica.MergeEtcdRecords(DecodeRecords(records)));
    EXPECT_OK(replica.MergeStoredCatalog({}));
  });

  pb::SyncMessage request;
  request.set_node_id("b");
  request.set_receiver_incarnation(kOwnIncarnation);
  request.set_incarnation(kPeerIncarnation);
  EXPECT_TRUE(sync.AnswerRequest(request).value().grants_lease());
  request.set_incarnation(kPeerIncarnation + 1);
  EXPECT_FALSE(sync.AnswerRequest(request).value().grants_lease());
}

}  // namespace
}  // namespace flashvec
