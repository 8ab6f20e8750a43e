#include "serve/coordinator/concurrency_limit.h"

#include <algorithm>
#include <bit>
#include <chrono>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr size_t kWindowQueryCount = 16;
// Above this, slow queries are a queue rather than a few hard queries or one unresponsive node.
constexpr size_t kMaxSlowCount = kWindowQueryCount / 4;
// The queries that one short pause of the process delays can span two windows.
constexpr size_t kMinSlowWindowCount = 3;
// After the last slow query. Only queries raise a limit, so it would outlast an idle period.
constexpr Duration kLimitTtl = milliseconds(500);

}  // namespace

absl::Status ConcurrencyLimit::AcquireSlot(Duration timeout, TimePoint now) {
  TimeoutClass& timeout_class = GetTimeoutClass(timeout);
  if (now - timeout_class.last_slow_time > kLimitTtl) {
    timeout_class = {.running_count = timeout_class.running_count};
  }
  if (timeout_class.running_count >= timeout_class.limit) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("overloaded: %d queries with a timeout near %d ms are running",
                        timeout_class.running_count, timeout / milliseconds(1)));
  }
  ++timeout_class.running_count;
  return absl::OkStatus();
}

void ConcurrencyLimit::ReleaseSlot(Duration timeout, Duration elapsed, TimePoint now) {
  TimeoutClass& timeout_class = GetTimeoutClass(timeout);
  Window& window = timeout_class.window;
  window.max_running_count = std::max(window.max_running_count, timeout_class.running_count--);
  if (elapsed > timeout * 2 / 3) {
    ++window.slow_count;
    timeout_class.last_slow_time = now;
  }
  if (++window.query_count == kWindowQueryCount) timeout_class.FinishWindow();
}

void ConcurrencyLimit::TimeoutClass::FinishWindow() {
  slow_window_count = window.slow_count > kMaxSlowCount ? slow_window_count + 1 : 0;
  if (slow_window_count >= kMinSlowWindowCount) {
    // Relative to the window's peak, so that the backlog of one stall leaves the limit high.
    limit = std::min(limit, window.max_running_count) * 3 / 4;
  } else if (window.slow_count == 0) {
    // A window that stayed below the limit shows that the overload has ended.
    limit += window.max_running_count < limit ? limit : limit / 8 + 1;
  }
  limit = std::clamp(limit, kMinLimit, kMaxLimit);
  window = {};
}

ConcurrencyLimit::TimeoutClass& ConcurrencyLimit::GetTimeoutClass(Duration timeout) {
  const size_t timeout_ms = std::max(timeout, Duration::zero()) / milliseconds(1);
  return timeout_classes_[std::min<size_t>(std::bit_width(timeout_ms),
                                           timeout_classes_.size() - 1)];
}

}  // namespace flashvec
