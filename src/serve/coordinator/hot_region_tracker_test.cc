// Node 0 holds every shard, and the others none.
#include "serve/coordinator/hot_region_tracker.h"

#include <numeric>
#include <set>
#include <thread>

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "serve/testing/built_version.h"
#include "serve/testing/in_process_node.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAreArray;
using ::testing::IsEmpty;

constexpr uint32_t kNodeCount = 5;
constexpr uint32_t kK = 100;
constexpr size_t kCacheBytes = size_t{64} << 20;

class HotSpotTest : public ::testing::Test {
 protected:
  void StartNodes(std::optional<uint32_t> node_without_cache = std::nullopt) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      std::vector<uint32_t> shards(node == 0 ? BuiltVersion::kShardCount : 0);
      std::iota(shards.begin(), shards.end(), 0);
      nodes_.push_back(
          std::make_unique<InProcessNode>(*GetVersion().store, GetVersion().data, shards,
                                          node == node_without_cache ? 0 : kCacheBytes));
    }
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      nodes_[node]->thread().PostView(CreateView(node));
      nodes_[node]->thread().IsIdle();
    }
    for (const auto& node : nodes_) {
      ASSERT_TRUE(WaitUntil([&] { return node->CountResponsivePeers() == kNodeCount - 1; }));
    }
    expected_ = nodes_[0]->StartSearch(CreateRequest(1)).get().value();
  }

  // Member m of a node's view is the node m positions after it.
  std::shared_ptr<const ServingView> CreateView(uint32_t node) {
    ServingView view{.has_catalog = true};
    LoadedVersion version{.data = GetVersion().data};
    for (uint32_t shard = 0; shard < BuiltVersion::kShardCount; ++shard) {
      version.shards.push_back(
          {.replicas = {(kNodeCount - node) % kNodeCount}, .local = nodes_[node]->GetShard(shard)});
    }
    for (MemberIndex member = 0; member < kNodeCount; ++member) {
      const uint32_t other = (node + member) % kNodeCount;
      view.members.push_back({.id = absl::StrCat(other), .peer_address = nodes_[other]->address()});
    }
    view.indexes["test"] = {.name = "test",
                            .denylist = std::make_shared<Denylist>(),
                            .current_versions = {{"", 1}},
                            .default_version = 1,
                            .versions = {{1, version}}};
    return std::make_shared<ServingView>(std::move(view));
  }

  static v1::SearchRequest CreateRequest(uint32_t candidate_node_count) {
    v1::SearchRequest request;
    request.set_index("test");
    const std::span<const float> vector = GetVersion().vectors.row(0);
    request.mutable_query()->Assign(vector.begin(), vector.end());
    request.set_k(kK);
    request.set_candidate_node_count(candidate_node_count);
    request.set_timeout_us(60'000'000);
    return request;
  }

  // Sends `node` simultaneous queries, checks their answers, and returns the nodes that these name.
  // By default, each query stands for so many that the region needs every node.
  // The node installs `next_view` after the queries have pinned their view.
  std::set<uint32_t> SendBurst(uint32_t node, uint32_t candidate_node_count = 100'000,
                               const std::shared_ptr<const ServingView>& next_view = nullptr) {
    nodes_[node]->Pause();
    std::vector<std::future<absl::StatusOr<v1::SearchResponse>>> searches(10);
    for (auto& search : searches) {
      search = nodes_[node]->StartSearch(CreateRequest(candidate_node_count));
    }
    if (next_view != nullptr) nodes_[node]->thread().PostView(next_view);
    nodes_[node]->Resume();
    std::set<uint32_t> named_nodes;
    for (auto& search : searches) {
      const v1::SearchResponse response = search.get().value();
      EXPECT_THAT(response.ids(), ElementsAreArray(expected_.ids()));
      EXPECT_THAT(response.distances(), ElementsAreArray(expected_.distances()));
      for (uint32_t other = 0; other < kNodeCount; ++other) {
        const NodeKey key = ComputeNodeKey({.id = absl::StrCat(other)});
        if (std::ranges::count(response.cache_replica_keys(), key) > 0) named_nodes.insert(other);
      }
    }
    return named_nodes;
  }

  bool WaitForCopy(uint32_t node) {
    return WaitUntil([&] {
      SendBurst(node);
      return nodes_[node]->GetEventCount("regions_copied") > 0;
    });
  }

  std::vector<std::unique_ptr<InProcessNode>> nodes_;
  v1::SearchResponse expected_;
};

TEST_F(HotSpotTest, AnswersNameTheResponsiveNodesAsCacheReplicas) {
  StartNodes();
  EXPECT_THAT(expected_.cache_replica_keys(), IsEmpty());
  EXPECT_TRUE(WaitUntil([&] { return SendBurst(0) == std::set<uint32_t>{1, 2, 3, 4}; }));
  nodes_[2]->StopListening();
  EXPECT_TRUE(WaitUntil([&] { return SendBurst(0) == std::set<uint32_t>{1, 3, 4}; }));
}

