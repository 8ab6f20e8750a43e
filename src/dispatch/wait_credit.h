// Distinguishes a burst from a sustained overload. See journal/goodput.md.
#pragma once

#include <array>
#include <cstddef>

#include "util/clock.h"

namespace flashvec {

// A burst may fill a queue up to `max_wait_share` of the timeout. Long waits and refusals use up a
// credit, and without credit the queue is kept short, so sustained overload has a low mean latency.
// Not thread-safe.
class WaitCredit {
 public:
  static constexpr size_t kTimeoutClassCount = 26;

  // `long_wait_weight` scales the credit that an admitted query spends.
  WaitCredit(double max_wait_share, double long_wait_weight)
      : max_wait_share_(max_wait_share), long_wait_weight_(long_wait_weight) {}

  // Returns whether a query may wait for `wait` in a queue that ends one query per `service_time`.
  bool AdmitWait(Duration wait, Duration timeout, Duration service_time);

 private:
  const double max_wait_share_;
  const double long_wait_weight_;
  // By class of timeouts. A wait that is long for one timeout is no overload for a longer one.
  std::array<double, kTimeoutClassCount> spent_seconds_ = {};
};

}  // namespace flashvec
