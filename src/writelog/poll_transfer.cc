#include "writelog/poll_transfer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace flashvec {
namespace {

constexpr size_t kMinPollSegmentBytes = size_t{16} << 10;
// A small share of the poll's timeout, since other followers may start to use the leader's link.
constexpr Duration kTargetDuration = std::chrono::milliseconds(250);
// Includes the half second for which the leader holds a poll.
constexpr Duration kSlowDuration = std::chrono::seconds(1);

}  // namespace

void PollTransfer::FinishPoll(absl::StatusOr<pb::PollLogsResponse>& response, Duration duration) {
  if (duration > kSlowDuration) {
    max_segment_bytes_ =
        std::max(max_segment_bytes_ / (response.ok() ? 2 : 8), kMinPollSegmentBytes);
  }
  if (!response.ok()) return;

  size_t byte_count = response->segment_part().size();
  for (const pb::LogUpdate& update : response->updates()) byte_count += update.segment().size();
  if (duration < kTargetDuration) {
    max_segment_bytes_ = std::clamp(2 * byte_count, max_segment_bytes_, kMaxPollSegmentBytes);
  }

  if (!response->segment_part().empty()) {
    segment_prefix_ += response->segment_part();
    return;
  }
  // A leader that lacks the cursor's position sends only heads.
  std::string segment = std::exchange(segment_prefix_, {});
  if (segment.empty() || response->updates().empty() || response->updates(0).segment().empty()) {
    return;
  }
  segment += response->updates(0).segment();
  response->mutable_updates(0)->set_segment(std::move(segment));
}

}  // namespace flashvec
