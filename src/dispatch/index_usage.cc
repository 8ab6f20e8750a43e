#include "dispatch/index_usage.h"

#include <algorithm>
#include <chrono>
#include <cmath>

namespace flashvec {
namespace {

constexpr Duration kDecayInterval = std::chrono::milliseconds(5);
constexpr Duration kHalfLife = std::chrono::milliseconds(200);

}  // namespace

bool IndexUsage::IsLight(uint64_t index_key, TimePoint now) {
  if (now - decay_time_ >= kDecayInterval) {
    const double factor = std::exp2(-ToSeconds(now - decay_time_) / ToSeconds(kHalfLife));
    decay_time_ = now;
    max_byte_count_ = 0;
    for (std::atomic<uint64_t>& slot : byte_counts_) {
      const uint64_t old_count = slot.load(std::memory_order_relaxed);
      if (old_count == 0) continue;
      const auto byte_count = static_cast<uint64_t>(factor * static_cast<double>(old_count));
      slot.fetch_sub(old_count - byte_count, std::memory_order_relaxed);
      max_byte_count_ = std::max(max_byte_count_, byte_count);
    }
  }
  return byte_counts_[index_key % kSlotCount].load(std::memory_order_relaxed) <
         max_byte_count_ / 4 * 3;
}

}  // namespace flashvec
