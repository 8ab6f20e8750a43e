#include "control/fleet/catalog_editor.h"

#include <gtest/gtest.h>

#include "catalog/leader_election.h"
#include "catalog/testing/etcd_server.h"
#include "rpc/testing/loopback_security.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(CatalogEditorTest, AnOlderRecordAtAHigherRevisionEndsTheTerm) {
  const EtcdServer server;
  const auto etcd = server.CreateClient();
  const auto write_index = [&](uint64_t change_count) {
    pb::IndexRecord index;
    index.set_change_count(change_count);
    return etcd->Commit(EtcdTransaction()
                            .Put(kClusterKey, "")
                            .Put(GetIndexKey("items"), index.SerializeAsString()));
  };
  ASSERT_OK(write_index(2));
  ASSERT_OK_AND_ASSIGN(const auto leadership,
                       Leadership::TryAcquire(*etcd, "leader", std::chrono::seconds(600)));
  const auto security = CreateLoopbackSecurity();
  CatalogSync sync({kLeaderId, 1, std::nullopt, GetLeaseTime()}, *security);
  CatalogEditor editor(*etcd, leadership->fence(), sync);
  editor.SetRecoveryStatus(absl::OkStatus());
  ASSERT_OK(editor.Read());

  ASSERT_OK(write_index(1));
  EXPECT_THAT(editor.Read(), IsError(absl::StatusCode::kUnavailable, "no longer the leader"));
  EXPECT_TRUE(etcd->HasRegressedSince(leadership->fence()));
}

}  // namespace
}  // namespace flashvec
