#include "control/fleet/command_tracker.h"

#include <gtest/gtest.h>

#include "flashvec/v1/admin_service.pb.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(CommandTrackerTest, AFailureIsDefiniteOnlyIfNoOtherCallOfTheRequestIsRunning) {
  CommandTracker tracker;
  v1::UpdateDenylistRequest request;
  request.set_request_id("first");
  v1::UpdateDenylistRequest other_request = request;
  other_request.set_index("other");
  const auto refuse_request = [] { return absl::FailedPreconditionError("no quorum"); };
  EXPECT_OK(tracker.RunCommand(request, [&] {
    EXPECT_THAT(tracker.RunCommand(request, refuse_request),
                IsError(absl::StatusCode::kUnknown, "no quorum"));
    EXPECT_EQ(tracker.RunCommand(other_request, refuse_request), refuse_request());
    return absl::OkStatus();
  }));
  EXPECT_EQ(tracker.RunCommand(request, refuse_request), refuse_request());
}

}  // namespace
}  // namespace flashvec
