// The positions of a list's sections; see docs/internals/format.md.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "flashvec/internal/codec.pb.h"

namespace flashvec {

static_assert(std::endian::native == std::endian::little, "lists are little-endian");

// "FVL" and the format version.
inline constexpr uint32_t kListMagic = 0x034c5646;
// Marks a list of Codec::GetPreciseListCodec.
inline constexpr uint32_t kPreciseListMagic = 0x044c5646;
// The lists of formats 1 and 2 differ only in their checksum, which is CRC32C.
inline constexpr uint32_t kCrcListMagic = 0x014c5646;

// The four consecutive transformed dimensions that share a code width and a scale.
inline constexpr size_t kQuadSize = 4;

// Kernels process this many 32-bit lanes at most, and round entry counts up to their lane count.
inline constexpr size_t kMaxLaneCount = 16;

// Exceeds every distance between canonical vectors. It replaces the estimates of a malformed list
// that are not finite, so that later stages can rely on a total order.
inline constexpr float kMaxDistance = 1e37F;

// The parameters that a list's entries share under the residual encoding.
struct ResidualHeader {
  uint32_t transform_index = 0;
  // The unit of the reference point's int16 components.
  float reference_scale = 0;
  // magnitude = as_float(as_bits(magnitude_offset) + code * magnitude_step) - magnitude_offset.
  float magnitude_offset = 0;
  uint32_t magnitude_step = 0;
  // coefficient = coefficient_min + code * coefficient_step.
  float coefficient_min = 0;
  float coefficient_step = 0;
  // The used elements of the field table, and how many of them form the first layer.
  uint16_t field_count = 0;
  uint16_t first_layer_size = 0;
  // Nonzero if the codes are so precise that a scorer must round its weights to 15 bits, not 8.
  uint32_t needs_wide_weights = 0;
};

struct ListHeader {
  // The low half of HashBytes of all later bytes of the list.
  uint32_t checksum = 0;
  uint32_t magic = kListMagic;
  uint64_t list_set_id = 0;
  uint64_t packed_list_id = 0;
  uint32_t entry_count = 0;
  uint32_t primary_count = 0;
  ResidualHeader residual;
};
static_assert(sizeof(ListHeader) == 64);

// Byte offsets, in ascending order. Codes and factors are stored in columns of `list_capacity`
// elements, so one SIMD load reads the same element of consecutive entries.
struct ListLayout {
  static constexpr size_t kCodesOffset = sizeof(ListHeader);
  size_t factors_offset = 0;
  size_t reference_offset = 0;
  size_t fields_offset = 0;
  size_t ids_offset = 0;
  // For each attribute, its codes, which are packed like ids.
  std::vector<size_t> attribute_offsets;
  // The smallest valid `list_bytes`, which covers a full SIMD load at the end of any column.
  size_t required_bytes = 0;
};

constexpr size_t RoundUp(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

constexpr size_t GetQuadCount(size_t dimension) {
  return RoundUp(dimension, kQuadSize) / kQuadSize;
}

// The size of one entry's code, without its id and factors.
size_t GetCodeBytes(const pb::Codec& codec);

// Ignores `list_bytes` and `transforms`.
ListLayout ComputeListLayout(const pb::Codec& codec);

// The value of ListHeader::checksum for an intact `list`.
uint32_t ComputeListChecksum(std::span<const char> list);

template <typename T>
T LoadUnaligned(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return value;
}

template <typename T>
void StoreUnaligned(const T& value, char* bytes) {
  std::memcpy(bytes, &value, sizeof(T));
}

}  // namespace flashvec
