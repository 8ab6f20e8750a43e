#include "catalog/etcd_client.h"

#include <csignal>
#include <filesystem>
#include <map>
#include <mutex>

#include <absl/strings/str_format.h>

#include "catalog/etcd_lease.h"
#include "catalog/etcd_watcher.h"
#include "catalog/leader_election.h"
#include "catalog/testing/etcd_server.h"
#include "etcd/etcd.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/testing/loopback_security.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using Entries = std::map<std::string, std::string>;
constexpr std::chrono::seconds kLongTtl(600);

// The state that a watcher's updates describe.
class WatchedEntries {
 public:
  WatchedEntries(EtcdClient& client, const std::string& prefix)
      : watcher_(client, prefix, [this](const EtcdUpdate& update) { ApplyUpdate(update); }) {}

  bool WaitUntilEqual(const Entries& expected) {
    return WaitUntil([&] {
      const std::lock_guard lock(mutex_);
      return entries_ == expected;
    });
  }

 private:
  void ApplyUpdate(const EtcdUpdate& update) {
    const std::lock_guard lock(mutex_);
    if (update.is_snapshot) entries_.clear();
    for (const EtcdEvent& event : update.events) {
      entries_[event.entry.key] = event.entry.value;
      if (event.is_delete) entries_.erase(event.entry.key);
    }
  }

  std::mutex mutex_;
  Entries entries_;
  EtcdWatcher watcher_;
};

class EtcdClientTest : public testing::Test {
 protected:
  EtcdServer server_;
  std::unique_ptr<EtcdClient> client_ = server_.CreateClient();
};

TEST_F(EtcdClientTest, CommitsOnlyIfConditionsHold) {
  ASSERT_OK_AND_ASSIGN(const EtcdRevision revision,
                       client_->Commit(EtcdTransaction().IfAbsent("key").Put("key", "first")));
  EXPECT_THAT(client_->Commit(EtcdTransaction().IfAbsent("key").Put("key", "second")),
              IsError(StatusCode::kAborted, "condition"));
  const EtcdEntry entry = client_->Get("key").value().value();
  EXPECT_EQ(entry.value, "first");
  EXPECT_EQ(entry.mod_revision, revision);
  EXPECT_EQ(server_.CreateClient("/other/")->Get("key").value(), std::nullopt);

  ASSERT_OK(client_->Commit(EtcdTransaction().IfModRevision("key", revision).Delete("key")));
  EXPECT_EQ(client_->Get("key").value(), std::nullopt);
}

TEST_F(EtcdClientTest, CommitsEverySizeThatItDoesNotRefuse) {
  size_t size = 1536 << 10;
  const auto commit = [&] {
    return client_->Commit(EtcdTransaction().Put("key", std::string(size, 'x')));
  };
  EXPECT_THAT(commit(), IsError(StatusCode::kResourceExhausted, "the limit is"));
  while (absl::IsResourceExhausted(commit().status())) --size;
  EXPECT_EQ(client_->Get("key").value().value().value.size(), size);
}

TEST_F(EtcdClientTest, ReadsAndDeletesPrefixOfSeveralPages) {
  constexpr int kKeyCount = 4500;
  for (int first = 0; first < kKeyCount; first += 100) {
    EtcdTransaction transaction;
    for (int index = first; index < first + 100; ++index) {
      transaction.Put(absl::StrFormat("a/%05d", index), "value");
    }
    ASSERT_OK(client_->Commit(transaction));
  }
  ASSERT_OK(client_->Commit(EtcdTransaction().Put("a0", "outside")));

  ASSERT_OK_AND_ASSIGN(const EtcdRange range, client_->GetPrefix("a/"));
  ASSERT_EQ(range.entries.size(), kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(range.entries[index].key, absl::StrFormat("a/%05d", index));
  }
  ASSERT_OK(client_->Commit(EtcdTransaction().DeletePrefix("a/")));
  EXPECT_EQ(client_->GetPrefix("").value().entries.size(), 1);
}

