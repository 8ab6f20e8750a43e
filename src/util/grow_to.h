#pragma once

#include <cstddef>
#include <vector>

namespace flashvec {

// Ensures that a reused `buffer` has at least `size` elements. It never shrinks, so later calls do
// not initialize the same elements again.
template <typename T>
void GrowTo(size_t size, std::vector<T>& buffer) {
  if (buffer.size() < size) buffer.resize(size);
}

}  // namespace flashvec
