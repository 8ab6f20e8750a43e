#pragma once

#include <cstddef>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

// What a dispatcher has learned about its calls of one method and a similar timeout. A caller whose
// timeout is very long or too short therefore affects only calls like its own.
class CallClass {
 public:
  Duration mean_latency() const { return mean_latency_; }

  // The silence after which a node is pinged, and the age at which an attempt is hedged.
  Duration GetPingDelay(Duration timeout) const;
  Duration GetHedgeDelay(Duration timeout) const;

  // Returns `latency` as a bounded multiple of the mean.
  double ComputeSlowdown(Duration latency) const;
  void RecordAnswerLatency(Duration latency);

  // Counts a call as pending, or returns false if the congestion window is full. A node's admission
  // queue cannot see a queue in the network, which would otherwise grow until every call is late.
  bool TryStartCall(TimePoint now);
  bool IsCongested() const { return congestion_window_ != kUnlimitedWindow; }
  // `is_congestion_sample` is false if a failed node explains the time that the call took.
  void FinishCall(Duration elapsed, Duration timeout, bool is_congestion_sample);

 private:
  static constexpr size_t kUnlimitedWindow = SIZE_MAX;

  struct Interval {
    TimePoint start_time;
    size_t call_count = 0;
    size_t slow_count = 0;
    size_t max_pending_count = 0;
  };

  void AdjustCongestionWindow();

  Duration mean_latency_ = std::chrono::milliseconds(2);
  int answer_count_ = 0;
  // Of the timeout.
  double hedge_delay_share_ = 0.35;

  size_t pending_count_ = 0;
  size_t congestion_window_ = kUnlimitedWindow;
  Interval interval_;
  bool was_congested_ = false;
};

}  // namespace flashvec
