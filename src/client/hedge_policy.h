// When a client thread sends a query to a second node; see journal/client-routing.md.
#pragma once

#include <algorithm>

#include "util/clock.h"

namespace flashvec {

// Not thread-safe.
class HedgePolicy {
 public:
  // The time after which an unanswered query with `timeout` is hedged.
  Duration GetHedgeDelay(Duration timeout) const {
    return std::chrono::duration_cast<Duration>(timeout * delay_share_);
  }

  // The same for a query whose node does not answer a ping in time.
  static Duration GetHedgeDelayOfLateNode(Duration timeout, Duration typical_latency) {
    return std::min(3 * typical_latency,
                    std::chrono::duration_cast<Duration>(timeout * kMinDelayShare));
  }

  // Earns budget, and moves the delay toward the quantile that kHedgedShare of the queries exceed.
  void RecordQuery(Duration latency, Duration timeout) {
    budget_ = std::min(budget_ + kBudgetPerQuery, kMaxBudget);
    const double error = (latency > GetHedgeDelay(timeout) ? 1 : 0) - kHedgedShare;
    delay_share_ = std::clamp(delay_share_ + kDelayStep * error, kMinDelayShare, kMaxDelayShare);
  }

  bool HasBudget() const { return budget_ >= 1; }
  void SpendBudget() { budget_ -= 1; }

 private:
  // Hedges and retries after a refusal add at most 10% to the load. The reserve covers the queries
  // that are pending on a node when it stops.
  static constexpr double kBudgetPerQuery = 0.1;
  static constexpr double kMaxBudget = 256;

  static constexpr double kHedgedShare = 0.05;
  // Shares of the timeout. An earlier hedge would mostly duplicate queries that meet their deadline
  // anyway, and a later one could not finish.
  static constexpr double kMinDelayShare = 0.35;
  static constexpr double kMaxDelayShare = 0.65;
  static constexpr double kDelayStep = 0.005;

  double budget_ = kMaxBudget;
  double delay_share_ = kMinDelayShare;
};

}  // namespace flashvec
