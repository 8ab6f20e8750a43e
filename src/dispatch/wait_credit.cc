#include "dispatch/wait_credit.h"

#include <algorithm>

namespace flashvec {
namespace {

// Each query spends credit in proportion to how far its wait exceeds this share of its timeout, or
// earns it. A refusal counts as the whole timeout. The unit is the queue's service time.
constexpr double kTargetWaitShare = 0.2;
constexpr double kMaxCreditSeconds = 0.3;
// The credit that extends the longest wait by one timeout.
constexpr double kCreditSecondsPerTimeout = 0.05;
// The longest wait without credit, as a share of the timeout. It is at least kMinQueueLength mean
// service times, since a shorter queue overflows on random arrivals while the thread is often idle.
constexpr double kMinWaitShare = 0.1;
constexpr double kMinQueueLength = 2;

// The longest timeout of each class, in ms. Ten classes span a factor of ten, so the usual timeouts
// of 10, 20 and 50 ms stay in their class when they lose some time in transit. The last class also
// has all longer timeouts.
constexpr auto kClassTimeoutsMs = [] {
  std::array<double, WaitCredit::kTimeoutClassCount> timeouts_ms = {1};
  for (size_t i = 1; i < timeouts_ms.size(); ++i) timeouts_ms[i] = 1.26 * timeouts_ms[i - 1];
  return timeouts_ms;
}();

}  // namespace

bool WaitCredit::AdmitWait(Duration wait, Duration timeout, Duration service_time) {
  const double wait_share = ToSeconds(wait) / ToSeconds(timeout);
  const double service_seconds = ToSeconds(service_time);
  const double timeout_ms = ToMilliseconds(timeout);
  const size_t timeout_class =
      std::lower_bound(kClassTimeoutsMs.begin(), kClassTimeoutsMs.end() - 1, timeout_ms) -
      kClassTimeoutsMs.begin();
  const double max_wait_share =
      std::max(kMinWaitShare, kMinQueueLength * service_seconds / ToSeconds(timeout)) +
      (kMaxCreditSeconds - spent_seconds_[timeout_class]) / kCreditSecondsPerTimeout;
  const bool may_wait = wait_share <= std::min(max_wait_share, max_wait_share_);
  for (size_t i = 0; i < kTimeoutClassCount; ++i) {
    double share = may_wait ? wait_share : 1;
    if (i > timeout_class) share = std::min(1.0, wait_share * timeout_ms / kClassTimeoutsMs[i]);
    const double weight = may_wait && share > kTargetWaitShare ? long_wait_weight_ : 1;
    const double cost = weight * service_seconds * (share - kTargetWaitShare);
    spent_seconds_[i] = std::clamp(spent_seconds_[i] + cost, 0.0, kMaxCreditSeconds);
  }
  return may_wait;
}

}  // namespace flashvec
