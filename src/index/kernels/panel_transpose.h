// Transposes vectors into the panels that the all-pairs kernels read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

namespace flashvec {

// Copies the 4 x 4 block at `offset` of `rows`, transposed, to rows of `output` that are `stride`
// values apart. Needs only the 128-bit shuffles that every CPU model has, so there is no dispatch.
template <typename Value>
void TransposeBlock(const Value* const (&rows)[4], size_t offset, size_t stride, Value* output) {
  static_assert(sizeof(Value) == sizeof(uint32_t));
  using Lanes = uint32_t __attribute__((vector_size(16)));
  const auto load_row = [&](size_t row) {
    Lanes lanes;
    std::memcpy(&lanes, rows[row] + offset, sizeof(lanes));
    return lanes;
  };
  const auto store_row = [&](size_t row, Lanes lanes) {
    std::memcpy(output + row * stride, &lanes, sizeof(lanes));
  };
  const Lanes low_01 = __builtin_shufflevector(load_row(0), load_row(1), 0, 4, 1, 5);
  const Lanes high_01 = __builtin_shufflevector(load_row(0), load_row(1), 2, 6, 3, 7);
  const Lanes low_23 = __builtin_shufflevector(load_row(2), load_row(3), 0, 4, 1, 5);
  const Lanes high_23 = __builtin_shufflevector(load_row(2), load_row(3), 2, 6, 3, 7);
  store_row(0, __builtin_shufflevector(low_01, low_23, 0, 1, 4, 5));
  store_row(1, __builtin_shufflevector(low_01, low_23, 2, 3, 6, 7));
  store_row(2, __builtin_shufflevector(high_01, high_23, 0, 1, 4, 5));
  store_row(3, __builtin_shufflevector(high_01, high_23, 2, 3, 6, 7));
}

// Writes `row_count` rows of `row_size` 32-bit values, the first of which `get_row(index)` points
// to, into `panels`, [panel, row_size, kPanelWidth]. Leaves the last panel's padding unchanged.
template <size_t kPanelWidth, typename Value, typename GetRow>
void TransposeIntoPanels(size_t row_count, size_t row_size, GetRow get_row, Value* panels) {
  static_assert(kPanelWidth % 4 == 0);
  const auto get_output = [&](size_t row) {
    return panels + (row - row % kPanelWidth) * row_size + row % kPanelWidth;
  };
  const size_t block_row_count = row_count / 4 * 4;
  const size_t block_row_size = row_size / 4 * 4;
  for (size_t row = 0; row < block_row_count; row += 4) {
    const Value* const rows[4] = {get_row(row), get_row(row + 1), get_row(row + 2),
                                  get_row(row + 3)};
    Value* output = get_output(row);
    for (size_t i = 0; i < block_row_size; i += 4) {
      TransposeBlock(rows, i, kPanelWidth, output + i * kPanelWidth);
    }
  }
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = row < block_row_count ? block_row_size : 0; i < row_size; ++i) {
      get_output(row)[i * kPanelWidth] = get_row(row)[i];
    }
  }
}

}  // namespace flashvec
