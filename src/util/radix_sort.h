#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "util/grow_to.h"

namespace flashvec {

// Sorts `items` stably by the uint64_t that `get_key` projects. Takes one pass for every 6 bits in
// which the keys differ. For the hundred list ids or addresses of a query, a comparison sort takes
// several times as long, since half of its branches are mispredicted.
template <typename T, typename GetKey>
void RadixSort(std::span<T> items, GetKey get_key) {
  constexpr uint64_t kDigitMask = 63;
  uint64_t differing_bits = 0;
  for (const T& item : items) {
    differing_bits |= std::invoke(get_key, item) ^ std::invoke(get_key, items.front());
  }
  thread_local std::vector<T> buffer;
  GrowTo(items.size(), buffer);
  std::span<T> input = items;
  std::span<T> output(buffer.data(), items.size());
  while (differing_bits != 0) {
    const int shift = std::countr_zero(differing_bits);
    differing_bits &= ~(kDigitMask << shift);
    const auto get_digit = [&](const T& item) {
      return std::invoke(get_key, item) >> shift & kDigitMask;
    };
    std::array<uint32_t, kDigitMask + 1> offsets{};
    for (const T& item : input) ++offsets[get_digit(item)];
    for (uint32_t sum = 0; uint32_t& offset : offsets) sum += std::exchange(offset, sum);
    for (const T& item : input) output[offsets[get_digit(item)]++] = item;
    std::swap(input, output);
  }
  if (input.data() != items.data()) std::ranges::copy(input, items.begin());
}

}  // namespace flashvec
