// Tests of gRPC on an RpcServer, with gRPC's own client.
#include "rpc/grpc/grpc_session.h"

#include <atomic>
#include <deque>
#include <thread>

#include <gtest/gtest.h>
#include <asio/executor_work_guard.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>

#include "flashvec/v1/node_service.grpc.pb.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/address.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/grpc/grpc_wire.h"
#include "rpc/testing/test_certificate.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

using absl::StatusCode;

constexpr MethodNumber kSearchMethod = 1;
constexpr Duration kTimeout = std::chrono::minutes(10);

class ClusterOnlyService : public v1::NodeService::Service {
 public:
  explicit ClusterOnlyService(const Security& security) : security_(security) {}

  grpc::Status GetNodeStats(grpc::ServerContext* context, const v1::GetNodeStatsRequest*,
                            v1::NodeStats* response) override {
    response->set_uptime_seconds(ToSeconds(context->deadline() - std::chrono::system_clock::now()));
    return ToGrpcStatus(AuthorizeCall(security_, *context, Role::kCluster));
  }

 private:
  const Security& security_;
};

class GrpcSessionTest : public testing::Test {
 protected:
  struct PendingSearch {
    grpc::ClientContext context;
    v1::SearchRequest request;
    v1::SearchResponse response;
    std::atomic<int> code = -1;
  };

  ~GrpcSessionTest() override {
    server_->Stop();
    work_guard_.reset();
  }

  // A search fails with its `index` as the message, or returns `k` ids, or is held if it has
  // neither.
  void StartServer(RpcServerOptions options = {}) {
    const auto handle_search = [this](size_t, std::string_view bytes, ServerCall call) {
      v1::SearchRequest request;
      ASSERT_TRUE(request.ParseFromString(bytes));
      deadline_ = call.deadline();
      if (!request.index().empty()) {
        call.Fail(absl::NotFoundError(request.index()));
      } else if (request.k() > 0) {
        v1::SearchResponse response;
        response.mutable_ids()->Resize(static_cast<int>(request.k()), request.query_size());
        call.Reply(response);
      } else {
        call.SetCancelCallback([this] { --held_call_count_; });
        held_calls_.push_back(std::move(call));
        ++held_call_count_;
      }
    };
    RpcService service = {.methods = {{kSearchMethod, Role::kQuery, handle_search}}};
    service.create_http2_session = CreateGrpcSessionFactory(
        {.native_methods = {{"/flashvec.v1.SearchService/Search", kSearchMethod}},
         .relay_channels = relay_server_->CreateRelayChannels()});
    options.max_buffer_bytes = 8 << 20;
    server_ = RpcServer::Start(options, security_, std::move(service), {&context_}).value();
    channel_ = CreateChannel(Role::kQuery);
  }

  std::shared_ptr<grpc::Channel> CreateChannel(std::optional<Role> role) {
    return CreateGrpcChannel(server_->address(), *security_, role).value();
  }

  absl::StatusOr<v1::SearchResponse> RunSearch(uint32_t k, int dimension = 1,
                                               const std::string& index = "") {
    PendingSearch search;
    SetCallTimeout(search.context, kTimeout);
    search.request.set_index(index);
    search.request.set_k(k);
    search.request.mutable_query()->Resize(dimension, 1);
    RETURN_IF_ERROR(FromGrpcStatus(v1::SearchService::NewStub(channel_)->Search(
        &search.context, search.request, &search.response)));
    return search.response;
  }

  void StartHeldSearches(std::deque<PendingSearch>& searches) {
    stub_ = v1::SearchService::NewStub(channel_);
    for (PendingSearch& search : searches) {
      stub_->async()->Search(
          &search.context, &search.request, &search.response,
          [&search](const grpc::Status& status) { search.code = status.error_code(); });
    }
    ASSERT_TRUE(WaitUntil([&] { return held_call_count_ == searches.size(); }));
  }

  absl::StatusOr<v1::NodeStats> GetNodeStats(std::optional<Role> role) {
    grpc::ClientContext context;
    SetCallTimeout(context, kTimeout);
    v1::NodeStats stats;
    RETURN_IF_ERROR(FromGrpcStatus(
        v1::NodeService::NewStub(CreateChannel(role))->GetNodeStats(&context, {}, &stats)));
    return stats;
  }

  const TestCertificate certificate_;
  const std::shared_ptr<const Security> security_ =
      Security::Load(certificate_.GetOptions()).value();
  ClusterOnlyService relayed_service_{*security_};
  const std::unique_ptr<GrpcServer> relay_server_ = GrpcServer::StartInProcess({&relayed_service_});
  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::vector<ServerCall> held_calls_;
  std::atomic<size_t> held_call_count_ = 0;
  std::atomic<TimePoint> deadline_;
  std::unique_ptr<RpcServer> server_;
  std::shared_ptr<grpc::Channel> channel_;
  std::unique_ptr<v1::SearchService::Stub> stub_;
  std::jthread thread_{[this] { context_.run(); }};
};

TEST_F(GrpcSessionTest, TransfersMessagesLargerThanTheFlowControlWindows) {
  StartServer();
  for (const int count : {1, 1'500'000, 3000}) {
    ASSERT_OK_AND_ASSIGN(const auto response, RunSearch(count, count));
    EXPECT_EQ(std::ranges::count(response.ids(), count), count);
    EXPECT_NEAR(ToSeconds(deadline_.load() - Clock::now()), ToSeconds(kTimeout), 120);
  }
}

