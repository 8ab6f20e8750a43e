#include "util/record_arena.h"

#include <absl/log/check.h>

namespace flashvec {

RecordHandle RecordArena::AllocateRecord(size_t byte_count) {
  const uint64_t unit_count = (byte_count + kAlignment - 1) / kAlignment;
  while (next_handle_ + unit_count > 2 * std::bit_floor(next_handle_)) {
    next_handle_ = 2 * std::bit_floor(next_handle_);
  }
  CHECK_LT(GetMemoryBytes(), kMaxBytes);
  ZeroedMemory& chunk = chunks_[std::bit_width(next_handle_) - 1];
  if (chunk == nullptr) chunk = AllocateZeroedMemory(std::bit_floor(next_handle_) * kAlignment);
  next_handle_ += unit_count;
  return next_handle_ - unit_count;
}

}  // namespace flashvec
