#include "storage/objects/s3_retry.h"

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "storage/objects/object_store.h"
#include "storage/objects/s3_http_client.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

struct ErrorResponse {
  int status = 0;
  const char* code = "";
};

// Every object exists and has kObjectBytes.
class S3RetryTest : public testing::TestWithParam<ErrorResponse> {
 protected:
  static constexpr size_t kObjectBytes = 10'000;
  static constexpr size_t kThreadCount = 40;

  S3RetryTest() {
    const httplib::Server::Handler handler = std::bind_front(&S3RetryTest::HandleRequest, this);
    server_.Get(".*", handler).Put(".*", handler).Post(".*", handler).set_keep_alive_max_count(1);
    server_.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    options_ = {
        .endpoint = absl::StrCat("http://127.0.0.1:", server_.bind_to_any_port("127.0.0.1")),
        .access_key = "access-key",
        .secret_key = "secret-key",
        .max_attempts = 1};
    server_thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
  }

  ~S3RetryTest() override { server_.stop(); }

  std::shared_ptr<ObjectStore> OpenStore() const {
    return ObjectStore::Open({"s3://bucket/store", options_}).value();
  }

  void HandleRequest(const httplib::Request& request, httplib::Response& response) {
    on_request_(request);
    if (remaining_error_count_-- > 0) {
      response.status = GetParam().status;
      response.set_content(
          absl::StrCat("<Error><Code>", GetParam().code,
                       "</Code><Message>Reduce the request rate.</Message></Error>"),
          "application/xml");
    } else if (request.has_param("list-type")) {
      response.set_content(
          "<ListBucketResult><Contents><Key>store/a/b</Key></Contents></ListBucketResult>",
          "application/xml");
    } else if (request.method == "GET" || request.method == "HEAD") {
      response.set_content(std::string(kObjectBytes, 'x'), "application/octet-stream");
    }
  }

  S3Options options_;
  std::function<void(const httplib::Request&)> on_request_ = [](const httplib::Request&) {};
  std::atomic<int> remaining_error_count_ = 0;
  httplib::Server server_;
  std::jthread server_thread_;
};

TEST_P(S3RetryTest, ThrottledRequestsAreRepeatedBeyondMaxAttempts) {
  const auto store = OpenStore();
  remaining_error_count_ = 2;
  EXPECT_OK(store->Write("a/b", "bytes"));
  remaining_error_count_ = 2;
  EXPECT_OK(store->Read("a/b").status());
  // The first range is shorter than the error response.
  for (const size_t size : {size_t{8}, kObjectBytes}) {
    remaining_error_count_ = 2;
    ASSERT_OK_AND_ASSIGN(const std::string bytes, store->ReadRange("a/b", 0, size));
    EXPECT_EQ(bytes, std::string(size, 'x'));
  }
  remaining_error_count_ = 2;
  EXPECT_OK(store->List("a").status());
  remaining_error_count_ = 2;
  EXPECT_OK(store->DeleteAll("a"));
}

TEST_P(S3RetryTest, PersistentThrottlingIsReportedAsThrottling) {
  options_.timeout_seconds = 0.1;
  const auto store = OpenStore();
  remaining_error_count_ = 1000;
  for (const absl::Status& error :
       {store->Write("a/b", "bytes"), store->Read("a/b").status(),
        store->ReadRange("a/b", 0, 8).status(), store->List("a").status()}) {
    EXPECT_TRUE(IsS3ThrottlingError(error)) << error;
  }
}

INSTANTIATE_TEST_SUITE_P(Services, S3RetryTest,
                         testing::Values(ErrorResponse{503, "SlowDown"},
                                         ErrorResponse{429, "SlowDown"},
                                         ErrorResponse{503, "SlowDownRead"},
                                         ErrorResponse{429, "TooManyRequests"}));

using S3OutageTest = S3RetryTest;

TEST_P(S3OutageTest, ServerErrorsAreRetriedAndReportedAsThrottling) {
  options_.max_attempts = 2;
  const auto store = OpenStore();
  remaining_error_count_ = 1;
  EXPECT_OK(store->Write("a/b", "bytes"));
  remaining_error_count_ = 1000;
  for (const absl::Status& error :
       {store->Write("a/b", "bytes"), store->WriteIfAbsent("a/b", "bytes"),
        store->Read("a/b").status(), store->ReadRange("a/b", 0, 8).status(),
        store->List("a").status()}) {
    EXPECT_TRUE(IsS3ThrottlingError(error)) << error;
  }
}

INSTANTIATE_TEST_SUITE_P(Services, S3OutageTest,
                         testing::Values(ErrorResponse{500, "InternalError"},
                                         ErrorResponse{502, "BadGateway"},
                                         ErrorResponse{504, "GatewayTimeout"}));

using S3RequestTest = S3RetryTest;

TEST_F(S3RequestTest, EveryThreadHasARequestInFlight) {
  std::atomic<size_t> request_count = 0;
  on_request_ = [&](const httplib::Request&) {
    ++request_count;
    EXPECT_TRUE(WaitUntil([&] { return request_count >= kThreadCount; }));
  };
  const auto store = OpenStore();
  std::vector<std::jthread> threads;
  // One connection at a time, because the server's listen backlog is short.
  while (threads.size() < kThreadCount &&
         WaitUntil([&] { return request_count == threads.size(); })) {
    threads.emplace_back([&] { EXPECT_OK(store->ReadRange("a/b", 0, 8).status()); });
  }
}

TEST_F(S3RequestTest, UploadsHaveASignedContentMd5) {
  std::atomic<int> request_count = 0;
  on_request_ = [&](const httplib::Request& request) {
    ++request_count;
    EXPECT_EQ(request.get_header_value("content-md5"),
              request.body.empty() ? "1B2M2Y8AsgTpgAmY7PhCfg==" : "kAFQmDzST7DWlj99KOF/cg==");
    EXPECT_THAT(request.get_header_value("authorization"), testing::HasSubstr("content-md5"));
  };
  const auto store = OpenStore();
  for (const char* bytes : {"abc", ""}) {
    EXPECT_OK(store->Write("a/b", bytes));
    EXPECT_OK(store->WriteIfAbsent("a/b", bytes));
  }
  EXPECT_EQ(request_count, 4);
}

TEST_F(S3RequestTest, CancellationEndsAStalledRequestAndItsRetries) {
  std::atomic<int> request_count = 0;
  static std::atomic<bool> has_returned;
  has_returned = false;
  on_request_ = [&](const httplib::Request&) {
    ++request_count;
    CancelS3RequestsAt(Clock::now());
    EXPECT_TRUE(WaitUntil([] { return has_returned.load(); }));
  };
  options_.timeout_seconds = 3600;
  options_.max_attempts = 1000;
  EXPECT_TRUE(absl::IsUnavailable(OpenStore()->Read("a/b").status()));
  has_returned = true;
  CancelS3RequestsAt(TimePoint::max());
  EXPECT_EQ(request_count, 1);
}

}  // namespace
}  // namespace flashvec