TEST_F(EtcdClientTest, LeaseReportsItsEnd) {
  ASSERT_OK_AND_ASSIGN(const auto lease, EtcdLease::Grant(*client_, std::chrono::seconds(6)));
  client_->RevokeLease(lease->id()).IgnoreError();
  ASSERT_TRUE(WaitUntil([&] { return lease->HasExpired(); }));
  EXPECT_FALSE(lease->IsConfirmed());
  EXPECT_THAT(client_->Commit(EtcdTransaction().Put("key", "value", lease->id())),
              IsError(StatusCode::kNotFound, "lease"));
}

TEST_F(EtcdClientTest, FenceRejectsWritesOfAnEndedTerm) {
  ASSERT_OK_AND_ASSIGN(auto first, Leadership::TryAcquire(*client_, "first", kLongTtl));
  EXPECT_TRUE(first->IsHeld());
  EXPECT_THAT(Leadership::TryAcquire(*client_, "second", kLongTtl),
              IsError(StatusCode::kAborted, "the leader is first"));
  const auto write = EtcdTransaction().IfLeader(first->fence()).IfAbsent("key").Put("key", "value");
  ASSERT_OK(client_->Commit(write));
  EXPECT_THAT(client_->Commit(write), IsError(StatusCode::kAborted, "condition"));

  first.reset();
  EXPECT_THAT(client_->Commit(write), IsError(StatusCode::kPermissionDenied, "leader"));
  ASSERT_OK_AND_ASSIGN(const auto second, Leadership::TryAcquire(*client_, "second", kLongTtl));
  EXPECT_THAT(client_->Commit(write), IsError(StatusCode::kPermissionDenied, "leader"));
}

TEST_F(EtcdClientTest, WatcherSurvivesCompactionOfUndeliveredChanges) {
  ASSERT_OK(client_->Commit(EtcdTransaction().Put("key", "value")));
  std::atomic<int> snapshot_count = 0;
  std::atomic<bool> has_seen_deletion = false;
  const EtcdWatcher watcher(*client_, "", [&](const EtcdUpdate& update) {
    if (update.is_snapshot && snapshot_count++ == 0) {
      etcdserverpb::KV::Stub etcd(CreateGrpcChannel(server_.GetOptions().endpoints[0],
                                                    *CreateLoopbackSecurity(), std::nullopt)
                                      .value());
      etcdserverpb::CompactRequest request;
      request.set_revision(client_->Commit(EtcdTransaction().Delete("key")).value());
      grpc::ClientContext context;
      etcdserverpb::IgnoredResponse response;
      ASSERT_TRUE(etcd.Compact(&context, request, &response).ok());
    } else if (update.is_snapshot && update.events.empty()) {
      has_seen_deletion = true;
    }
  });
  EXPECT_TRUE(WaitUntil([&] { return has_seen_deletion.load(); }));
}

TEST(EtcdFailoverTest, CallsAndWatchesSurviveKilledAndPausedMembers) {
  EtcdServer server(3);
  EtcdOptions options = server.GetOptions();
  options.request_timeout = std::chrono::seconds(1);
  ASSERT_OK_AND_ASSIGN(const auto client, EtcdClient::Create(options, *CreateLoopbackSecurity()));
  const auto commit_with_retries = [&](const EtcdTransaction& transaction) {
    return WaitUntil([&] { return client->Commit(transaction).ok(); });
  };
  WatchedEntries watched(*client, "w/");
  ASSERT_TRUE(commit_with_retries(EtcdTransaction().Put("w/a", "1").Put("x", "unwatched")));
  EXPECT_TRUE(watched.WaitUntilEqual({{"w/a", "1"}}));

  server.KillMember(0);
  ASSERT_TRUE(commit_with_retries(EtcdTransaction().Put("w/b", "2")));
  EXPECT_TRUE(watched.WaitUntilEqual({{"w/a", "1"}, {"w/b", "2"}}));

  server.StartMember(0);
  server.SignalMember(1, SIGSTOP);
  ASSERT_TRUE(commit_with_retries(EtcdTransaction().Delete("w/a")));
  EXPECT_TRUE(watched.WaitUntilEqual({{"w/b", "2"}}));
}

