// Tells which indexes cause a node's overload. See journal/index-isolation.md.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

// The recent work of each index. Indexes whose keys collide count as one.
class IndexUsage {
 public:
  // Thread-safe. `byte_count` is that of the lists of a finished query.
  void AddQuery(uint64_t index_key, uint64_t byte_count) {
    byte_counts_[index_key % kSlotCount].fetch_add(kQueryOverheadBytes + byte_count,
                                                   std::memory_order_relaxed);
  }

  // Whether the index has lately had less than 3/4 of the work of the busiest one. Calls must not
  // be concurrent. The result is false for the first milliseconds after a long time without a call.
  bool IsLight(uint64_t index_key, TimePoint now);

 private:
  static constexpr size_t kSlotCount = 2048;
  // Receiving, planning and answering a query take about as long as scanning this much.
  static constexpr uint64_t kQueryOverheadBytes = 256 << 10;

  std::array<std::atomic<uint64_t>, kSlotCount> byte_counts_ = {};
  TimePoint decay_time_;
  uint64_t max_byte_count_ = 0;
};

}  // namespace flashvec
