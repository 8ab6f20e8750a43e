#include "serve/coordinator/concurrency_limit.h"

#include <algorithm>

namespace flashvec {
namespace {

constexpr size_t kWindowQueryCount = 16;
// Above this, slow queries are a queue rather than a few hard queries or one unresponsive node.
constexpr size_t kMaxSlowCount = kWindowQueryCount / 4;
// The queries that one short pause of the process delays can span two windows.
constexpr size_t kMinSlowWindowCount = 3;

}  // namespace

void ConcurrencyLimit::RecordQuery(Duration elapsed, Duration timeout, size_t running_count) {
  slow_count_ += elapsed > timeout * 2 / 3 ? 1 : 0;
  max_running_count_ = std::max(max_running_count_, running_count);
  if (++query_count_ < kWindowQueryCount) return;

  slow_window_count_ = slow_count_ > kMaxSlowCount ? slow_window_count_ + 1 : 0;
  if (slow_window_count_ >= kMinSlowWindowCount) {
    // Relative to the window's peak, so that the backlog of one stall leaves the limit high.
    limit_ = std::min(limit_, max_running_count_) * 3 / 4;
  } else if (slow_count_ == 0) {
    // A window that stayed below the limit shows that the overload has ended.
    limit_ += max_running_count_ < limit_ ? limit_ : limit_ / 8 + 1;
  }
  limit_ = std::clamp(limit_, kMinLimit, kMaxLimit);
  query_count_ = slow_count_ = max_running_count_ = 0;
}

}  // namespace flashvec
