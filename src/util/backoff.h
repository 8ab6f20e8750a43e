#pragma once

#include <algorithm>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

// Returns `initial_delay`, doubled for each of `retry_count` earlier retries, up to `max_delay`.
inline Duration ComputeBackoff(Duration initial_delay, Duration max_delay, uint64_t retry_count) {
  Duration delay = initial_delay;
  for (; retry_count > 0 && delay > Duration::zero() && delay < max_delay; --retry_count) {
    delay *= 2;
  }
  return std::min(delay, max_delay);
}

}  // namespace flashvec
