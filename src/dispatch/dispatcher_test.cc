#include "dispatch/dispatcher.h"

#include <array>
#include <deque>

#include <gmock/gmock.h>

#include "dispatch/testing/simulated_network.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/load_word.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;

constexpr std::array<NodeIndex, 5> kNodes = {0, 1, 2, 3, 4};
constexpr std::span<const NodeIndex> kFirstNode = std::span(kNodes).first(1);
constexpr std::span<const NodeIndex> kTwoNodes = std::span(kNodes).first(2);
constexpr CallOptions kClientOptions = {.replicas = kNodes, .waits_for_failover = true};

struct StubNode {
  explicit StubNode(Simulator& simulator) : process(simulator) {}

  Task<SimulatedServer::Reply> Answer() {
    if (crashes_on_request) process.DeliverAt(process.GetTime(), [this] { server.Kill(); });
    co_await process.SleepFor(latency);
    co_return reply;
  }

  Duration latency = milliseconds(1);
  SimulatedServer::Reply reply = "";
  uint32_t load_word = 0;
  bool crashes_on_request = false;
  SimulatedProcess process;
  SimulatedServer server{process,
                         {.handle_request = [this](const auto&...) { return Answer(); },
                          .get_load_word = [this] { return load_word; }}};
};

class DispatcherTest : public ::testing::Test {
 protected:
  DispatcherTest() {
    for (const NodeIndex node : kNodes) {
      dispatcher_.SetChannel(node, nodes_.emplace_back(simulator_).server.Connect(process_));
    }
  }

  Task<> StartCall(CallOptions options, Duration timeout) {
    const TimePoint start_time = simulator_.GetTime();
    options.deadline = start_time + timeout;
    pb::ShardRequest request;
    pb::ShardResponse response;
    result_ = co_await dispatcher_.Call(options, request, response);
    answer_count_ += result_.status.ok();
    elapsed_ = simulator_.GetTime() - start_time;
  }

  const CallResult& Call(const CallOptions& options, Duration timeout = milliseconds(20)) {
    for (const Task<> call = StartCall(options, timeout); call.IsRunning();) {
      simulator_.RunFor(milliseconds(1));
    }
    simulator_.RunFor(milliseconds(1));
    return result_;
  }

  Simulator simulator_;
  std::deque<StubNode> nodes_;
  SimulatedProcess process_{simulator_};
  Dispatcher dispatcher_{process_, /*seed=*/1};
  CallResult result_;
  Duration elapsed_{0};
  size_t answer_count_ = 0;
};

