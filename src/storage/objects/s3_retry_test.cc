#include "storage/objects/s3_retry.h"

#include <atomic>
#include <thread>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "storage/objects/object_store.h"
#include "util/testing/status_assertions.h"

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

  S3RetryTest() {
    const httplib::Server::Handler handler = std::bind_front(&S3RetryTest::HandleRequest, this);
    server_.Get(".*", handler).Put(".*", handler).Post(".*", handler).set_keep_alive_max_count(1);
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

}  // namespace
}  // namespace flashvec
