// Node 0 holds every shard, and the others none. The test's thread plays a
// serving thread of node 0.
#include "serve/hot_spots/hot_region_tracker.h"

#include <numeric>
#include <set>

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "dispatch/async/asio_event_loop.h"
#include "rpc/testing/loopback_security.h"
#include "serve/state/node_key.h"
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

class HotRegionTrackerTest : public ::testing::Test {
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
    peers_.InstallView(pinned_view_ = CreateView(0));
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
                            .versions = {{1, version}}};
    return std::make_shared<ServingView>(std::move(view));
  }

  // Records one query near `row`, and returns the nodes that are named as its cache replicas.
  std::set<uint32_t> RecordQuery(size_t row, Duration service_time, TimePoint now) {
    const VersionData& data = *GetVersion().data;
    const std::span<const float> vector = GetVersion().vectors.row(row);
    std::vector<ScoredGroup> groups;
    data.router().FindGroups(vector, /*group_count=*/4, /*min_primary_count=*/0, groups);
    const IndexView& index = pinned_view_->indexes.at("test");
    const std::vector<uint64_t> keys = tracker_.RecordQuery(
        {pinned_view_, &index, index.FindVersion(1)},
        {.query = {vector, kK},
         .home = data.shard_map().LocateQuery(data.router(), vector, kK).homes.front(),
         .groups = groups,
         .service_time = service_time,
         .candidate_node_count = 1},
        now);
    context_.poll();
    std::set<uint32_t> nodes;
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      if (std::ranges::count(keys, ComputeNodeKey(peers_.view()->members[node])) > 0) {
        nodes.insert(node);
      }
    }
    return nodes;
  }

  // Keeps row 0 hot enough to need every node.
  bool WaitForCacheReplicas(const std::set<uint32_t>& expected_nodes) {
    return WaitUntil([&] {
      std::set<uint32_t> nodes;
      for (int i = 0; i < 10; ++i) nodes = RecordQuery(0, milliseconds(100), Clock::now());
      return nodes == expected_nodes;
    });
  }

  uint64_t CountHotRegions() {
    v1::NodeStats stats;
    counters_.AddTo(stats);
    return stats.event_counts().at("hot_regions");
  }

  v1::SearchResponse Search(uint32_t node, uint32_t candidate_node_count = 1) {
    v1::SearchRequest request;
    request.set_index("test");
    const std::span<const float> vector = GetVersion().vectors.row(0);
    request.mutable_query()->Assign(vector.begin(), vector.end());
    request.set_k(kK);
    request.set_candidate_node_count(candidate_node_count);
    request.set_timeout_us(60'000'000);
    return nodes_[node]->StartSearch(request).get().value();
  }

  std::vector<std::unique_ptr<InProcessNode>> nodes_;
  asio::io_context context_;
  AsioEventLoop loop_{context_};
  ThreadCounters counters_;
  PeerClient peers_{context_, loop_, CreateLoopbackSecurity(), {}, counters_};
  std::shared_ptr<const ServingView> pinned_view_;
  HotRegionTracker tracker_{loop_, peers_, counters_};
};

TEST_F(HotRegionTrackerTest, CacheReplicasGiveTheSameAnswerWithoutTheHome) {
  StartNodes();
  const v1::SearchResponse expected = Search(0);
  ASSERT_TRUE(WaitForCacheReplicas({1, 2, 3, 4}));
  nodes_[0]->StopListening();
  for (uint32_t node = 1; node < kNodeCount; ++node) {
    const v1::SearchResponse response = Search(node);
    EXPECT_THAT(response.ids(), ElementsAreArray(expected.ids()));
    EXPECT_THAT(response.distances(), ElementsAreArray(expected.distances()));
  }
}

TEST_F(HotRegionTrackerTest, ForwardedQueriesAlsoUseCacheReplicas) {
  StartNodes();
  const v1::SearchResponse expected = Search(0);
  // Slow drives make the region hot at any rate that this machine achieves.
  for (const uint32_t drive : {0, 1}) nodes_[0]->drives().SetExtraLatency(drive, milliseconds(2));
  EXPECT_TRUE(WaitUntil([&] {
    for (int i = 0; i < 50; ++i) {
      EXPECT_THAT(Search(1, /*candidate_node_count=*/0).ids(), ElementsAreArray(expected.ids()));
    }
    return std::ranges::any_of(std::span(nodes_).subspan(2), [](const auto& node) {
      return node->GetEventCount("lists_scanned") > 0;
    });
  }));
}

TEST_F(HotRegionTrackerTest, CopiesSpreadFromCacheReplicas) {
  StartNodes();
  for (const uint32_t node : {2, 3, 4}) nodes_[node]->Pause();
  ASSERT_TRUE(WaitForCacheReplicas({1}));
  nodes_[0]->StopListening();
  for (const uint32_t node : {2, 3}) nodes_[node]->Resume();
  EXPECT_TRUE(WaitForCacheReplicas({1, 2, 3}));
}

TEST_F(HotRegionTrackerTest, ANodeWithoutACacheIsNoCacheReplica) {
  StartNodes(/*node_without_cache=*/2);
  EXPECT_TRUE(WaitForCacheReplicas({1, 3, 4}));
}

TEST_F(HotRegionTrackerTest, AQueryMayHavePinnedItsViewBeforeACacheReplicaJoined) {
  StartNodes();
  ASSERT_TRUE(WaitForCacheReplicas({1, 2, 3, 4}));
  ServingView old_view = *peers_.view();
  old_view.members.resize(2);
  pinned_view_ = std::make_shared<ServingView>(old_view);
  EXPECT_TRUE(WaitForCacheReplicas({1, 2, 3, 4}));
}

TEST_F(HotRegionTrackerTest, OnlySimilarQueriesAtAHighRateAreAHotRegion) {
  StartNodes();
  TimePoint now = Clock::now();
  for (size_t i = 0; i < 1000; ++i) RecordQuery(i, milliseconds(1), now += milliseconds(2));
  for (size_t i = 0; i < 1000; ++i) RecordQuery(0, milliseconds(1), now += milliseconds(10));
  EXPECT_EQ(CountHotRegions(), 0);
  for (size_t i = 0; i < 1000; ++i) RecordQuery(0, milliseconds(1), now += milliseconds(2));
  EXPECT_EQ(CountHotRegions(), 1);
}

TEST_F(HotRegionTrackerTest, NamesNoCacheReplicaOnceTheRegionIsCold) {
  StartNodes();
  ASSERT_TRUE(WaitForCacheReplicas({1, 2, 3, 4}));
  EXPECT_THAT(RecordQuery(0, milliseconds(1), Clock::now() + std::chrono::seconds(1)), IsEmpty());
}

}  // namespace
}  // namespace flashvec
