// RAW_TYPE_FIXED20: a component is the list's center plus a 20-bit integer times the entry's scale,
// in under two thirds of the bytes of float32. The error of a distance is about that of its float32
// sum, and below the tolerance of a tie. See docs/internals/format.md.
#pragma once

#include <cstddef>

#include "index/encoding/codec.h"
#include "util/matrix.h"

namespace flashvec {

// Byte offsets from the start of a list's codes.
struct FixedPointLayout {
  FixedPointLayout(size_t dimension, size_t capacity)
      : low_bits_offset(2 * dimension * capacity),
        scales_offset(low_bits_offset + (dimension + 1) / 2 * capacity),
        end_offset(scales_offset + sizeof(float) * capacity) {}

  // The upper 16 bits come first, as [dimension, entry] int16.
  size_t low_bits_offset;  // [pair of dimensions, entry], the first one in the low nibble.
  size_t scales_offset;    // [entry] float32.
  size_t end_offset;
};

// Writes at most codec.list_capacity() `vectors` into the zeroed `list`.
void EncodeFixedPointEntries(const Codec& codec, MatrixView vectors, char* list);

}  // namespace flashvec
