#pragma once

#include <algorithm>
#include <chrono>

#include <absl/status/status.h>
#include <spdlog/spdlog.h>

#include "util/clock.h"

namespace flashvec {

// The consecutive failures of loading one item, which is retried without limit.
struct RetryState {
  bool operator==(const RetryState&) const = default;

  // An OK `status` ends the run of failures.
  void RecordAttempt(const absl::Status& status, TimePoint now) {
    if (error.ok()) first_failure_time = now;
    if (!status.ok() && status.code() != error.code()) spdlog::warn("{}", status.message());
    error = status;
    failure_duration = now - first_failure_time;
    next_attempt_time = now + std::clamp<Duration>(failure_duration / 4, kMinDelay, kMaxDelay);
    if (status.ok()) *this = {};
  }

  bool IsAttemptDue(TimePoint now) const { return error.ok() || now >= next_attempt_time; }

  static constexpr std::chrono::milliseconds kMinDelay{200};
  static constexpr std::chrono::seconds kMaxDelay{5};

  absl::Status error;
  // From the first failed attempt to the last.
  Duration failure_duration{0};
  TimePoint first_failure_time;
  TimePoint next_attempt_time;
};

}  // namespace flashvec
