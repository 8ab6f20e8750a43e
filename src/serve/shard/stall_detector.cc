#include "serve/shard/stall_detector.h"

#include "util/backoff.h"

namespace flashvec {
namespace {

// A stall within this time after an avoidance period is the same fault. It allows for a client
// that avoids the node for another 100 ms.
constexpr Duration kRecurrenceWindow = std::chrono::milliseconds(200);

}  // namespace

bool StallDetector::CheckForStall(Duration oldest_read_age, TimePoint now) {
  if (oldest_read_age < kStallThreshold) return now < avoidance_end_time_;
  if (now >= avoidance_end_time_) {
    recurrence_count_ = now - avoidance_end_time_ < kRecurrenceWindow ? recurrence_count_ + 1 : 0;
  }
  avoidance_end_time_ =
      now + ComputeBackoff(kMinAvoidancePeriod, kMaxAvoidancePeriod, recurrence_count_);
  return true;
}

}  // namespace flashvec