TEST_F(HotSpotTest, CacheReplicasGiveTheSameAnswerWithoutTheHome) {
  StartNodes();
  for (uint32_t node = 1; node < kNodeCount; ++node) ASSERT_TRUE(WaitForCopy(node));
  nodes_[0]->StopListening();
  for (uint32_t node = 1; node < kNodeCount; ++node) SendBurst(node);
}

TEST_F(HotSpotTest, AFinishedCopyReleasesItsView) {
  StartNodes();
  const auto post_view = [&](uint64_t generation) -> std::weak_ptr<const ServingView> {
    const auto view = std::make_shared<ServingView>(*CreateView(1));
    view->generation = generation;
    nodes_[1]->thread().PostView(view);
    return view;
  };
  const std::weak_ptr<const ServingView> copied_view = post_view(1);
  ASSERT_TRUE(WaitForCopy(1));
  ASSERT_FALSE(copied_view.expired());
  post_view(2);
  EXPECT_TRUE(WaitUntil([&] { return copied_view.expired(); }));
}

TEST_F(HotSpotTest, ForwardedQueriesAlsoUseCacheReplicas) {
  StartNodes();
  // Slow drives make the region hot at any rate that this machine achieves.
  for (const uint32_t drive : {0, 1}) nodes_[0]->drives().SetExtraLatency(drive, milliseconds(2));
  EXPECT_TRUE(WaitUntil([&] {
    for (int i = 0; i < 5; ++i) SendBurst(1, /*candidate_node_count=*/0);
    return std::ranges::any_of(std::span(nodes_).subspan(2), [](const auto& node) {
      return node->GetEventCount("list_cache_hits") > 0;
    });
  }));
}

TEST_F(HotSpotTest, NeitherOneQueryNorANodeWithoutACacheCopiesBlocks) {
  StartNodes(/*node_without_cache=*/2);
  EXPECT_TRUE(nodes_[1]->StartSearch(CreateRequest(1)).get().ok());
  // Takes much longer than a copy would.
  for (int i = 0; i < 5; ++i) SendBurst(0);
  EXPECT_EQ(nodes_[1]->GetEventCount("blocks_fetched"), 0);
  for (int i = 0; i < 5; ++i) SendBurst(2, /*candidate_node_count=*/1);
  EXPECT_EQ(nodes_[2]->GetEventCount("blocks_fetched"), 0);
}

TEST_F(HotSpotTest, NamesNoCacheReplicaOnceTheRegionIsCold) {
  StartNodes();
  ASSERT_TRUE(WaitUntil([&] { return SendBurst(0) == std::set<uint32_t>{1, 2, 3, 4}; }));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_THAT(nodes_[0]->StartSearch(CreateRequest(100'000)).get().value().cache_replica_keys(),
              IsEmpty());
}

TEST_F(HotSpotTest, CopiesSpreadToNodesThatWerePausedWhenTheRegionBecameHot) {
  StartNodes();
  for (const uint32_t node : {2, 3, 4}) nodes_[node]->Pause();
  for (const uint32_t node : {1, 2, 3}) {
    nodes_[node]->Resume();
    ASSERT_TRUE(WaitForCopy(node));
  }
  nodes_[0]->StopListening();
  for (const uint32_t node : {1, 2, 3}) SendBurst(node);
  // Only the replicas of a shard supply its blocks.
  nodes_[4]->Resume();
  EXPECT_TRUE(absl::IsUnavailable(nodes_[4]->StartSearch(CreateRequest(1)).get().status()));
}

TEST_F(HotSpotTest, ACacheReplicaNeedsNeitherAnotherNodeNorADrive) {
  StartNodes();
  EXPECT_TRUE(WaitUntil([&] {
    SendBurst(1);
    const v1::SearchCost cost = nodes_[1]->StartSearch(CreateRequest(1)).get().value().cost();
    return cost.node_count() == 1 && cost.drive_reads() == 0;
  }));
}

TEST_F(HotSpotTest, AQueryMayHavePinnedItsViewBeforeACacheReplicaJoined) {
  StartNodes();
  const auto old_view = std::make_shared<ServingView>(*CreateView(0));
  old_view->members.resize(2);
  EXPECT_TRUE(WaitUntil([&] {
    nodes_[0]->thread().PostView(old_view);
    return SendBurst(0, 100'000, /*next_view=*/CreateView(0)) == std::set<uint32_t>{1, 2, 3, 4};
  }));
}

TEST(HotRegionTrackerTest, MeasuresTheRateOfFrequentRegionsOnly) {
  HotRegionTracker tracker;
  TimePoint now = Clock::now();
  for (uint64_t region = 0; region < 1000; ++region) {
    EXPECT_EQ(tracker.RecordQuery(region, now += milliseconds(1)), 0);
  }
  for (int i = 0; i < 100; ++i) EXPECT_EQ(tracker.RecordQuery(0, now += milliseconds(50)), 0);
  for (int i = 0; i < 100; ++i) tracker.RecordQuery(0, now += milliseconds(2));
  EXPECT_NEAR(tracker.RecordQuery(0, now += milliseconds(2)), 500, 25);
  EXPECT_EQ(tracker.RecordQuery(0, now + milliseconds(300)), 0);
}

}  // namespace
}  // namespace flashvec