// etcd answers RESOURCE_EXHAUSTED, but callers retry only after UNAVAILABLE.
TEST(EtcdQuotaTest, FullDatabaseIsUnavailableForWritesAndStillReadable) {
  const EtcdServer server(/*member_count=*/1, /*quota_bytes=*/1 << 20);
  const std::unique_ptr<EtcdClient> client = server.CreateClient();
  ASSERT_OK(client->Commit(EtcdTransaction().Put("key", "value")));
  const auto large_write = EtcdTransaction().Put("large", std::string(1 << 20, 'x'));
  const auto is_full = IsError(StatusCode::kUnavailable, "database space exceeded");
  EXPECT_THAT(client->Commit(large_write), is_full);
  EXPECT_THAT(client->GrantLease(kLongTtl), is_full);
  EXPECT_EQ(client->Get("key").value().value().value, "value");
}

TEST(EtcdOptionsTest, RejectsEmptyEndpointList) {
  EXPECT_THAT(EtcdClient::Create({}, *CreateLoopbackSecurity()),
              IsError(StatusCode::kInvalidArgument, "endpoints"));
}

// The snapshot holds the term of `leadership_`, so etcd itself accepts that fence after a restore.
class EtcdSnapshotTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(leadership_, Leadership::TryAcquire(*client_, "leader", kLongTtl));
    server_.KillMember(0);
    std::filesystem::copy(server_.GetDataDirectory(0), snapshot_directory_.path() / "data",
                          std::filesystem::copy_options::recursive);
    StartServer();
    ASSERT_TRUE(WaitUntil([&] { return CommitFencedWrite().ok(); }));
  }

  void RestoreSnapshot() {
    server_.KillMember(0);
    std::filesystem::remove_all(server_.GetDataDirectory(0));
    std::filesystem::rename(snapshot_directory_.path() / "data", server_.GetDataDirectory(0));
    StartServer();
  }

  void StartServer() {
    server_.StartMember(0);
    ASSERT_TRUE(WaitUntil([&] { return other_client_->Get("key").ok(); }));
  }

  absl::Status CommitFencedWrite() {
    return client_->Commit(EtcdTransaction().IfLeader(leadership_->fence()).Put("key", "value"))
        .status();
  }

  EtcdServer server_;
  TemporaryDirectory snapshot_directory_;
  const std::unique_ptr<EtcdClient> client_ = server_.CreateClient();
  const std::unique_ptr<EtcdClient> other_client_ = server_.CreateClient();
  std::unique_ptr<Leadership> leadership_;
};

TEST_F(EtcdSnapshotTest, AWriteToTheSnapshotIsNotAcknowledgedAndEndsTheTerm) {
  ASSERT_OK(CommitFencedWrite());
  RestoreSnapshot();
  ASSERT_TRUE(WaitUntil([&] {
    EXPECT_EQ(CommitFencedWrite().code(), StatusCode::kUnavailable);
    return client_->HasRegressedSince(leadership_->fence());
  }));
  EXPECT_THAT(CommitFencedWrite(), IsError(StatusCode::kPermissionDenied, "earlier revision"));

  leadership_.reset();
  ASSERT_OK_AND_ASSIGN(leadership_, Leadership::TryAcquire(*client_, "leader", kLongTtl));
  EXPECT_OK(CommitFencedWrite());
}

TEST_F(EtcdSnapshotTest, AReadOfTheSnapshotSucceedsAndEndsTheTerm) {
  RestoreSnapshot();
  ASSERT_TRUE(WaitUntil([&] { return client_->Get("key").ok(); }));
  EXPECT_THAT(CommitFencedWrite(), IsError(StatusCode::kPermissionDenied, "earlier revision"));
  EXPECT_FALSE(client_->Get("key").value().has_value());
  EXPECT_EQ(client_->GetRegressionCount(), 1);
}

TEST_F(EtcdSnapshotTest, AWatcherDetectsTheRegressionAndDeliversTheSnapshot) {
  const std::unique_ptr<EtcdClient> watching_client = server_.CreateClient();
  WatchedEntries entries(*watching_client, "key");
  ASSERT_TRUE(entries.WaitUntilEqual({{"key", "value"}}));
  RestoreSnapshot();
  ASSERT_TRUE(entries.WaitUntilEqual({}));
  EXPECT_EQ(watching_client->GetRegressionCount(), 1);
}

}  // namespace
}  // namespace flashvec
