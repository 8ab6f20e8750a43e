#include "client/get_messages.h"

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(GetMessagesTest, JoinsOnlyPagesOfOneDenylist) {
  v1::GetRequest request;
  request.add_ids(7);
  v1::GetResponse page;
  page.add_found(false);
  page.set_denylist_revision(1);
  v1::GetResponse response;
  EXPECT_OK(AppendPage(request, page, response));
  EXPECT_OK(AppendPage(request, page, response));
  page.set_denylist_revision(2);
  EXPECT_THAT(AppendPage(request, page, response), IsError(absl::StatusCode::kAborted, "denylist"));
}

}  // namespace
}  // namespace flashvec
