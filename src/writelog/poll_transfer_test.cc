#include "writelog/poll_transfer.h"

#include <future>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "util/random.h"
#include "util/testing/status_assertions.h"
#include "writelog/log_feed.h"

namespace flashvec {
namespace {

// A follower whose link has `bytes_per_second_`, in simulated time.
class PollTransferTest : public ::testing::Test {
 protected:
  void SetUp() override {
    feed_.SetConfirmationTime(GetLeaseTime());
    Poll(feed_);
  }

  void PublishSegment(size_t byte_count) {
    std::string& segment = published_segments_.emplace_back(byte_count, '\0');
    for (char& byte : segment) byte = static_cast<char>(random_.NextBits());
    pb::LogUpdate update;
    update.set_index("items");
    update.set_head_revision(published_segments_.size());
    update.set_segment(segment);
    feed_.PublishUpdate(std::move(update));
  }

  // Returns whether the response proves freshness.
  bool Poll(LogFeed& feed) {
    request_.set_max_segment_bytes(transfer_.max_segment_bytes());
    absl::StatusOr<pb::PollLogsResponse> response = pb::PollLogsResponse();
    const auto status = std::make_shared<std::promise<absl::Status>>();
    feed.StartPoll(request_, *response,
                   [status](const auto& result) { status->set_value(result); });
    EXPECT_OK(status->get_future().get());
    const Duration duration = FromSeconds(response->ByteSizeLong() / bytes_per_second_);
    sent_bytes_ += response->ByteSizeLong();
    if (duration > std::chrono::seconds(3)) response = absl::DeadlineExceededError("");
    transfer_.FinishPoll(response, duration);
    if (!response.ok()) return false;
    *request_.mutable_cursor() = response->cursor();
    for (const auto& update : response->updates()) received_segments_.push_back(update.segment());
    return response->has_age_us();
  }

  void PollUntilFresh() {
    for (int poll_count = 0; !Poll(feed_); ++poll_count) ASSERT_LT(poll_count, 10'000);
  }

  LogFeed feed_;
  PollTransfer transfer_;
  pb::PollLogsRequest request_;
  Random random_{1};
  double bytes_per_second_ = 1e9;
  size_t sent_bytes_ = 0;
  std::vector<std::string> published_segments_;
  std::vector<std::string> received_segments_;
};

TEST_F(PollTransferTest, DeliversSegmentsOfAnySizeAtAnyRate) {
  for (const double bytes_per_second : {1e9, 1e5, 1e7}) {
    bytes_per_second_ = bytes_per_second;
    const size_t limit = transfer_.max_segment_bytes();
    for (const size_t byte_count : std::vector<size_t>{limit + 1, 0, 100, limit, 3 << 20, 1}) {
      PublishSegment(byte_count);
    }
    PollUntilFresh();
    EXPECT_TRUE(received_segments_ == published_segments_);
  }
}

TEST_F(PollTransferTest, SendsLittleTwiceOnASlowLink) {
  bytes_per_second_ = 1e5;
  PublishSegment(20'000'000);
  PollUntilFresh();
  EXPECT_LT(sent_bytes_, 22'000'000);
}

TEST_F(PollTransferTest, ReachesTheLargestResponseOnAFastLink) {
  PublishSegment(2 * kMaxPollSegmentBytes);
  PollUntilFresh();
  EXPECT_EQ(transfer_.max_segment_bytes(), kMaxPollSegmentBytes);
}

TEST_F(PollTransferTest, DiscardsThePartsOfAnEarlierLeader) {
  PublishSegment(3 << 20);
  EXPECT_FALSE(Poll(feed_));
  LogFeed new_feed;
  Poll(new_feed);
  pb::LogUpdate update;
  update.set_segment("segment");
  new_feed.PublishUpdate(update);
  Poll(new_feed);
  EXPECT_EQ(received_segments_, std::vector<std::string>{"segment"});
}

}  // namespace
}  // namespace flashvec
