#pragma once

#include <cstddef>
#include <limits>

#include "util/clock.h"

namespace flashvec {

// What a dispatcher has learned about its calls of one method and a similar timeout. A caller whose
// timeout is very long or too short therefore affects only calls like its own.
class CallClass {
 public:
  // kOther includes a timeout that a failed node explains. kDelayedLocally is any call during which
  // this process stalled.
  enum class Outcome { kAnswered, kTimedOut, kDelayedLocally, kOther };

  Duration mean_latency() const { return mean_latency_; }

  // The silence after which a node is pinged.
  Duration GetPingDelay(Duration timeout) const;

  // Returns `latency` as a bounded multiple of the mean.
  double ComputeSlowdown(Duration latency) const;
  void RecordAnswerLatency(Duration latency);

  // Hedges and retries add at most 10% to the calls.
  double retry_budget() const { return retry_budget_; }
  void SpendRetryBudget(double cost) { retry_budget_ -= cost; }

  // Counts a call as pending, or returns false if the congestion window is full. A node's admission
  // queue cannot see a queue in the network, which would otherwise grow until every call is late.
  bool TryStartCall(TimePoint now);
  bool IsCongested() const { return congestion_window_ < 2.0 * pending_count_; }
  void FinishCall(Duration elapsed, Duration timeout, Outcome outcome, TimePoint now);

 private:
  static constexpr double kUnlimitedWindow = std::numeric_limits<double>::infinity();
  // Covers the calls that are pending on a node when it stops.
  static constexpr double kMaxRetryBudget = 256;

  Duration mean_latency_ = std::chrono::milliseconds(2);
  int answer_count_ = 0;
  double retry_budget_ = kMaxRetryBudget;

  size_t pending_count_ = 0;
  double congestion_window_ = kUnlimitedWindow;
  TimePoint last_timeout_time_;
};

}  // namespace flashvec
