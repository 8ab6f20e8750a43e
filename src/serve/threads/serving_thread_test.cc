// The query path across three nodes. Node i holds shards i and i + 1, so node 0 lacks shard 2.
#include "serve/threads/serving_thread.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <thread>
#include <utility>

#include <gmock/gmock.h>
#include <asio/post.hpp>
#include <asio/use_future.hpp>

#include "rpc/native/load_word.h"
#include "rpc/native/rpc_channel.h"
#include "rpc/testing/loopback_security.h"
#include "serve/testing/built_version.h"
#include "serve/testing/in_process_node.h"
#include "storage/objects/store_index_source.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using ::testing::ElementsAreArray;

constexpr uint32_t kNodeCount = BuiltVersion::kShardCount;
constexpr uint64_t kEpoch = 7;
constexpr uint32_t kLongTimeoutUs = 60'000'000;

v1::SearchRequest MakeRequest(size_t row, uint32_t k, uint32_t timeout_us = kLongTimeoutUs) {
  v1::SearchRequest request;
  request.set_index("test");
  const std::span<const float> vector = GetVersion().vectors.row(row);
  request.mutable_query()->Assign(vector.begin(), vector.end());
  request.set_k(k);
  request.set_timeout_us(timeout_us);
  return request;
}

v1::SearchRequest MakeRequestWithHome(uint32_t home, uint32_t k = 1000) {
  const VersionData& data = *GetVersion().data;
  for (size_t row = 0;; ++row) {
    v1::SearchRequest request = MakeRequest(row, k);
    const QueryLocation location =
        data.shard_map().LocateQuery(data.router(), request.query(), request.k());
    if (location.homes == ShardList{home}) return request;
  }
}

class QueryPathTest : public ::testing::Test {
 protected:
  void StartNodes(size_t cache_bytes = 0, size_t thread_count = 1) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      nodes_.push_back(std::make_unique<InProcessNode>(
          *GetVersion().store, GetVersion().data, std::vector{node, (node + 1) % kNodeCount},
          cache_bytes, /*drive_count=*/2, thread_count));
    }
    for (uint32_t node = 0; node < kNodeCount; ++node) PostView(node, MakeView(node));
    // A connection attempt could otherwise time out while a test pauses its node.
    for (const auto& node : nodes_) {
      ASSERT_TRUE(WaitUntil([&] { return node->CountResponsivePeers() == kNodeCount - 1; }));
    }
  }

  // Member m of a node's view is the node m positions after it.
  ServingView MakeView(uint32_t node) {
    ServingView view{.has_catalog = true};
    LoadedVersion version{.data = GetVersion().data, .shards = std::vector<ShardRoute>(kNodeCount)};
    for (MemberIndex member = 0; member < kNodeCount; ++member) {
      const InProcessNode& other = *nodes_[(node + member) % kNodeCount];
      view.members.push_back({.peer_address = other.address()});
      for (uint32_t shard = 0; shard < kNodeCount; ++shard) {
        if (other.GetShard(shard)) version.shards[shard].replicas.push_back(member);
        version.shards[shard].local = nodes_[node]->GetShard(shard);
      }
    }
    AddIndex("test", version, view);
    return view;
  }

  void AddIndex(const std::string& name, const LoadedVersion& version, ServingView& view) const {
    view.indexes[name] = {.name = name,
                          .epoch = kEpoch,
                          .denylist = denylist_,
                          .current_versions = {{"", 1}},
                          .default_version = 1,
                          .versions = {{1, version}}};
  }

  void PostView(uint32_t node, ServingView view) {
    view.generation = ++generation_;
    nodes_[node]->thread().PostView(std::make_shared<ServingView>(std::move(view)));
  }

  absl::StatusOr<v1::SearchResponse> Search(const v1::SearchRequest& request, uint32_t node = 0) {
    return nodes_[node]->StartSearch(request).get();
  }

  LocalAnswer SearchLocally(const v1::SearchRequest& request) {
    return source_->CreateSearcher()
        .Search(GetVersion().data->probe_model(),
                {.vector = request.query(),
                 .k = request.k(),
                 .exclude_ids = request.exclude_ids(),
                 .denied_count = denylist_->size(),
                 .is_denied = [this](uint64_t id) { return denylist_->Contains(id); }})
        .value();
  }

  void ExpectReferenceAnswer(const v1::SearchRequest& request, uint32_t node = 0) {
    ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, Search(request, node));
    const LocalAnswer expected = SearchLocally(request);
    EXPECT_THAT(response.ids(), ElementsAreArray(expected.ids));
    EXPECT_THAT(response.distances(), ElementsAreArray(expected.distances));
  }

  void WaitForResponsivePeers(size_t count) {
    ASSERT_TRUE(WaitUntil([&] { return nodes_[0]->CountResponsivePeers() == count; }));
  }

  // Pauses both replicas of shard 2 at a time when node 0 suspects neither.
  void PauseResponsiveReplicas() {
    WaitForResponsivePeers(2);
    nodes_[1]->Pause();
    nodes_[2]->Pause();
  }

  std::shared_ptr<const Denylist> denylist_ = std::make_shared<Denylist>();
  std::unique_ptr<StoreIndexSource> source_ =
      StoreIndexSource::Open(*GetVersion().store, GetVersion().data->manifest()).value();
  std::vector<std::unique_ptr<InProcessNode>> nodes_;
  uint64_t generation_ = 0;
};

