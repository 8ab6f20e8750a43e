#include "client/backend_failover.h"

#include <deque>
#include <vector>

#include <gtest/gtest.h>

#include "client/testing/fake_node.h"
#include "dispatch/async/asio_event_loop.h"
#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"
#include "rpc/testing/loopback_security.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// One address, whose successive connections lead to the nodes of `backend_order_`.
class BackendFailoverTest : public ::testing::Test {
 protected:
  void AddBackend(const absl::Status& search_status) {
    const auto search = [search_status](const v1::SearchRequest&, ServerCall call) {
      search_status.ok() ? call.Reply(CreateFakeAnswer(1)) : call.Fail(search_status);
    };
    const auto get_key = [key = backends_.size() + 1](size_t, std::string_view, ServerCall call) {
      pb::GetNodeKeyResponse response;
      response.set_node_key(key);
      call.Reply(response);
    };
    backends_.emplace_back(
        search, SecurityOptions{},
        std::vector<RpcMethod>{{pb::NODE_METHOD_GET_NODE_KEY, Role::kQuery, get_key}});
  }

  std::unique_ptr<Channel> CreateChannel() {
    const FakeNode& backend =
        backends_[backend_order_[connection_count_++ % backend_order_.size()]];
    return RpcChannel::Create(context_, backend.address(), CreateLoopbackSecurity(),
                              {.role = Role::kQuery,
                               .connect_timeout = std::chrono::minutes(1),
                               .keepalive_interval = std::chrono::minutes(1)})
        .value();
  }

  std::vector<absl::Status> RunConcurrentSearches(size_t search_count) {
    if (connection_count_ == 0) dispatcher_.SetChannel(0, CreateChannel());
    std::vector<absl::Status> statuses;
    std::vector<Task<>> searches(search_count);
    for (Task<>& search : searches) search = RunSearch(statuses);
    while (statuses.size() < search_count) context_.run_one();
    return statuses;
  }

  Task<> RunSearch(std::vector<absl::Status>& statuses) {
    const NodeIndex node = 0;
    v1::SearchRequest request;
    v1::SearchResponse response;
    const CallOptions options{.method = pb::NODE_METHOD_SEARCH,
                              .fallback_nodes = {&node, 1},
                              .deadline = Clock::now() + std::chrono::minutes(2),
                              .waits_for_failover = true};
    const CallResult result = co_await failover_.Call(options, request, response);
    statuses.push_back(result.status);
  }

  std::deque<FakeNode> backends_;
  std::vector<size_t> backend_order_ = {0};
  size_t connection_count_ = 0;
  asio::io_context context_;
  AsioEventLoop loop_{context_};
  Dispatcher dispatcher_{loop_, /*seed=*/1};
  BackendFailover failover_{loop_, dispatcher_, /*node_count=*/1,
                            [this](const std::string&) { return CreateChannel(); }};
};

TEST_F(BackendFailoverTest, ConcurrentSearchesShareTheConnectionsToOtherBackends) {
  AddBackend(absl::UnavailableError("no lease"));
  AddBackend(absl::UnavailableError("no lease"));
  AddBackend(absl::OkStatus());
  backend_order_ = {0, 0, 1, 2};
  for (const absl::Status& status : RunConcurrentSearches(100)) EXPECT_OK(status);
  EXPECT_EQ(connection_count_, 4);
}

TEST_F(BackendFailoverTest, SendsNoSearchTwiceToTheOnlyBackendAndLimitsItsConnections) {
  AddBackend(absl::UnavailableError("no lease"));
  const TimePoint start_time = Clock::now();
  for (int i = 0; i < 100; ++i) {
    EXPECT_THAT(RunConcurrentSearches(1)[0], IsError(absl::StatusCode::kUnavailable, "no lease"));
  }
  EXPECT_EQ(backends_[0].request_count(), 100);
  EXPECT_LE(connection_count_, 9 + 4 * ToSeconds(Clock::now() - start_time));
}

TEST_F(BackendFailoverTest, EndsIfEveryBackendRefuses) {
  AddBackend(absl::UnavailableError("no lease"));
  AddBackend(absl::UnavailableError("no lease"));
  backend_order_ = {0, 1};
  EXPECT_THAT(RunConcurrentSearches(1)[0], IsError(absl::StatusCode::kUnavailable, "no lease"));
  EXPECT_LE(backends_[0].request_count() + backends_[1].request_count(), kMaxTotalAttemptCount);
}

TEST_F(BackendFailoverTest, KeepsTheConnectionToAnOverloadedBackend) {
  AddBackend(absl::ResourceExhaustedError("overloaded"));
  EXPECT_TRUE(absl::IsResourceExhausted(RunConcurrentSearches(1)[0]));
  EXPECT_EQ(connection_count_, 1);
}

}  // namespace
}  // namespace flashvec
