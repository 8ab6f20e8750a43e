// Arrays of ids with a fixed width in bits, least significant bit first.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "index/encoding/list_layout.h"

namespace flashvec {

// ReadPackedId and WritePackedId access up to this many bytes past the end of the array.
inline constexpr size_t kPackedIdPadding = sizeof(uint64_t);

// One 64-bit load covers an id of up to 57 bits at any bit offset. Wider ids take whole words.
constexpr bool IsValidIdWidth(size_t id_bits) {
  return (id_bits >= 1 && id_bits <= 57) || id_bits == 64;
}

constexpr size_t GetIdWidth(uint64_t max_id) {
  const size_t id_bits = std::max<size_t>(1, std::bit_width(max_id));
  return IsValidIdWidth(id_bits) ? id_bits : 64;
}

constexpr size_t GetPackedIdBytes(size_t id_count, size_t id_bits) {
  return (id_count * id_bits + 7) / 8;
}

inline uint64_t ReadPackedId(const char* ids, size_t id_bits, size_t index) {
  const size_t bit = index * id_bits;
  return LoadUnaligned<uint64_t>(ids + bit / 8) >> bit % 8 & UINT64_MAX >> (64 - id_bits);
}

// The element at `index` must be zero.
inline void WritePackedId(uint64_t id, size_t id_bits, size_t index, char* ids) {
  const size_t bit = index * id_bits;
  StoreUnaligned(LoadUnaligned<uint64_t>(ids + bit / 8) | id << bit % 8, ids + bit / 8);
}

}  // namespace flashvec