TEST_F(QueryPathTest, EveryEntryNodeGivesTheReferenceAnswer) {
  StartNodes();
  for (size_t row = 0; row < 30; ++row) {
    for (const uint32_t k : {10, 1000}) {
      ExpectReferenceAnswer(MakeRequest(row, k), row % kNodeCount);
    }
  }
}

TEST_F(QueryPathTest, ReturnsEveryEligibleRowIfKIsLarger) {
  StartNodes();
  v1::SearchRequest request = MakeRequest(0, 10'000);
  request.add_exclude_ids(5);
  ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, Search(request));
  std::vector<uint64_t> expected_ids(BuiltVersion::kRowCount);
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  std::erase(expected_ids, 5);
  EXPECT_EQ(std::multiset(response.ids().begin(), response.ids().end()),
            std::multiset(expected_ids.begin(), expected_ids.end()));
  EXPECT_TRUE(std::ranges::is_sorted(response.distances()));
}

TEST_F(QueryPathTest, ScansFurtherWhenTheNearestIdsAreDenied) {
  const v1::SearchRequest request = MakeRequestWithHome(0, /*k=*/100);
  v1::SearchRequest large_request = request;
  large_request.set_k(2000);
  const std::vector<uint64_t> nearest_ids = SearchLocally(large_request).ids;
  denylist_ = std::make_shared<Denylist>(nullptr, nearest_ids);
  StartNodes();
  ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, Search(request));
  EXPECT_EQ(std::set(response.ids().begin(), response.ids().end()).size(), 100);
  for (const uint64_t id : response.ids()) EXPECT_FALSE(denylist_->Contains(id)) << id;
  EXPECT_GT(nodes_[0]->GetEventCount("repeated_scans"), 0);
  ExpectReferenceAnswer(request, /*node=*/1);
}

