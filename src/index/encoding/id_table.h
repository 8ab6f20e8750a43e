#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace flashvec {

// Numbers distinct ids in order of first insertion. A query inserts thousands of ids, of which an
// unpredictable third are new, so unlike in a general hash map that case is not a branch. The table
// keeps its memory when it is cleared. Not thread-safe.
class IdTable {
 public:
  void Clear() { size_ = 0; }

  // Must precede each run of at most `insertion_count` calls of Insert.
  void Reserve(size_t insertion_count) {
    const size_t max_size = size_ + insertion_count;
    if (ids_.size() <= max_size) ids_.resize(max_size + 1);
    slots_.assign(std::bit_ceil(2 * max_size + 2), kEmpty);
    shift_ = std::countl_zero(uint64_t{slots_.size() - 1});
    for (const size_t old_size = std::exchange(size_, 0); size_ < old_size;) Insert(ids_[size_]);
  }

  // Returns the index of `id` in ids().
  size_t Insert(uint64_t id) {
    // An empty slot stands for the next index, at which the comparison then succeeds.
    ids_[size_] = id;
    size_t slot = id * 0x9e3779b97f4a7c15 >> shift_;
    size_t index = std::min<size_t>(slots_[slot], size_);
    while (ids_[index] != id) [[unlikely]] {
      slot = (slot + 1) & (slots_.size() - 1);
      index = std::min<size_t>(slots_[slot], size_);
    }
    slots_[slot] = static_cast<uint32_t>(index);
    size_ += index == size_ ? 1 : 0;
    return index;
  }

  size_t size() const { return size_; }
  std::span<const uint64_t> ids() const { return {ids_.data(), size_}; }

 private:
  static constexpr uint32_t kEmpty = UINT32_MAX;

  std::vector<uint32_t> slots_;
  std::vector<uint64_t> ids_;
  size_t size_ = 0;
  int shift_ = 0;
};

}  // namespace flashvec
