// Which nodes a Client sends its queries to.
#include <atomic>
#include <set>
#include <thread>

#include <gmock/gmock.h>

#include "client/client.h"
#include "client/testing/fake_cluster.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kTimeout{120};
constexpr size_t kNodeCount = 5;

void RefuseForOverload(const v1::SearchRequest& /*request*/, ServerCall call) {
  call.Fail(absl::ResourceExhaustedError("overloaded"));
}

class ClientRoutingTest : public ::testing::Test {
 protected:
  void Connect(ClientOptions options = {}) {
    if (options.addresses.empty()) options.addresses = cluster_.ListAddresses();
    client_ = std::make_unique<Client>(options);
    ASSERT_TRUE(client_->WaitUntilConnected(kTimeout));
  }

  void ConnectAndLoadRoutes(ClientOptions options = {}) {
    Connect(std::move(options));
    ASSERT_TRUE(client_->WaitUntilRoutesLoaded("items", "", kTimeout));
  }

  SearchResult Search(float value, std::chrono::microseconds timeout = kTimeout) {
    return client_->Search({.index = "items", .vector = {&value, 1}, .k = 1, .timeout = timeout});
  }

  // Waits for a series of queries that exactly `expected_nodes` answer. A node that is descheduled
  // for a few milliseconds is avoided, so a single series may differ.
  bool WaitForAnswersFrom(float value, const std::set<uint64_t>& expected_nodes) {
    return WaitUntil([&] {
      std::set<uint64_t> nodes;
      for (int i = 0; i < 40; ++i) {
        const SearchResult result = Search(value);
        EXPECT_TRUE(result.ok()) << result.error_message;
        nodes.insert(result.ids.begin(), result.ids.end());
      }
      return nodes == expected_nodes;
    });
  }

  // Written by handlers, which may run until `cluster_` is destroyed.
  std::atomic<int> cancel_count_ = 0;
  std::atomic<uint32_t> candidate_node_count_ = 0;
  FakeCluster cluster_{kNodeCount};
  std::unique_ptr<Client> client_;
};

TEST_F(ClientRoutingTest, SendsQueriesToBothReplicasOfTheirHome) {
  ConnectAndLoadRoutes({.thread_count = 3});
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2}));
  EXPECT_TRUE(WaitForAnswersFrom(3, {4, 0}));
  EXPECT_EQ(cluster_.GetDownloadCount(1), 1);
}

TEST_F(ClientRoutingTest, LoadsRoutesAfterTheFirstAnswerAndFollowsThePlacement) {
  Connect();
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2}));
  cluster_.SetReplicas(1, {0, 2, 4});
  EXPECT_TRUE(WaitForAnswersFrom(0, {0, 2, 4}));
}

TEST_F(ClientRoutingTest, LoadsTheNextTableBeforeItsVersionIsPublished) {
  ConnectAndLoadRoutes();
  cluster_.SetVersions({1, 3});
  ASSERT_TRUE(WaitUntil([&] { return cluster_.GetDownloadCount(3) > 0; }));
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2}));
  cluster_.SetVersions({3, 1});
  EXPECT_TRUE(WaitForAnswersFrom(0, {3, 4}));
  EXPECT_EQ(cluster_.GetDownloadCount(3), 1);
}

TEST_F(ClientRoutingTest, KeepsThePreviousTableWhileDownloadsAreCorrupt) {
  ConnectAndLoadRoutes();
  cluster_.SetChunkCorruption(true);
  cluster_.SetVersions({3});
  ASSERT_TRUE(WaitUntil([&] { return cluster_.GetDownloadCount(3) > 1; }));
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2}));
  cluster_.SetChunkCorruption(false);
  EXPECT_TRUE(WaitForAnswersFrom(0, {3, 4}));
}

TEST_F(ClientRoutingTest, UsesAnyNodeIfTheTableExceedsTheLimit) {
  ConnectAndLoadRoutes({.max_routing_table_bytes = 100});
  EXPECT_TRUE(WaitForAnswersFrom(0, {0, 1, 2, 3, 4}));
  EXPECT_EQ(cluster_.GetDownloadCount(1), 0);
}