TEST_F(QueryPathTest, NamesTheInvalidField) {
  StartNodes();
  EXPECT_THAT(Search(MakeRequest(0, 0)), IsError(StatusCode::kInvalidArgument, "k is 0"));
  EXPECT_THAT(Search(MakeRequest(0, 10'001)), IsError(StatusCode::kInvalidArgument, "k is 10001"));
  v1::SearchRequest request = MakeRequest(0, 10);
  request.mutable_exclude_ids()->Resize(100'001, 0);
  EXPECT_THAT(Search(request), IsError(StatusCode::kInvalidArgument, "exclude_ids has 100001"));
  request.add_query(0);
  EXPECT_THAT(Search(request), IsError(StatusCode::kInvalidArgument, "dimension 13"));
  request = MakeRequest(0, 10);
  request.set_query(3, NAN);
  EXPECT_THAT(Search(request), IsError(StatusCode::kInvalidArgument, "query: component 3"));
}

TEST_F(QueryPathTest, HedgesAroundAPausedFirstChoice) {
  StartNodes();
  for (const MemberIndex node : {1, 2}) {
    // Between equal replicas, the choice would depend on the measured round trips.
    ServingView view = MakeView(0);
    ShardRoute& route = view.indexes["test"].versions.at(1).shards[2];
    std::erase(route.replicas, node);
    route.fallback_replicas = std::exchange(route.replicas, {node});
    PostView(0, std::move(view));
    WaitForResponsivePeers(2);

    const uint64_t hedge_count = nodes_[0]->GetEventCount("hedges");
    nodes_[node]->Pause();
    for (size_t row = 0; row < 10; ++row) ExpectReferenceAnswer(MakeRequest(row, 3000));
    EXPECT_GT(nodes_[0]->GetEventCount("hedges"), hedge_count);
    nodes_[node]->Resume();
  }
}

TEST_F(QueryPathTest, AnswersWithOnePausedReplicaAndTimesOutWithBoth) {
  StartNodes();
  WaitForResponsivePeers(2);
  for (const uint32_t node : {1, 2}) {
    nodes_[node]->Pause();
    for (size_t row = 0; row < 10; ++row) ExpectReferenceAnswer(MakeRequest(row, 3000));
    nodes_[node]->Resume();
  }
  // Only a hedge may have left a paused replica, not the loss of its connection.
  EXPECT_EQ(nodes_[0]->GetEventCount("failovers"), 0);

  PauseResponsiveReplicas();
  EXPECT_THAT(Search(MakeRequest(0, 3000, /*timeout_us=*/50'000)),
              IsError(StatusCode::kDeadlineExceeded, "deadline"));
}

TEST_F(QueryPathTest, RefusesAtOnceOnlyIfBothReplicasHaveBeenSilentForTheTimeout) {
  StartNodes();
  PauseResponsiveReplicas();
  auto earlier_search = nodes_[0]->StartSearch(MakeRequest(0, 3000));
  WaitForResponsivePeers(0);
  constexpr uint32_t kTimeoutUs = 2'000'000;
  std::this_thread::sleep_for(std::chrono::microseconds(kTimeoutUs));
  EXPECT_THAT(Search(MakeRequest(0, 3000, kTimeoutUs)),
              IsError(StatusCode::kUnavailable, "shard 2 answered: none of them responds"));

  // A query whose timeout exceeds the duration of the silence waits for the replicas.
  auto later_search = nodes_[0]->StartSearch(MakeRequest(0, 3000));
  EXPECT_FALSE(nodes_[0]->thread().IsIdle());
  nodes_[1]->Resume();
  const LocalAnswer expected = SearchLocally(MakeRequest(0, 3000));
  for (auto* search : {&earlier_search, &later_search}) {
    ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, search->get());
    EXPECT_THAT(response.ids(), ElementsAreArray(expected.ids));
  }
}

TEST_F(QueryPathTest, LeavesScansToOtherReplicasWhileADriveIsStalled) {
  StartNodes();
  nodes_[0]->drives().SetExtraLatency(/*drive=*/0, std::chrono::minutes(10));
  ExpectReferenceAnswer(MakeRequestWithHome(0, /*k=*/3000));
  ASSERT_TRUE(WaitUntil([&] { return (nodes_[0]->GetLoadWord() & kStalledDrivesFlag) != 0; }));
  // More queries than the hedge budget covers.
  for (size_t row = 0; row < 100; ++row) {
    ExpectReferenceAnswer(MakeRequest(row, 3000), row % kNodeCount);
  }
}

TEST_F(QueryPathTest, ScansStalledDrivesIfNoOtherReplicaAnswers) {
  StartNodes();
  nodes_[0]->drives().SetExtraLatency(/*drive=*/0, std::chrono::milliseconds(500));
  ExpectReferenceAnswer(MakeRequest(0, 3000));
  ServingView view = MakeView(1);
  view.indexes["test"].versions.clear();
  PostView(1, std::move(view));
  nodes_[1]->thread().IsIdle();
  ExpectReferenceAnswer(MakeRequest(0, 3000));
}

class DividedScanTest : public QueryPathTest {
 protected:
  static constexpr Duration kTimePerMegabyte = std::chrono::seconds(30);

  // Node 0 then expects its scans to take kTimePerMegabyte.
  void StartSlowNodes() {
    nodes_.clear();
    StartNodes();
    const auto report_slow_reads = [&context = nodes_[0]->thread().searcher().context()] {
      const TimePoint now = context.loop.GetTime();
      AdmissionTicket ticket(context.admission, Priority::kBatch, now);
      for (Duration age = kTimePerMegabyte; age > Duration(); age -= std::chrono::milliseconds(1)) {
        ticket.CompleteBytes(/*byte_count=*/0, now - age);
      }
    };
    asio::post(nodes_[0]->thread().io(), asio::use_future(report_slow_reads)).get();
  }

  // Its timeout is the expected time of its scans on node 0.
  v1::SearchRequest MakeLateRequest() {
    v1::SearchRequest request = MakeRequestWithHome(0, /*k=*/3000);
    request.set_priority(v1::PRIORITY_INTERACTIVE);
    const size_t byte_count = Search(request, /*node=*/2)->cost().lists_scanned() *
                              GetVersion().data->codec().list_bytes();
    request.set_timeout_us(byte_count * kTimePerMegabyte / std::chrono::seconds(1));
    return request;
  }

  uint64_t CountScannedParts() const {
    return nodes_[1]->GetEventCount("scan_parts") + nodes_[2]->GetEventCount("scan_parts");
  }
};

TEST_F(DividedScanTest, HelpersGiveTheReferenceAnswer) {
  // A helper that the machine delays is abandoned.
  EXPECT_TRUE(WaitUntil([&] {
    StartSlowNodes();
    ExpectReferenceAnswer(MakeLateRequest());
    return CountScannedParts() > 0 && nodes_[0]->GetEventCount("repeated_scans") == 0;
  }));
}

TEST_F(DividedScanTest, DividesNeitherABatchQueryNorOneWithEnoughTime) {
  StartSlowNodes();
  v1::SearchRequest request = MakeLateRequest();
  request.set_priority(v1::PRIORITY_BATCH);
  ExpectReferenceAnswer(request);
  request = MakeLateRequest();
  request.set_timeout_us(3 * request.timeout_us());
  ExpectReferenceAnswer(request);
  EXPECT_EQ(nodes_[0]->GetEventCount("divided_scans"), 0);
}

// Node 2 has the other replica of shard 0, and node 1 can do all remaining work.
TEST_F(DividedScanTest, ScansThePartsOfAPausedHelperItself) {
  StartSlowNodes();
  const v1::SearchRequest request = MakeLateRequest();
  WaitForResponsivePeers(2);
  nodes_[2]->Pause();
  ExpectReferenceAnswer(request);
  EXPECT_GT(nodes_[0]->GetEventCount("divided_scans"), 0);
}

TEST_F(DividedScanTest, ScansThePartsOfARefusingHelperItself) {
  StartSlowNodes();
  const v1::SearchRequest request = MakeLateRequest();
  ServingView view = MakeView(2);
  view.indexes["test"].versions.clear();
  PostView(2, std::move(view));
  nodes_[2]->thread().IsIdle();
  WaitForResponsivePeers(2);
  ExpectReferenceAnswer(request);
  EXPECT_GT(nodes_[0]->GetEventCount("divided_scans"), 0);
  EXPECT_EQ(nodes_[2]->GetEventCount("scan_parts"), 0);
}

TEST_F(DividedScanTest, RepeatsTheScanIfAPartHasTooFewEntries) {
  StartNodes();
  ShardSearcher& searcher = nodes_[0]->thread().searcher();
  const auto view = std::make_shared<const ServingView>(MakeView(0));
  const IndexView& index = view->indexes.at("test");
  const PinnedVersion pinned{.view = view, .index = &index, .version = index.FindVersion(1)};
  const ShardScope scope{pinned, /*shard=*/0, Clock::now() + std::chrono::minutes(1)};
  ShardTask task{.limit = 500, .vector = GetVersion().vectors.row(0)};
  for (const auto& [id, partition] : scope.route().local->partitions()) {
    for (const ListRun& run : partition->runs) {
      for (uint32_t i = 0; i < run.list_count; ++i) {
        task.lists.push_back({id, run.first_list.index + i});
      }
    }
  }
  const auto scan_task = [&](ScanDivision division) {
    std::promise<absl::Status> status;
    const auto run_scan = [&]() -> Task<> {
      AdmissionTicket ticket(searcher.context().admission, scope.priority, scope.deadline);
      ShardTask* const tasks[] = {&task};
      status.set_value((co_await searcher.ScanLists(scope, tasks, ticket, division)).status());
    };
    asio::post(nodes_[0]->thread().io(),
               [&] { nodes_[0]->thread().requests().AddTask(run_scan()); });
    EXPECT_OK(status.get_future().get());
    nodes_[0]->thread().IsIdle();
    return std::exchange(task.result, {});
  };
  const ShardResult expected = scan_task({});
  EXPECT_TRUE(WaitUntil([&] {
    const ShardResult result =
        scan_task({.parts = {{.helper = 2, .shard = 0, .lists = task.lists, .result_count = 0}}});
    EXPECT_EQ(result.ids, expected.ids);
    EXPECT_EQ(result.distances, expected.distances);
    return nodes_[0]->GetEventCount("repeated_scans") > 0;
  }));
}

TEST_F(QueryPathTest, FailsOverUntilNoReplicaIsLeft) {
  StartNodes();
  nodes_[1]->StopListening();
  for (size_t row = 0; row < 10; ++row) ExpectReferenceAnswer(MakeRequest(row, 3000));
  nodes_[2]->StopListening();
  ASSERT_TRUE(WaitUntil([&] { return !Search(MakeRequest(0, 3000)).ok(); }));
  EXPECT_THAT(Search(MakeRequest(0, 3000)), IsError(StatusCode::kUnavailable, "shard 2"));
}

TEST_F(QueryPathTest, ANodeWithoutTheVersionRefusesItsShardRequests) {
  StartNodes();
  for (const uint32_t node : {1, 2}) {
    ExpectReferenceAnswer(MakeRequest(0, 3000));
    ServingView view = MakeView(node);
    view.indexes["test"].versions.clear();
    PostView(node, std::move(view));
    nodes_[node]->thread().IsIdle();
  }
  EXPECT_THAT(Search(MakeRequest(0, 3000)), IsError(StatusCode::kUnavailable, "version 1"));
}

TEST_F(QueryPathTest, WaitsForTheClientsEpochOrRefuses) {
  StartNodes();
  v1::SearchRequest request = MakeRequest(0, 10, /*timeout_us=*/20'000);
  request.set_min_epoch(kEpoch + 1);
  EXPECT_THAT(Search(request), IsError(StatusCode::kUnavailable, "epoch 7"));

  request.set_timeout_us(kLongTimeoutUs);
  auto waiting_search = nodes_[0]->StartSearch(request);
  ServingView view = MakeView(0);
  view.indexes["test"].epoch = kEpoch + 1;
  PostView(0, std::move(view));
  ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, waiting_search.get());
  EXPECT_EQ(response.epoch(), kEpoch + 1);
}

TEST_F(QueryPathTest, ANodeWithoutALeaseRefusesQueriesButAnswersShardRequests) {
  StartNodes();
  const auto lease = std::make_shared<ServingLease>();
  for (size_t node = 1; node < nodes_.size(); ++node) {
    ServingView view = MakeView(node);
    view.lease = lease;
    PostView(node, std::move(view));
  }
  v1::SearchRequest request = MakeRequest(0, 10, /*timeout_us=*/20'000);
  EXPECT_THAT(Search(request, 1), IsError(StatusCode::kUnavailable, "serving lease"));
  request.set_index("unknown");
  EXPECT_THAT(Search(request, 1), IsError(StatusCode::kUnavailable, "serving lease"));
  EXPECT_OK(Search(MakeRequest(0, 3000)));

  lease->expiry = LeaseTime::max();
  EXPECT_OK(Search(MakeRequest(0, 3000), 1));
}

TEST_F(QueryPathTest, FetchesDamagedListsFromTheOtherReplica) {
  StartNodes();
  const std::string zeros(GetVersion().data->codec().list_bytes(), '\0');
  for (const auto& [index, partition] : nodes_[0]->GetShard(0)->partitions()) {
    if (partition->lists.block_count() == 0) continue;
    ASSERT_OK(nodes_[0]->drives().WriteBlocks(std::vector{partition->lists.Locate(0)}, zeros));
  }
  EXPECT_TRUE(WaitUntil([&] {
    ExpectReferenceAnswer(MakeRequest(0, 10'000));
    return nodes_[0]->GetEventCount("blocks_fetched") > 0;
  }));
  EXPECT_GT(nodes_[0]->damage_report_count(), 0);
}

TEST_F(QueryPathTest, ForwardsAQueryOnceToAReplicaOfItsHome) {
  StartNodes();
  WaitForResponsivePeers(2);
  const v1::SearchRequest request = MakeRequestWithHome(2);
  ExpectReferenceAnswer(request);
  EXPECT_EQ(nodes_[0]->GetEventCount("forwarded_queries"), 1);
  v1::NodeStats stats;
  for (const auto& node : nodes_) node->thread().counters().AddTo(stats);
  EXPECT_EQ(stats.answered_count(), 1);

  // Whatever its own view says, the receiver does not forward it again.
  ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response,
                       nodes_[0]->StartSearch(request, {.is_forwarded = true}).get());
  EXPECT_THAT(response.ids(), ElementsAreArray(SearchLocally(request).ids));
  EXPECT_EQ(nodes_[0]->GetEventCount("forwarded_queries"), 1);
}

TEST_F(QueryPathTest, OtherShardsChooseTheirListsByTheThresholdOfTheHome) {
  StartNodes();
  size_t remote_query_count = 0;
  for (size_t row = 0; row < 300; ++row) {
    const v1::SearchRequest request = MakeRequest(row, 100);
    QueryPlan plan;
    plan.Start(GetVersion().data->GetRoutingData(), {.vector = request.query(), .k = request.k()});
    if (plan.tasks().size() > 1) continue;
    const uint32_t home_node = plan.home();
    ExpectReferenceAnswer(request, home_node);
    const v1::SearchCost cost = Search(request, home_node).value().cost();
    EXPECT_EQ(cost.lists_scanned(), SearchLocally(request).scanned_list_count);
    remote_query_count += cost.node_count() > 1;
  }
  // These reached another node although the scoring step asked only the home.
  EXPECT_GT(remote_query_count, 30);
}

TEST_F(QueryPathTest, PhaseTimesDivideTheTimeOfAQuery) {
  StartNodes();
  std::vector<uint64_t> total_times_us(v1::SearchPhase_ARRAYSIZE);
  for (size_t row = 0; row < 100; ++row) {
    const TimePoint start_time = Clock::now();
    const v1::SearchCost cost = Search(MakeRequest(row, 100)).value().cost();
    Duration unassigned_time = Clock::now() - start_time;
    ASSERT_EQ(cost.phase_times_us_size(), v1::SearchPhase_ARRAYSIZE);
    for (int phase = 0; phase < cost.phase_times_us_size(); ++phase) {
      total_times_us[phase] += cost.phase_times_us(phase);
      unassigned_time -= std::chrono::microseconds(cost.phase_times_us(phase));
    }
    EXPECT_GE(unassigned_time, Duration::zero());
  }
  for (const int phase : {v1::SEARCH_PHASE_ROUTING, v1::SEARCH_PHASE_SCAN,
                          v1::SEARCH_PHASE_THREAD_BUSY, v1::SEARCH_PHASE_MERGE}) {
    EXPECT_GT(total_times_us[phase], 0) << phase;
  }
  EXPECT_EQ(total_times_us[v1::SEARCH_PHASE_WRITTEN_ROWS], 0);
}

TEST_F(QueryPathTest, CoordinatesAQueryItselfIfTheReplicasOfItsHomeAreBehind) {
  StartNodes();
  ServingView view = MakeView(0);
  view.indexes["test"].epoch = kEpoch + 1;
  PostView(0, std::move(view));
  WaitForResponsivePeers(2);
  v1::SearchRequest request = MakeRequestWithHome(2);
  request.set_timeout_us(4'000'000);
  ASSERT_OK_AND_ASSIGN(const v1::SearchResponse response, Search(request));
  EXPECT_EQ(response.epoch(), kEpoch + 1);
  EXPECT_THAT(response.ids(), ElementsAreArray(SearchLocally(request).ids));
}

TEST_F(QueryPathTest, RefusesAnOverloadAndThenRecovers) {
  StartNodes();
  const v1::SearchRequest request = MakeRequestWithHome(0, /*k=*/10);
  // The event loop receives all of them before it completes any.
  nodes_[0]->Pause();
  std::vector<std::future<absl::StatusOr<v1::SearchResponse>>> searches(1500);
  for (auto& search : searches) search = nodes_[0]->StartSearch(request);
  nodes_[0]->Resume();

  const LocalAnswer expected = SearchLocally(request);
  size_t refused_count = 0;
  for (auto& search : searches) {
    if (const auto response = search.get(); response.ok()) {
      EXPECT_THAT(response->ids(), ElementsAreArray(expected.ids));
    } else {
      EXPECT_THAT(response, IsError(StatusCode::kResourceExhausted, "overloaded"));
      ++refused_count;
    }
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(refused_count, searches.size());
  ExpectReferenceAnswer(request);
}

TEST_F(QueryPathTest, AdmitsABurstAfterQueriesWhoseTimeoutIsTooShort) {
  StartNodes();
  for (size_t row = 0; row < 200; ++row) {
    Search(MakeRequest(row, 3000, /*timeout_us=*/50)).IgnoreError();
  }
  nodes_[0]->Pause();
  std::vector<std::future<absl::StatusOr<v1::SearchResponse>>> searches(100);
  for (auto& search : searches) search = nodes_[0]->StartSearch(MakeRequest(0, 10));
  nodes_[0]->Resume();
  for (auto& search : searches) EXPECT_OK(search.get());
}

TEST_F(QueryPathTest, AdmitsAnInteractiveQueryBehindBatchQueries) {
  StartNodes();
  ExpectReferenceAnswer(MakeRequest(0, 3000));
  nodes_[0]->Pause();
  std::vector<std::future<absl::StatusOr<v1::SearchResponse>>> batch_searches(
      AdmissionQueue::kMaxWaitingCount);
  for (auto& search : batch_searches) search = nodes_[0]->StartSearch(MakeRequest(0, 3000));
  auto search = nodes_[0]->StartSearch(MakeRequest(0, 10, /*timeout_us=*/20'000));
  nodes_[0]->Resume();
  // Whether it also meets its deadline depends on the machine.
  EXPECT_NE(search.get().status().code(), StatusCode::kResourceExhausted);
  for (auto& batch_search : batch_searches) EXPECT_OK(batch_search.get());
}

TEST_F(QueryPathTest, StartsABatchQueryWhileInteractiveQueriesWaitForTheDrives) {
  // One node holds all of index "test", so no step depends on a peer. No node holds index "empty".
  InProcessNode& node = *nodes_.emplace_back(std::make_unique<InProcessNode>(
      *GetVersion().store, GetVersion().data, std::vector<uint32_t>{0, 1, 2}, /*cache_bytes=*/0));
  ServingView view{.has_catalog = true};
  view.members.push_back({.peer_address = node.address()});
  LoadedVersion version{.data = GetVersion().data, .shards = std::vector<ShardRoute>(kNodeCount)};
  AddIndex("empty", version, view);
  for (uint32_t shard = 0; shard < kNodeCount; ++shard) {
    version.shards[shard].local = node.GetShard(shard);
    version.shards[shard].replicas = {kLocalMember};
  }
  AddIndex("test", version, view);
  PostView(0, std::move(view));
  for (const uint32_t drive : {0, 1}) {
    node.drives().SetExtraLatency(drive, std::chrono::minutes(10));
  }
  v1::SearchRequest interactive_request = MakeRequest(0, 1000);
  interactive_request.set_priority(v1::PRIORITY_INTERACTIVE);
  while (DecodeLoad(node.GetLoadWord()) < std::chrono::milliseconds(2)) {
    node.StartSearch(interactive_request);
  }

  // It fails with UNAVAILABLE as soon as it starts, and with RESOURCE_EXHAUSTED if it never does.
  v1::SearchRequest batch_request = MakeRequest(0, 1000);
  batch_request.set_index("empty");
  node.Pause();
  node.StartSearch(interactive_request);
  auto batch_search = node.StartSearch(batch_request);
  node.Resume();
  EXPECT_THAT(batch_search.get(), IsError(StatusCode::kUnavailable, "shard"));
  EXPECT_GE(DecodeLoad(node.GetLoadWord()), std::chrono::milliseconds(1));
}

TEST_F(QueryPathTest, EightThreadsShareABurstAndGiveTheSameAnswers) {
  constexpr size_t kThreadCount = 8;
  StartNodes(/*cache_bytes=*/size_t{4} << 20, kThreadCount);
  for (size_t index = 1; index < kThreadCount; ++index) {
    nodes_[0]->thread(index).PostView(std::make_shared<ServingView>(MakeView(0)));
  }
  ASSERT_OK_AND_ASSIGN(const auto expected, nodes_[0]->StartSearch(MakeRequest(0, 100)).get());
  nodes_[0]->Pause();
  std::vector<std::future<absl::StatusOr<v1::SearchResponse>>> searches(400);
  for (auto& search : searches) search = nodes_[0]->StartSearch(MakeRequest(0, 100));
  nodes_[0]->Resume();
  for (auto& search : searches) {
    ASSERT_OK_AND_ASSIGN(const auto response, search.get());
    EXPECT_TRUE(std::ranges::equal(response.ids(), expected.ids()));
  }
  size_t used_thread_count = 0;
  for (size_t index = 0; index < kThreadCount; ++index) {
    v1::NodeStats stats;
    nodes_[0]->thread(index).counters().AddTo(stats);
    used_thread_count +=
        stats.event_counts().at("lists_scanned") + stats.event_counts().at("forwarded_queries") > 0;
  }
  EXPECT_GT(used_thread_count, 2);
}

// One node with two threads, whose searches all arrive on one connection to thread 0. They require
// a future epoch, so each one stays on its thread until that thread gets the next view.
class SearchBalancerTest : public QueryPathTest {
 protected:
  static constexpr size_t kSearchCount = 8;

  void SetUp() override {
    StartNodes(/*cache_bytes=*/0, /*thread_count=*/2);
    nodes_[0]->thread(1).PostView(std::make_shared<ServingView>(MakeView(0)));
    channel_ = RpcChannel::Create(client_context_, nodes_[0]->address(), CreateLoopbackSecurity(),
                                  {.role = Role::kQuery})
                   .value();
    request_.set_min_epoch(kEpoch + 1);
    for (size_t i = 0; i < kSearchCount; ++i) {
      channel_->Call(pb::NODE_METHOD_SEARCH, request_, [this](const auto& reply) {
        ASSERT_OK(reply);
        EXPECT_TRUE(responses_.emplace_back().ParseFromString(*reply));
      });
    }
    ASSERT_TRUE(RunClientUntil([&] { return !nodes_[0]->thread(1).IsIdle(); }));
  }

  bool RunClientUntil(absl::FunctionRef<bool()> is_done) {
    return WaitUntil([&] {
      client_context_.poll();
      return is_done();
    });
  }

  void AdvanceEpoch(size_t thread_index) {
    ServingView view = MakeView(0);
    view.generation = ++generation_;
    view.indexes["test"].epoch = kEpoch + 1;
    nodes_[0]->thread(thread_index).PostView(std::make_shared<ServingView>(std::move(view)));
  }

  v1::SearchRequest request_ = MakeRequest(0, 1000);
  std::vector<v1::SearchResponse> responses_;
  asio::io_context client_context_;
  std::unique_ptr<RpcChannel> channel_;
};

TEST_F(SearchBalancerTest, OneConnectionUsesBothThreads) {
  AdvanceEpoch(/*thread_index=*/1);
  ASSERT_TRUE(RunClientUntil([&] { return !responses_.empty(); }));
  EXPECT_LT(responses_.size(), kSearchCount);
  AdvanceEpoch(/*thread_index=*/0);
  ASSERT_TRUE(RunClientUntil([&] { return responses_.size() == kSearchCount; }));
  const LocalAnswer expected = SearchLocally(request_);
  for (const v1::SearchResponse& response : responses_) {
    EXPECT_THAT(response.ids(), ElementsAreArray(expected.ids));
  }
}

TEST_F(SearchBalancerTest, DisconnectionCancelsTheSearchesOnBothThreads) {
  channel_.reset();
  ASSERT_TRUE(RunClientUntil(
      [&] { return nodes_[0]->thread(0).IsIdle() && nodes_[0]->thread(1).IsIdle(); }));
  // A search that had reached its timeout would have counted as a refusal.
  v1::NodeStats stats;
  for (const size_t index : {0, 1}) nodes_[0]->thread(index).counters().AddTo(stats);
  for (const auto& [code, count] : stats.refused_counts()) EXPECT_EQ(count, 0) << code;
}

}  // namespace
}  // namespace flashvec