TEST_F(DispatcherTest, FailsAtTheDeadlineAndCancelsTheRequest) {
  nodes_[0].latency = milliseconds(100);
  EXPECT_EQ(Call({.replicas = kFirstNode}).status.code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(elapsed_, milliseconds(20));
  EXPECT_EQ(nodes_[0].server.GetRunningCount(), 0);
}

TEST_F(DispatcherTest, DestroyingTheTaskCancelsTheRequest) {
  nodes_[0].latency = milliseconds(100);
  Task<> call = StartCall({.replicas = kFirstNode}, milliseconds(200));
  simulator_.RunFor(milliseconds(1));
  EXPECT_EQ(nodes_[0].server.GetRunningCount(), 1);
  call = {};
  simulator_.RunFor(milliseconds(1));
  EXPECT_EQ(nodes_[0].server.GetRunningCount(), 0);
}

TEST_F(DispatcherTest, LeavesAPausedNodeWithinMillisecondsWhateverTheTimeout) {
  nodes_[0].process.Pause();
  int hedge_count = 0;
  for (int i = 0; i < 50; ++i) {
    ASSERT_OK(Call({.replicas = kTwoNodes}, std::chrono::minutes(1)).status);
    EXPECT_LT(elapsed_, milliseconds(7));
    hedge_count += result_.attempt_count - 1;
  }
  EXPECT_EQ(hedge_count, 1);
  EXPECT_EQ(dispatcher_.GetHealth(0), Health::kSilent);
  nodes_[0].process.Resume();
  simulator_.RunFor(milliseconds(1));
  EXPECT_EQ(dispatcher_.GetHealth(0), Health::kHealthy);
}

TEST_F(DispatcherTest, AsksAFallbackNodeOnlyOnceTheReplicasHaveFailed) {
  const CallOptions options{.replicas = kFirstNode, .fallback_nodes = kTwoNodes};
  nodes_[0].latency = milliseconds(15);
  EXPECT_EQ(Call(options).attempt_count, 1);
  nodes_[0].process.Pause();
  EXPECT_EQ(Call(options, std::chrono::seconds(1)).node, 1);
  EXPECT_GE(elapsed_, kFailureTimeout);
  EXPECT_EQ(Call(options).attempt_count, 1);
}

TEST_F(DispatcherTest, AvoidsANodeWithStalledDrives) {
  nodes_[0].latency = std::chrono::hours(1);
  nodes_[0].load_word = kStalledDrivesFlag;
  for (int i = 0; i < 40; ++i) {
    EXPECT_EQ(Call({.replicas = kTwoNodes}, std::chrono::minutes(1)).node, 1);
  }
  EXPECT_EQ(nodes_[0].server.request_count(), 1);
}

TEST_F(DispatcherTest, FindsTheLeastLoadedHealthyNodeUpToALimit) {
  for (const NodeIndex node : kNodes) {
    nodes_[node].load_word = EncodeLoadWord(milliseconds(10 * node), node == 0);
    ASSERT_OK(Call({.replicas = std::span(kNodes).subspan(node, 1)}).status);
  }
  EXPECT_EQ(dispatcher_.FindLeastLoadedNode(kNodes, milliseconds(100)), 1);
  EXPECT_EQ(dispatcher_.FindLeastLoadedNode(kNodes, milliseconds(1)), std::nullopt);
  const Task<> pending_call = StartCall({.replicas = kTwoNodes}, milliseconds(20));
  EXPECT_EQ(dispatcher_.FindLeastLoadedNode(kNodes, milliseconds(100)), 2);
}

TEST_F(DispatcherTest, FindsNoNodeBeyondTheMaximumRoundTrip) {
  const Duration round_trip = SimulatedServer::Options().round_trip;
  ASSERT_OK(Call({.replicas = kFirstNode}).status);
  EXPECT_EQ(dispatcher_.FindLeastLoadedNode(kFirstNode, milliseconds(1), round_trip), 0);
  EXPECT_EQ(dispatcher_.FindLeastLoadedNode(kFirstNode, milliseconds(1), round_trip / 2),
            std::nullopt);
}

TEST_F(DispatcherTest, DeliversARequestToAtMostThreeNodes) {
  for (StubNode& node : nodes_) node.reply = absl::UnavailableError("crashed");
  EXPECT_THAT(Call({.replicas = kNodes}).status, IsError(StatusCode::kUnavailable, "crashed"));
  EXPECT_EQ(result_.attempt_count, 3);
}

TEST_F(DispatcherTest, ARequestCrashesAtMostThreeNodes) {
  for (StubNode& node : nodes_) node.crashes_on_request = true;
  EXPECT_THAT(Call(kClientOptions).status, IsError(StatusCode::kUnavailable, "closed"));
  EXPECT_EQ(result_.attempt_count, 3);
}

TEST_F(DispatcherTest, AnswersAtAnyCallRateWhileNodesReplyUnavailable) {
  for (const NodeIndex node : {0, 1, 2}) nodes_[node].reply = absl::UnavailableError("no lease");
  for (const int interval_ms : {50, 60'000}) {
    int failover_count = 0;
    for (int i = 0; i < 3000; ++i) {
      ASSERT_OK(Call(kClientOptions).status);
      failover_count += result_.attempt_count - 1;
      simulator_.RunFor(milliseconds(interval_ms));
    }
    EXPECT_LE(failover_count, interval_ms == 50 ? 300 : 3000);
  }
  nodes_[0].reply = "";
  int answer_count = 0;
  for (int i = 0; i < 100; ++i) answer_count += Call(kClientOptions).node == 0;
  EXPECT_GT(answer_count, 20);
}

TEST_F(DispatcherTest, AnswersABurstOfRefusalsThatExceedsTheRetryBudget) {
  nodes_[0].reply = absl::UnavailableError("no lease");
  std::vector<Task<>> calls(5000);
  for (Task<>& call : calls) call = StartCall(kClientOptions, milliseconds(100));
  simulator_.RunFor(milliseconds(100));
  EXPECT_EQ(answer_count_, calls.size());
}

TEST_F(DispatcherTest, FailsOverFromANodeThatAnswersOnlyOtherRequests) {
  const CallOptions options{
      .replicas = kFirstNode, .fallback_nodes = kNodes, .waits_for_failover = true};
  // The first 300 calls exhaust the initial budget.
  for (size_t i = 1; i <= 500; ++i) {
    nodes_[0].reply = absl::UnavailableError("no replica of shard 1 answered");
    const Task<> refused_call = StartCall(options, milliseconds(200));
    simulator_.RunFor(milliseconds(5));
    nodes_[0].reply = "";
    Call({.replicas = kFirstNode});
    simulator_.RunFor(milliseconds(200));
    ASSERT_EQ(answer_count_, 2 * i);
    ASSERT_EQ(nodes_[0].server.request_count(), 2 * i);
  }
}

// The last call should be answered by node 1; see README.md.
TEST_F(DispatcherTest, KnownIssueAnEmptyBudgetPreventsTheFailoverToANodeThatHasJustRefused) {
  const CallOptions options{
      .replicas = kFirstNode, .fallback_nodes = kTwoNodes, .waits_for_failover = true};
  nodes_[0].reply = absl::UnavailableError("no replica of shard 1 answered");
  std::vector<Task<>> calls(1000);
  for (Task<>& call : calls) call = StartCall(options, milliseconds(200));
  simulator_.RunFor(milliseconds(250));
  ASSERT_EQ(answer_count_, calls.size());
  nodes_[1].reply = absl::UnavailableError("no replica of shard 2 answered");
  Call({.replicas = kTwoNodes.last(1)}, milliseconds(200));
  nodes_[1].reply = "";
  EXPECT_THAT(Call(options, milliseconds(200)).status,
              IsError(StatusCode::kUnavailable, "no replica of shard 1"));
}

TEST_F(DispatcherTest, IntermittentRefusalsOfAllNodesAddAtMostATenthToTheLoad) {
  for (const StatusCode code : {StatusCode::kUnavailable, StatusCode::kResourceExhausted}) {
    const auto count_requests = [&] {
      size_t request_count = 0;
      for (const StubNode& node : nodes_) request_count += node.server.request_count();
      return request_count;
    };
    size_t initial_request_count = 0;
    // The first 2,000 calls exhaust the initial budget.
    std::vector<Task<>> calls(4000);
    for (size_t i = 0; i < calls.size(); ++i) {
      for (StubNode& node : nodes_) {
        node.reply = "";
        if (i % 2 == 0) node.reply = absl::Status(code, "overloaded");
      }
      if (i == 2000) initial_request_count = count_requests();
      calls[i] = StartCall(kClientOptions, milliseconds(20));
      simulator_.RunFor(std::chrono::microseconds(300));
    }
    EXPECT_NEAR(count_requests() - initial_request_count, 2200, 2);
  }
}

TEST_F(DispatcherTest, FindsTheOnlyNodeThatIsNotPaused) {
  for (const int timeout_ms : {50, 2000}) {
    for (int i = 0; i < 10; ++i) {
      for (const NodeIndex node : {0, 1, 2, 3}) nodes_[node].process.Pause();
      ASSERT_OK(Call(kClientOptions, milliseconds(timeout_ms)).status);
      for (StubNode& node : nodes_) node.process.Resume();
      simulator_.RunFor(std::chrono::minutes(1));
    }
  }
}

TEST_F(DispatcherTest, RepeatsACallOnTheSameAddressAfterAReconnection) {
  const CallOptions options{.replicas = kFirstNode, .waits_for_failover = true};
  SimulatedServer& server = nodes_[0].server;
  nodes_[0].latency = milliseconds(10);
  simulator_.ScheduleAction(simulator_.GetTime() + milliseconds(5), [&] { server.Kill(); });
  simulator_.ScheduleAction(simulator_.GetTime() + milliseconds(50), [&] { server.Restart(); });
  EXPECT_OK(Call(options, std::chrono::minutes(1)).status);

  // Only the first second of an outage delays the error.
  simulator_.RunFor(milliseconds(100));
  server.Kill();
  for (const int max_elapsed_ms : {1200, 1}) {
    EXPECT_EQ(Call(options, std::chrono::minutes(1)).status.code(), StatusCode::kUnavailable);
    EXPECT_LT(elapsed_, milliseconds(max_elapsed_ms));
  }
}

TEST_F(DispatcherTest, HedgesFromPausedNodesAddAtMostATenthToTheLoad) {
  uint32_t hedge_count = 0;
  // The first 1,000 calls exhaust the initial budget.
  for (int i = 0; i < 2000; ++i) {
    for (StubNode& node : nodes_) {
      node.process.Pause();
      simulator_.ScheduleAction(simulator_.GetTime() + milliseconds(100),
                                [&node] { node.process.Resume(); });
    }
    ASSERT_OK(Call(kClientOptions, milliseconds(500)).status);
    if (i >= 1000) hedge_count += result_.attempt_count - 1;
  }
  EXPECT_LE(hedge_count, 101);
}

TEST_F(DispatcherTest, DoesNotMistakeAShortNodeStallForCongestion) {
  ASSERT_OK(Call({.replicas = kFirstNode}).status);
  nodes_[0].process.Pause();
  std::vector<Task<>> calls(2800);
  for (Task<>& call : calls) {
    call = StartCall({.replicas = kFirstNode}, milliseconds(5));
    ASSERT_TRUE(call.IsRunning()) << result_.status;
    simulator_.RunFor(std::chrono::microseconds(10));
  }
}

TEST_F(DispatcherTest, RetriesAddAtMostATenthToTheLoad) {
  for (StubNode& node : nodes_) node.reply = absl::DataLossError("damaged");
  const auto count_retries = [&](int call_count) {
    uint32_t retry_count = 0;
    for (int i = 0; i < call_count; ++i) {
      retry_count += Call({.replicas = kNodes}).attempt_count - 1;
    }
    return retry_count;
  };
  // Exhausts the initial budget.
  count_retries(200);
  EXPECT_NEAR(count_retries(1000), 100, 1);
}

TEST_F(DispatcherTest, HedgesAddAtMostATenthToTheLoad) {
  uint32_t hedge_count = 0;
  // A sixth of the calls are slow. The first 5,000 calls exhaust the initial budget.
  for (int i = 0; i < 6000; ++i) {
    for (StubNode& node : nodes_) node.latency = milliseconds(i % 6 == 0 ? 15 : 1);
    ASSERT_OK(Call({.replicas = kTwoNodes}).status);
    if (i >= 5000) hedge_count += result_.attempt_count - 1;
  }
  EXPECT_NEAR(hedge_count, 100, 1);
}

TEST_F(DispatcherTest, DoesNotHedgeAResponsiveNodeToOneThatWouldBeLate) {
  for (StubNode& node : nodes_) node.latency = milliseconds(18);
  ASSERT_OK(Call({.replicas = kTwoNodes}).status);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Call({.replicas = kTwoNodes}).attempt_count, 1);
}

TEST_F(DispatcherTest, DoesNotHedgeAResponsiveNodeIfTheMeanLatencyExceedsTheRemainingTime) {
  for (StubNode& node : nodes_) node.latency = milliseconds(14);
  for (int i = 0; i < 64; ++i) ASSERT_OK(Call({.replicas = kTwoNodes}).status);
  // After a few small requests, node 1 seems to be fast. A hedge would follow at 11 ms.
  nodes_[1].latency = milliseconds(1);
  for (int i = 0; i < 6; ++i) ASSERT_OK(Call({.replicas = kTwoNodes.subspan(1)}).status);
  nodes_[1].latency = milliseconds(14);
  // A pending call makes node 0 the first choice.
  const Task<> pending_call = StartCall({.replicas = kTwoNodes.subspan(1)}, milliseconds(2));
  EXPECT_EQ(Call({.replicas = kTwoNodes}).attempt_count, 1);
}

TEST_F(DispatcherTest, RetriesARefusalOnAReplicaThatHasJustRefusedAnotherCall) {
  for (StubNode& node : nodes_) node.reply = absl::ResourceExhaustedError("overloaded");
  EXPECT_EQ(Call({.replicas = kTwoNodes}).attempt_count, 2);
  EXPECT_EQ(Call({.replicas = kTwoNodes}).attempt_count, 2);
  // Not if that replica reports a load that leaves no time.
  for (StubNode& node : nodes_) node.load_word = EncodeLoadWord(milliseconds(25), false);
  Call({.replicas = kTwoNodes});
  EXPECT_EQ(Call({.replicas = kTwoNodes}).attempt_count, 1);
}

TEST_F(DispatcherTest, RetriesAMalformedReplyButNotABadRequest) {
  nodes_[0].reply = "\xff";
  EXPECT_EQ(Call({.replicas = kFirstNode, .fallback_nodes = kTwoNodes}).node, 1);
  nodes_[0].reply = absl::InvalidArgumentError("k is 0");
  EXPECT_EQ(Call({.replicas = kFirstNode, .fallback_nodes = kTwoNodes}).attempt_count, 1);
  EXPECT_EQ(result_.status, nodes_[0].reply.status());
}

TEST_F(DispatcherTest, LateCallsLimitOnlyCallsWithASimilarTimeout) {
  nodes_[0].latency = milliseconds(10);
  const auto count_refusals = [&](Duration timeout) {
    std::vector<Task<>> calls(100);
    for (Task<>& call : calls) call = StartCall({.replicas = kFirstNode}, timeout);
    const size_t running_count = std::ranges::count_if(calls, &Task<>::IsRunning);
    simulator_.RunFor(milliseconds(20));
    return calls.size() - running_count;
  };
  for (int i = 0; i < 50; ++i) count_refusals(milliseconds(2));
  EXPECT_GT(count_refusals(milliseconds(2)), 50);
  EXPECT_EQ(count_refusals(milliseconds(20)), 0);
  simulator_.RunFor(milliseconds(200));
  EXPECT_EQ(count_refusals(milliseconds(2)), 0);
}

TEST_F(DispatcherTest, FailsFastOnlyAfterASilenceLongerThanTheTimeout) {
  const CallOptions options{.replicas = kFirstNode, .fails_fast = true};
  nodes_[0].process.Pause();
  EXPECT_EQ(Call(options, milliseconds(100)).status.code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(Call(options, milliseconds(50)).status.code(), StatusCode::kUnavailable);
  EXPECT_EQ(elapsed_, Duration::zero());
  EXPECT_EQ(Call(options, milliseconds(500)).status.code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace flashvec
