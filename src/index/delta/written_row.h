#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "util/record_arena.h"

namespace flashvec {

class RowCell;

// The header of a row in a RecordArena. The attribute tuple follows it, and then the vector.
struct WrittenRow {
  static size_t GetVectorOffset(size_t tuple_size) {
    return sizeof(WrittenRow) + (tuple_size + sizeof(float) - 1) / sizeof(float) * sizeof(float);
  }

  std::string_view GetTuple() const {
    return {reinterpret_cast<const char*>(this) + sizeof(WrittenRow), tuple_size};
  }
  std::span<const float> GetVector() const {
    const char* bytes = reinterpret_cast<const char*>(this) + GetVectorOffset(tuple_size);
    return {reinterpret_cast<const float*>(bytes), dimension};
  }

  uint64_t id = 0;
  // The row exists from `revision` until just before `end_revision`.
  uint64_t revision = 0;
  std::atomic<uint64_t> end_revision = UINT64_MAX;
  // Only for the writer: the present cell of a live row.
  RowCell* cell = nullptr;
  // The earlier row of this id in the same index, or 0.
  RecordHandle previous_row = 0;
  // The factor that restores the original vector's norm.
  float scale = 1;
  uint32_t tuple_size = 0;
  uint32_t dimension = 0;
};

}  // namespace flashvec
