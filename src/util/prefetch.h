#pragma once

#include <cstddef>

#include <absl/base/optimization.h>

namespace flashvec {

inline constexpr size_t kCacheLineBytes = ABSL_CACHELINE_SIZE;

// Starts to load `byte_count` bytes into the L1 cache. Never faults.
[[gnu::always_inline]] inline void Prefetch(const void* data, size_t byte_count) {
#pragma GCC unroll 8
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(data) + offset, /*rw=*/0, /*locality=*/3);
  }
}

}  // namespace flashvec
