#include "rpc/http/http_call.h"

#include <atomic>
#include <latch>
#include <string>
#include <thread>

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include "rpc/address.h"
#include "rpc/http/http1_session.h"
#include "rpc/testing/loopback_security.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using testing::StartsWith;

// Requests and responses of this size are converted by a pool.
constexpr size_t kLargeBytes = size_t{1} << 20;

// The method `search` echoes its body, and its index is its timeout in ms.
class HttpCallTest : public testing::Test {
 protected:
  HttpCallTest() {
    const auto convert_request = [](std::string_view index, std::string_view body) {
      return ConvertedRequest{std::string(body), milliseconds(std::stoi(std::string(index))),
                              /*is_interactive=*/true};
    };
    const auto format_response = [this](const google::protobuf::MessageLite& /*response*/) {
      return std::string(formatted_bytes_, 'x');
    };
    const auto echo = [](size_t, std::string_view request, ServerCall call) {
      google::protobuf::BytesValue response;
      response.set_value(request);
      call.Reply(response);
    };
    const auto api = std::make_shared<HttpApi>(
        std::vector<HttpMethod>{{"search", 0, Role::kQuery, convert_request}}, format_response,
        std::vector<HttpRoute>(), &pools_);
    server_ = RpcServer::Start({}, CreateLoopbackSecurity(),
                               {.methods = {{0, Role::kQuery, echo}},
                                .create_http1_session = CreateHttp1SessionFactory(api)},
                               {&context_})
                  .value();
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~HttpCallTest() override {
    pools_released_.count_down();
    pools_.WaitUntilIdle();
    server_.reset();
  }

  void BlockPool(ThreadPool& pool) {
    for (size_t i = 0; i < HttpThreadPools::kThreadCount; ++i) {
      pool.PostTask([this] { pools_released_.wait(); });
    }
  }

  // Returns the start of the response.
  std::string SendLargeSearch(int timeout_ms) {
    asio::io_context client_context;
    asio::ip::tcp::socket socket(client_context);
    socket.connect({asio::ip::address_v4::loopback(), ParseHostPort(server_->address())->port});
    const std::string request = absl::StrCat("POST /v1/indexes/", timeout_ms,
                                             "/search HTTP/1.1\r\ncontent-length: ", kLargeBytes,
                                             "\r\n\r\n", std::string(kLargeBytes, 'x'));
    asio::write(socket, asio::buffer(request));
    std::string response;
    asio::async_read_until(socket, asio::dynamic_buffer(response), "\r\n", [](auto&&...) {});
    client_context.run_for(std::chrono::seconds(30));
    return response;
  }

  std::atomic<size_t> formatted_bytes_ = 1;
  std::latch pools_released_{1};
  asio::io_context context_;
  HttpThreadPools pools_;
  std::unique_ptr<RpcServer> server_;
  std::jthread thread_;
};

TEST_F(HttpCallTest, AnInteractiveSearchWaitsForNeitherWritesNorBatchResponses) {
  BlockPool(pools_.write_requests);
  BlockPool(pools_.batch_responses);
  EXPECT_THAT(SendLargeSearch(/*timeout_ms=*/60'000), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpCallTest, TheDeadlineEndsTheWaitForTheFormatting) {
  BlockPool(pools_.interactive_responses);
  EXPECT_THAT(SendLargeSearch(/*timeout_ms=*/20), StartsWith("HTTP/1.1 504"));
}

TEST_F(HttpCallTest, AResponseAboveTheOutputLimitIsRefused) {
  formatted_bytes_ = ConnectionLimits().max_pending_output_bytes;
  EXPECT_THAT(SendLargeSearch(/*timeout_ms=*/60'000), StartsWith("HTTP/1.1 429"));
}

}  // namespace
}  // namespace flashvec
