#pragma once

#include <array>
#include <cstddef>

#include <absl/status/status.h>

#include "util/clock.h"

namespace flashvec {

// Limits a coordinator's running queries when many of them are slow. A Backlog predicts overload of
// the drives and the scan, but does not see queues elsewhere, such as in the network. Without this
// limit, such a queue grows until every query times out; see journal/admission-control.md.
//
// A query is slow relative to its timeout, so each power of two of the timeout has its own count
// and limit: a client whose timeout is too short limits only queries like its own. Not thread-safe.
class ConcurrencyLimit {
 public:
  static constexpr size_t kMinLimit = 4;
  static constexpr size_t kMaxLimit = 1024;

  // Counts a query as running, or returns RESOURCE_EXHAUSTED.
  absl::Status AcquireSlot(Duration timeout, TimePoint now);

  // Records that a query ended, with any result, after it had held its slot for `elapsed`.
  void ReleaseSlot(Duration timeout, Duration elapsed, TimePoint now);

 private:
  struct Window {
    size_t query_count = 0;
    size_t slow_count = 0;
    size_t max_running_count = 0;
  };

  struct TimeoutClass {
    size_t running_count = 0;
    size_t limit = kMaxLimit;
    TimePoint last_slow_time;
    // Consecutive, up to the previous window.
    size_t slow_window_count = 0;
    Window window;

    void FinishWindow();
  };

  TimeoutClass& GetTimeoutClass(Duration timeout);

  // Indexed by the bit width of the timeout in milliseconds.
  std::array<TimeoutClass, 17> timeout_classes_;
};

}  // namespace flashvec