TEST_F(GrpcSessionTest, PreservesErrorMessagesAndTruncatesLongOnes) {
  StartServer();
  const std::string message = " 100%25 größer\r\n";
  EXPECT_EQ(RunSearch(1, 1, message).status(), absl::NotFoundError(message));
  EXPECT_THAT(RunSearch(1, 1, std::string(100'000, '%')), IsError(StatusCode::kNotFound, "%%%"));
}

TEST_F(GrpcSessionTest, RefusesOversizedRequestsAndReleasesTheirBuffers) {
  StartServer();
  EXPECT_THAT(RunSearch(1, 5'000'000), IsError(StatusCode::kResourceExhausted, "16777216"));
  EXPECT_THAT(RunSearch(1, 3'000'000), IsError(StatusCode::kResourceExhausted, "incomplete"));
  EXPECT_OK(RunSearch(1, 2'000'000).status());
}

TEST_F(GrpcSessionTest, RelaysOtherMethodsWithTheirTokenAndDeadline) {
  StartServer();
  ASSERT_OK_AND_ASSIGN(const auto stats, GetNodeStats(Role::kCluster));
  EXPECT_NEAR(stats.uptime_seconds(), ToSeconds(kTimeout), 120);
  EXPECT_THAT(GetNodeStats(Role::kQuery), IsError(StatusCode::kPermissionDenied, "cluster token"));
  EXPECT_THAT(GetNodeStats(std::nullopt), IsError(StatusCode::kUnauthenticated, "token"));
}

TEST_F(GrpcSessionTest, ReservesConnectionsForTheClusterToken) {
  StartServer({.max_connection_count = 4, .reserved_connection_count = 3});
  ASSERT_OK(RunSearch(1).status());
  EXPECT_THAT(GetNodeStats(Role::kQuery), IsError(StatusCode::kUnavailable, "1 connections"));
  EXPECT_OK(GetNodeStats(Role::kCluster).status());
}

TEST_F(GrpcSessionTest, KeepsOtherCallsRunningThroughCancellationsAndADrain) {
  StartServer();
  // nghttp2 by default closes a connection after 1,000 resets.
  std::deque<PendingSearch> searches(1500);
  StartHeldSearches(searches);
  for (size_t index = 1; index < searches.size(); ++index) searches[index].context.TryCancel();
  ASSERT_TRUE(WaitUntil([&] { return held_call_count_ == 1; }));

  server_->Drain();
  EXPECT_TRUE(WaitUntil([&] { return absl::IsUnavailable(RunSearch(1).status()); }));
  asio::post(context_, [this] {
    for (ServerCall& call : held_calls_) call.Reply(v1::SearchResponse());
  });
  for (const PendingSearch& search : searches) {
    ASSERT_TRUE(WaitUntil([&] { return search.code >= 0; }));
    EXPECT_EQ(search.code, &search == &searches.front() ? grpc::OK : grpc::CANCELLED);
  }
}

TEST_F(GrpcSessionTest, ShutdownWaitsForRunningCalls) {
  StartServer();
  std::deque<PendingSearch> searches(1);
  StartHeldSearches(searches);
  const std::jthread shutdown_thread([this] { server_->Shutdown(kTimeout); });
  EXPECT_TRUE(WaitUntil([&] { return absl::IsUnavailable(RunSearch(1).status()); }));
  asio::post(context_, [this] { held_calls_.front().Reply(v1::SearchResponse()); });
  ASSERT_TRUE(WaitUntil([&] { return searches.front().code >= 0; }));
  EXPECT_EQ(searches.front().code, grpc::OK);
}

TEST_F(GrpcSessionTest, ClosesAConnectionWithoutATokenThatDoesNotRead) {
  using std::string_literals::operator""s;
  StartServer();
  const std::string empty_settings = "\0\0\0\x04\0\0\0\0\0"s;
  const std::string ping = "\0\0\x08\x06\0\0\0\0\0"s + std::string(8, '\0');
  std::string frames = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + empty_settings;
  // More than the kernel buffers, and less than ConnectionLimits::max_pending_output_bytes.
  while (frames.size() < size_t{60} << 20) frames += ping;
  asio::ip::tcp::socket socket(context_);
  socket.connect({asio::ip::address_v4::loopback(), ParseHostPort(server_->address())->port});
  EXPECT_THROW(asio::write(socket, asio::buffer(frames)), std::system_error);
  EXPECT_OK(RunSearch(1).status());
}

TEST(GrpcWireTest, ParsesTimeouts) {
  EXPECT_EQ(ParseGrpcTimeout("20m"), std::chrono::milliseconds(20));
  EXPECT_EQ(ParseGrpcTimeout("2M"), std::chrono::minutes(2));
  EXPECT_EQ(ParseGrpcTimeout("19999999n"), std::chrono::nanoseconds(19'999'999));
  for (const char* header : {"", "S", "20", "-1S", "1x", "99999999H"}) {
    EXPECT_EQ(ParseGrpcTimeout(header), std::nullopt) << header;
  }
}

}  // namespace
}  // namespace flashvec
