#include <atomic>
#include <thread>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "storage/objects/object_ref.h"
#include "storage/objects/object_store.h"
#include "storage/objects/version_files.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr const char* kPages[] = {
    "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>1"
    "</NextContinuationToken><Contents><Key>store/a/0</Key></Contents></ListBucketResult>",
    "<ListBucketResult><Contents><Key>store/a/1</Key></Contents></ListBucketResult>"};

class S3ResponseTest : public testing::Test {
 protected:
  ~S3ResponseTest() override { server_.stop(); }

  std::shared_ptr<ObjectStore> OpenStore(const httplib::Server::Handler& handler) {
    server_.Get(".*", handler).set_keep_alive_max_count(1);
    const S3Options options{
        .endpoint = absl::StrCat("http://127.0.0.1:", server_.bind_to_any_port("127.0.0.1")),
        .access_key = "access-key",
        .secret_key = "secret-key"};
    server_thread_ = std::jthread([this] { server_.listen_after_bind(); });
    server_.wait_until_ready();
    return ObjectStore::Open({"s3://bucket/store", options}).value();
  }

 private:
  httplib::Server server_;
  std::jthread server_thread_;
};

TEST_F(S3ResponseTest, RetriesARangeWhoseBodyIsShort) {
  const std::string object = "0123456789";
  std::atomic<size_t> body_bytes = 0;
  const auto store = OpenStore([&](const httplib::Request& request, httplib::Response& response) {
    // Otherwise the server would answer a short body with status 416.
    const_cast<httplib::Request&>(request).ranges.clear();
    response.set_content(object.substr(0, body_bytes.exchange(object.size())), "text/plain");
  });
  for (const size_t short_bytes : {0, 4}) {
    body_bytes = short_bytes;
    ASSERT_OK_AND_ASSIGN(const std::string bytes, store->ReadRange("a", 0, object.size()));
    EXPECT_EQ(bytes, object);
  }
}

TEST_F(S3ResponseTest, RetriesAResponseForAnotherRange) {
  const std::string object = "0123456789";
  std::atomic<const httplib::Range*> substituted_range = nullptr;
  const auto store = OpenStore([&](const httplib::Request& request, httplib::Response& response) {
    if (const auto* range =
            request.ranges.empty() ? nullptr : substituted_range.exchange(nullptr)) {
      const_cast<httplib::Request&>(request).ranges = {*range};
    }
    response.set_content(object, "text/plain");
  });
  for (const httplib::Range range : {httplib::Range(2, 4), {0, 5}, {4, 9}, {6, 9}}) {
    substituted_range = &range;
    EXPECT_EQ(store->ReadRange("a", 2, 6).value_or(""), "234567") << range.first;
    EXPECT_EQ(substituted_range, nullptr);
  }
}

TEST_F(S3ResponseTest, ReportsAPersistentStatus403AsDeniedAccess) {
  std::atomic<const char*> content_type;
  const auto store = OpenStore([&](const httplib::Request& request, httplib::Response& response) {
    const_cast<httplib::Request&>(request).ranges.clear();
    if (request.method == "HEAD") return response.set_content("0123", "text/plain");
    response.status = 403;
    response.set_content(std::string(999, ' '), content_type.load());
  });
  for (const char* type : {"text/html", "application/xml"}) {
    content_type = type;
    EXPECT_THAT(store->ReadRange("a", 0, 4),
                IsError(absl::StatusCode::kUnavailable, "AWS Error ACCESS_DENIED"));
  }
}

TEST_F(S3ResponseTest, RetriesAReadThatAGatewayAnswersWithAnErrorPage) {
  std::atomic<size_t> page_bytes = 0;
  std::atomic<int> fault_status = 0;
  const auto store = OpenStore([&](const httplib::Request& request, httplib::Response& response) {
    const_cast<httplib::Request&>(request).ranges.clear();
    if (fault_status == 0) return response.set_content("0123", "text/plain");
    response.status = fault_status.exchange(0);
    response.set_content(std::string(page_bytes, ' '), "text/html");
  });
  for (const int status : {200, 400, 403, 404, 408, 502, 520}) {
    for (const size_t byte_count : {4, 999}) {
      SCOPED_TRACE(absl::StrCat("HTTP status ", status, ", ", byte_count, " bytes"));
      page_bytes = byte_count;
      fault_status = status;
      EXPECT_EQ(store->ReadRange("a", 0, 4).value_or(""), "0123");
      fault_status = status;
      EXPECT_EQ(store->Read("a").value_or(""), "0123");
    }
  }
}

TEST_F(S3ResponseTest, RetriesAServerErrorWithoutABody) {
  std::atomic<bool> has_failed = false;
  const auto store = OpenStore([&](const httplib::Request&, httplib::Response& response) {
    if (has_failed.exchange(true)) return response.set_content("0123", "text/plain");
    response.status = 520;
  });
  EXPECT_EQ(store->ReadRange("a", 0, 4).value_or(""), "0123");
}

TEST_F(S3ResponseTest, RetriesAManifestThatIsBrieflyDamaged) {
  pb::VersionManifest manifest;
  manifest.set_format_version(1000);
  const std::string bytes = manifest.SerializeAsString();
  std::atomic<int> request_count = 0;
  const auto store = OpenStore([&](const httplib::Request&, httplib::Response& response) {
    response.set_content(++request_count > 2 ? bytes : std::string(bytes.size(), ' '),
                         "application/octet-stream");
  });
  EXPECT_THAT(ReadManifest(*store, MakeObjectRef("a", 0, bytes)),
              IsError(absl::StatusCode::kFailedPrecondition, "format version 1000"));
}

TEST_F(S3ResponseTest, RetriesAListingPageThatAGatewayAnswers) {
  std::atomic<int> faulty_page = 0;
  std::atomic<int> fault_status = 0;
  const auto store = OpenStore([&](const httplib::Request& request, httplib::Response& response) {
    const int page = request.has_param("continuation-token") ? 1 : 0;
    if (page == faulty_page && fault_status != 0) {
      response.status = fault_status.exchange(0);
    } else {
      response.set_content(kPages[page], "application/xml");
    }
  });
  for (const int page : {0, 1}) {
    for (const int status : {200, 404}) {
      faulty_page = page;
      fault_status = status;
      ASSERT_OK_AND_ASSIGN(const auto objects, store->List("a"));
      EXPECT_EQ(objects.size(), 2) << "page " << page << ", HTTP status " << status;
      EXPECT_EQ(fault_status, 0);
    }
  }
}

}  // namespace
}  // namespace flashvec
