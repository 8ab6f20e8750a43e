#include "dispatch/call_class.h"

#include <algorithm>
#include <utility>

namespace flashvec {
namespace {

constexpr int kMeanLatencySampleCount = 64;
// Without a bound, the answers after a long pause would dominate the averages for seconds.
constexpr double kMaxSlowdown = 16;
constexpr double kPingDelayPerMeanLatency = 1.5;
constexpr double kMaxPingDelayShare = 0.35;

// The hedge delay tracks the latency that kHedgedShare of the calls exceed, between two shares of
// the timeout. An earlier hedge would mostly duplicate calls that meet their deadline anyway, and a
// later one could not finish.
constexpr double kHedgedShare = 0.05;
constexpr double kMinHedgeDelayShare = 0.25;
constexpr double kMaxHedgeDelayShare = 0.65;
constexpr double kHedgeDelayStep = 0.005;
constexpr double kRetryBudgetPerCall = 0.1;

constexpr Duration kIntervalDuration = std::chrono::milliseconds(100);
// A call that timed out counts this many times, because its answer occupies the network even later.
constexpr double kTimedOutCallWeight = 2;
// An unlimited window is limited only by a collapse, not by some hard queries.
constexpr double kMaxCollapsedFactor = 0.6;
constexpr double kMinCollapsedTimeouts = 16;
constexpr double kWindowGrowthGain = 0.1;
constexpr size_t kMinCongestionWindow = 4;

Duration ScaleDuration(Duration duration, double factor) {
  return FromSeconds(ToSeconds(duration) * factor);
}

}  // namespace

Duration CallClass::GetPingDelay(Duration timeout) const {
  return std::min(ScaleDuration(mean_latency_, kPingDelayPerMeanLatency),
                  ScaleDuration(timeout, kMaxPingDelayShare));
}

Duration CallClass::GetHedgeDelay(Duration timeout) const {
  return ScaleDuration(timeout, hedge_delay_share_);
}

double CallClass::ComputeSlowdown(Duration latency) const {
  return std::min(ToSeconds(latency) / ToSeconds(mean_latency_), kMaxSlowdown);
}

void CallClass::RecordAnswerLatency(Duration latency) {
  answer_count_ = std::min(answer_count_ + 1, kMeanLatencySampleCount);
  latency = std::clamp(latency, Duration(1), ScaleDuration(mean_latency_, kMaxSlowdown));
  mean_latency_ += (latency - mean_latency_) / answer_count_;
}

bool CallClass::TryStartCall(TimePoint now) {
  if (now - interval_.start_time >= kIntervalDuration) {
    // An interval that ended long ago says nothing about the present.
    if (now - interval_.start_time >= 2 * kIntervalDuration) interval_ = {};
    AdjustCongestionWindow();
    interval_ = {.start_time = now, .max_pending_count = pending_count_};
  }
  if (pending_count_ >= congestion_window_) return false;
  interval_.max_pending_count = std::max(interval_.max_pending_count, ++pending_count_);
  retry_budget_ = std::min(retry_budget_ + kRetryBudgetPerCall, kMaxRetryBudget);
  return true;
}

void CallClass::FinishCall(Duration elapsed, Duration timeout, Outcome outcome) {
  --pending_count_;
  if (outcome == Outcome::kDelayedLocally) {
    // Counts as an answer with zero latency, so a stall can only increase the window.
    ++interval_.answer_count;
  } else if (outcome != Outcome::kOther) {
    if (outcome == Outcome::kAnswered) ++interval_.answer_count;
    interval_.used_timeouts += outcome == Outcome::kAnswered
                                   ? ToSeconds(elapsed) / ToSeconds(timeout)
                                   : kTimedOutCallWeight;
  }
  const double error = (elapsed > GetHedgeDelay(timeout) ? 1 : 0) - kHedgedShare;
  hedge_delay_share_ = std::clamp(hedge_delay_share_ + kHedgeDelayStep * error, kMinHedgeDelayShare,
                                  kMaxHedgeDelayShare);
}

// The window tends to the answer rate times the timeout: more pending calls than that cannot all be
// answered in time. Calls that are merely slow never shrink it. One congested interval can be a
// transient network stall, so it shrinks from the second on.
void CallClass::AdjustCongestionWindow() {
  const double factor =
      std::clamp((interval_.answer_count + 1) / (interval_.used_timeouts + 1), 0.5, 4.0);
  const bool is_congested =
      factor < kMaxCollapsedFactor && interval_.used_timeouts >= kMinCollapsedTimeouts;
  const bool is_lasting = std::exchange(was_congested_, is_congested) && is_congested;
  const size_t used_window = std::min(congestion_window_, interval_.max_pending_count);
  if (is_lasting || (IsCongested() && factor < 1)) {
    congestion_window_ = std::max(static_cast<size_t>(used_window * factor), kMinCongestionWindow);
  } else if (used_window < congestion_window_) {
    congestion_window_ = kUnlimitedWindow;
  } else {
    congestion_window_ += 1 + static_cast<size_t>(kWindowGrowthGain * used_window * (factor - 1));
  }
}

}  // namespace flashvec
