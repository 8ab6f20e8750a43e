#pragma once

#include <cstddef>

#include "util/clock.h"

namespace flashvec {

// Limits a coordinator's running queries when many of them are slow. A Backlog predicts overload of
// the drives and the scan, but does not see queues elsewhere, such as in the network. Without this
// limit, such a queue grows until every query times out; see journal/admission-control.md. Not
// thread-safe.
class ConcurrencyLimit {
 public:
  static constexpr size_t kMinLimit = 4;
  static constexpr size_t kMaxLimit = 1024;

  size_t limit() const { return limit_; }

  // Records an admitted query that ended, with any result, after `elapsed` of its `timeout`, as one
  // of `running_count` running queries.
  void RecordQuery(Duration elapsed, Duration timeout, size_t running_count);

 private:
  size_t limit_ = kMaxLimit;
  // Consecutive, up to the previous window.
  size_t slow_window_count_ = 0;
  // Of the current window.
  size_t query_count_ = 0;
  size_t slow_count_ = 0;
  size_t max_running_count_ = 0;
};

}  // namespace flashvec
