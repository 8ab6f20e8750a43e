#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "util/zeroed_memory.h"

namespace flashvec {

// Never 0.
using RecordHandle = uint32_t;

// Append-only memory for records that never move. One thread allocates, and any thread may resolve
// the handles that were published to it.
class RecordArena {
 public:
  static constexpr size_t kAlignment = 8;
  static constexpr uint64_t kMaxBytes = uint64_t{kAlignment} << 32;

  // The record is zeroed. The arena must stay below kMaxBytes.
  RecordHandle AllocateRecord(size_t byte_count);

  char* GetRecord(RecordHandle handle) const {
    const int chunk = std::bit_width(handle) - 1;
    return chunks_[chunk].get() + (handle - (size_t{1} << chunk)) * kAlignment;
  }

  size_t GetMemoryBytes() const { return next_handle_ * kAlignment; }

 private:
  // Chunk i has the handles from 2^i to 2^(i + 1) - 1.
  std::array<ZeroedMemory, 32> chunks_;
  uint64_t next_handle_ = 1;
};

}  // namespace flashvec
