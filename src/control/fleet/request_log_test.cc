#include "control/fleet/request_log.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// Records `rare_request` once, and then fills the log with `frequent_request`.
template <typename Request>
void ExpectSeparateLogs(Request rare_request, Request frequent_request) {
  pb::IndexRecord record;
  rare_request.set_request_id("rare");
  ASSERT_OK(RequestKey(rare_request).ExecuteOnce(record, absl::OkStatus));
  for (int count = 0; count <= kRequestLogCapacity; ++count) {
    frequent_request.set_request_id(absl::StrCat(count));
    ASSERT_OK(RequestKey(frequent_request).ExecuteOnce(record, absl::OkStatus));
  }
  EXPECT_TRUE(RequestKey(rare_request).IsRecorded(record.request_log()).value());
  frequent_request.set_request_id("0");
  EXPECT_FALSE(RequestKey(frequent_request).IsRecorded(record.request_log()).value());
}

TEST(RequestLogTest, CommandsWithOneRequestTypeDoNotEvictEachOther) {
  v1::UpdateDenylistRequest allow;
  allow.add_allow_ids(1);
  v1::UpdateDenylistRequest deny;
  deny.add_deny_ids(1);
  ExpectSeparateLogs(allow, deny);
  ExpectSeparateLogs(deny, allow);

  v1::PublishRequest load;
  load.set_mode(v1::PUBLISH_MODE_LOAD);
  v1::PublishRequest unload;
  unload.set_mode(v1::PUBLISH_MODE_UNLOAD);
  ExpectSeparateLogs({}, load);
  ExpectSeparateLogs(load, unload);

  v1::DrainNodeRequest cancellation;
  cancellation.set_cancel(true);
  ExpectSeparateLogs({}, cancellation);
}

}  // namespace
}  // namespace flashvec
