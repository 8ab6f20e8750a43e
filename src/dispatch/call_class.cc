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

// An interval is congested if many of its calls used most of their timeout. A few slow ones are
// hard queries.
constexpr Duration kIntervalDuration = std::chrono::milliseconds(100);
constexpr double kSlowTimeoutShare = 0.75;
constexpr double kMaxSlowShare = 0.15;
constexpr size_t kMinSlowCount = 8;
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
  return true;
}

void CallClass::FinishCall(Duration elapsed, Duration timeout, bool is_congestion_sample) {
  --pending_count_;
  ++interval_.call_count;
  if (is_congestion_sample && elapsed > ScaleDuration(timeout, kSlowTimeoutShare)) {
    ++interval_.slow_count;
  }
  const double error = (elapsed > GetHedgeDelay(timeout) ? 1 : 0) - kHedgedShare;
  hedge_delay_share_ = std::clamp(hedge_delay_share_ + kHedgeDelayStep * error, kMinHedgeDelayShare,
                                  kMaxHedgeDelayShare);
}

// One congested interval can be a pause of this process, so the window shrinks from the second on.
void CallClass::AdjustCongestionWindow() {
  const double slow_share = interval_.slow_count / std::max<double>(interval_.call_count, 1);
  const bool is_congested = interval_.slow_count >= kMinSlowCount && slow_share > kMaxSlowShare;
  if (std::exchange(was_congested_, is_congested) && is_congested) {
    const size_t used_window = std::min(congestion_window_, interval_.max_pending_count);
    congestion_window_ =
        std::max(static_cast<size_t>(used_window * (1 - slow_share / 3)), kMinCongestionWindow);
  } else if (interval_.max_pending_count < congestion_window_) {
    congestion_window_ = kUnlimitedWindow;
  } else if (!is_congested) {
    congestion_window_ += congestion_window_ / (interval_.slow_count == 0 ? 2 : 16) + 1;
  }
}

}  // namespace flashvec
