#pragma once

#include <cstddef>
#include <span>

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

// Prefetches and removes the first `kMinBytes` of `data`, rounded up to cache lines; does nothing
// if `data` is shorter. A kernel calls it between its steps to pace the prefetches: all at once,
// they would fill the CPU's miss queue, and stall the arithmetic or be dropped. See
// journal/node-roofline.md.
template <size_t kMinBytes>
[[gnu::always_inline]] inline void PrefetchPrefix(std::span<const char>& data) {
  constexpr size_t kBytes = (kMinBytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  if (data.size() < kBytes) return;
  Prefetch(data.data(), kBytes);
  data = data.subspan(kBytes);
}

}  // namespace flashvec
