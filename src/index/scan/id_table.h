#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// Numbers distinct ids in order of first insertion. A query inserts thousands of ids, of which an
// unpredictable third are new, so unlike in a general hash map that case is not a branch. The table
// keeps its memory when it is reset. Not thread-safe.
class IdTable {
 public:
  // Empties the table. It grows if many more than `expected_size` distinct ids are inserted.
  void Reset(size_t expected_size);

  // For each i below `count`, inserts get_id(i) and calls visit(i, the id's index in ids()).
  template <typename GetId, typename Visit>
  void Insert(size_t count, GetId get_id, Visit visit) {
    Reserve(size_ + count);
    // Local copies, because the stores below could alias the members.
    uint32_t* slots = slots_.data();
    uint64_t* ids = ids_.data();
    auto size = static_cast<uint32_t>(size_);
    const uint64_t slot_mask = slots_.size() - 1;
    const int shift = std::countl_zero(slot_mask);
    for (size_t i = 0; i < count; ++i) {
      // An empty slot stands for the next index, at which the comparison then succeeds.
      const uint64_t id = ids[size] = get_id(i);
      uint64_t slot = id * 0x9e3779b97f4a7c15 >> shift;
      uint32_t content = slots[slot];
      while (ids[ResolveSlot(content, size)] != id) [[unlikely]] {
        slot = (slot + 1) & slot_mask;
        content = slots[slot];
      }
      visit(i, slots[slot] = ResolveSlot(content, size));
      size += content >> 31;
    }
    size_ = size;
  }

  size_t size() const { return size_; }
  std::span<const uint64_t> ids() const { return {ids_.data(), size_}; }

 private:
  static constexpr uint32_t kEmptySlot = UINT32_MAX;

  // Returns `next_index` for an empty slot, else its `content`, which is below 2^31. GCC would
  // compile a comparison to a branch.
  static uint32_t ResolveSlot(uint32_t content, uint32_t next_index) {
    return content & (next_index | ((content >> 31) - 1));
  }

  void Reserve(size_t max_size);

  // Indices into `ids_`, with linear probing. The size is a power of two.
  std::vector<uint32_t> slots_;
  std::vector<uint64_t> ids_;
  size_t size_ = 0;
};

}  // namespace flashvec