TEST_F(ClientRoutingTest, ContactsOnlyTheConfiguredNodes) {
  ConnectAndLoadRoutes({.addresses = {cluster_.node(0).address(), cluster_.node(3).address()}});
  EXPECT_TRUE(WaitForAnswersFrom(0, {0, 3}));
  EXPECT_TRUE(WaitForAnswersFrom(1, {3}));
}

TEST_F(ClientRoutingTest, LeavesTheValidationOfAQueryToTheNodes) {
  ConnectAndLoadRoutes();
  EXPECT_TRUE(Search(NAN).ok());
  EXPECT_TRUE(client_->Search({.index = "items", .k = 1, .timeout = kTimeout}).ok());
}

TEST_F(ClientRoutingTest, UsesTheOtherReplicaAndThenAnyNode) {
  ConnectAndLoadRoutes();
  cluster_.node(1).Pause();
  EXPECT_TRUE(WaitForAnswersFrom(0, {2}));
  cluster_.node(2).Stop();
  EXPECT_TRUE(WaitForAnswersFrom(0, {0, 3, 4}));
  cluster_.node(1).Resume();
  EXPECT_TRUE(WaitForAnswersFrom(0, {1}));
}

TEST_F(ClientRoutingTest, RetriesAnOverloadOnlyOnTheOtherReplica) {
  ConnectAndLoadRoutes();
  cluster_.SetHandler(1, RefuseForOverload);
  EXPECT_TRUE(WaitUntil([&] {
    const SearchResult result = Search(0);
    return result.attempt_count == 2 && result.ids == std::vector<uint64_t>{2};
  }));
  cluster_.SetHandler(2, RefuseForOverload);
  EXPECT_TRUE(WaitUntil([&] {
    const SearchResult result = Search(0);
    return result.code == ErrorCode::kResourceExhausted && result.attempt_count == 1;
  }));
}

TEST_F(ClientRoutingTest, HedgesAQueryWhoseNodeAnswersOnlyPings) {
  ConnectAndLoadRoutes();
  cluster_.SetHandler(1, [&](const v1::SearchRequest&, ServerCall call) {
    const auto pending_call = std::make_shared<ServerCall>(std::move(call));
    pending_call->SetCancelCallback([this, pending_call] { ++cancel_count_; });
  });
  EXPECT_TRUE(WaitUntil([&] {
    const SearchResult result = Search(0, std::chrono::milliseconds(500));
    return result.attempt_count == 2 && result.ids == std::vector<uint64_t>{2};
  }));
  EXPECT_TRUE(WaitUntil([&] { return cancel_count_ == cluster_.node(1).request_count(); }));
}

TEST_F(ClientRoutingTest, UsesTheCacheReplicasOfARegionWhileAnswersNameThem) {
  ConnectAndLoadRoutes();
  cluster_.SetHandler(1, [&](const v1::SearchRequest& request, ServerCall call) {
    candidate_node_count_ = request.candidate_node_count();
    v1::SearchResponse response = cluster_.CreateAnswer(1);
    if (request.query(0) == 0) response.add_cache_replica_keys(4);
    call.Reply(response);
  });
  EXPECT_TRUE(WaitUntil([&] { return Search(0).ok() && candidate_node_count_ == 3; }));
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2, 4}));
  // The same home, but another cell.
  EXPECT_TRUE(WaitForAnswersFrom(0.3F, {1, 2}));
  cluster_.SetHandler(1, nullptr);
  EXPECT_TRUE(WaitForAnswersFrom(0, {1, 2}));
}

TEST_F(ClientRoutingTest, SendsQueriesToTheReplicasOfAllOfTheirHomes) {
  ConnectAndLoadRoutes();
  EXPECT_TRUE(WaitForAnswersFrom(0.5F, {1, 2, 3}));
}

TEST_F(ClientRoutingTest, PrefersTheFasterReplica) {
  ConnectAndLoadRoutes();
  cluster_.SetHandler(1, [&](const v1::SearchRequest&, ServerCall call) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    call.Reply(cluster_.CreateAnswer(1));
  });
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(Search(0).ok());
  EXPECT_LT(cluster_.node(1).request_count(), 50);
}

}  // namespace
}  // namespace flashvec
