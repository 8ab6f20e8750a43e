#include "dispatch/call_class.h"

#include <algorithm>

namespace flashvec {
namespace {

constexpr int kMeanLatencySampleCount = 64;
// Without a bound, the answers after a long pause would dominate the averages for seconds.
constexpr double kMaxSlowdown = 16;
constexpr double kPingDelayPerMeanLatency = 1.5;
constexpr double kMaxPingDelayShare = 0.2;
constexpr double kRetryBudgetPerCall = 0.1;

// The congestion window refuses nothing until timeouts have outweighed answers by this much, and
// nothing once they have stopped for kCongestionDuration.
constexpr double kToleratedTimeoutCount = 256;
constexpr Duration kCongestionDuration = std::chrono::milliseconds(200);
constexpr double kWindowGrowthPerAnswer = 0.5;
constexpr double kMinCongestionWindow = 4;

Duration ScaleDuration(Duration duration, double factor) {
  return FromSeconds(ToSeconds(duration) * factor);
}

}  // namespace

Duration CallClass::GetPingDelay(Duration timeout) const {
  return std::min(ScaleDuration(mean_latency_, kPingDelayPerMeanLatency),
                  ScaleDuration(timeout, kMaxPingDelayShare));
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
  if (now - last_timeout_time_ > kCongestionDuration) congestion_window_ = kUnlimitedWindow;
  if (pending_count_ >= congestion_window_) return false;
  ++pending_count_;
  retry_budget_ = std::min(retry_budget_ + kRetryBudgetPerCall, kMaxRetryBudget);
  return true;
}

// Only timeouts shrink the window. An answer grows it by more the faster it was.
void CallClass::FinishCall(Duration elapsed, Duration timeout, Outcome outcome, TimePoint now) {
  const double max_window = --pending_count_ + kToleratedTimeoutCount;
  if (outcome == Outcome::kTimedOut) {
    congestion_window_ = std::clamp(congestion_window_ - 1, kMinCongestionWindow, max_window);
    last_timeout_time_ = now;
  } else if (outcome == Outcome::kAnswered) {
    congestion_window_ += kWindowGrowthPerAnswer * (1 - ToSeconds(elapsed) / ToSeconds(timeout));
  }
  if (congestion_window_ > max_window || outcome == Outcome::kDelayedLocally) {
    congestion_window_ = kUnlimitedWindow;
  }
}

}  // namespace flashvec
