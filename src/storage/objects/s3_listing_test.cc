#include <atomic>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "storage/objects/object_store.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr const char* kPages[] = {
    "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>1"
    "</NextContinuationToken><Contents><Key>store/a/0</Key></Contents></ListBucketResult>",
    "<ListBucketResult><Contents><Key>store/a/1</Key></Contents></ListBucketResult>"};

TEST(S3ListingTest, RetriesAPageThatAGatewayAnswers) {
  std::atomic<int> faulty_page = 0;
  std::atomic<int> fault_status = 0;
  httplib::Server server;
  server.Get(".*", [&](const httplib::Request& request, httplib::Response& response) {
    const int page = request.has_param("continuation-token") ? 1 : 0;
    if (page == faulty_page && fault_status != 0) {
      response.status = fault_status.exchange(0);
    } else {
      response.set_content(kPages[page], "application/xml");
    }
  });
  server.set_keep_alive_max_count(1);
  const S3Options options{
      .endpoint = absl::StrCat("http://127.0.0.1:", server.bind_to_any_port("127.0.0.1")),
      .access_key = "access-key",
      .secret_key = "secret-key"};
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  server.wait_until_ready();
  const absl::Cleanup stop_server = [&] { server.stop(); };

  ASSERT_OK_AND_ASSIGN(const auto store, ObjectStore::Open({"s3://bucket/store", options}));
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
