// A poll has a fixed timeout, and gRPC discards a response that is incomplete by then. So a
// follower asks for as many bytes as its link delivers in time, and receives a larger segment in
// parts.
#pragma once

#include <cstddef>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/log_service.pb.h"
#include "util/clock.h"

namespace flashvec {

inline constexpr size_t kMaxPollSegmentBytes = size_t{16} << 20;

// The follower's state between polls. Not thread-safe.
class PollTransfer {
 public:
  // For the next request.
  size_t max_segment_bytes() const { return max_segment_bytes_; }

  // Takes the result of each poll, whose request had the cursor of the previous response, and which
  // took `duration`. Afterwards, the updates of `response` have whole segments.
  void FinishPoll(absl::StatusOr<pb::PollLogsResponse>& response, Duration duration);

 private:
  size_t max_segment_bytes_ = size_t{1} << 20;
  std::string segment_prefix_;
};

}  // namespace flashvec
