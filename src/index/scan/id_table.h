#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// The high bits of its product with an id are a hash.
inline constexpr uint64_t kIdHashFactor = 0x9e3779b97f4a7c15;

// Numbers distinct ids in order of first insertion. A query inserts thousands of ids, of which an
// unpredictable third are new, so unlike in a general hash map that case is not a branch. The table
// keeps its memory when it is reset. Not thread-safe.
class IdTable {
 public:
  // Empties the table. It grows if many more than `expected_size` distinct ids are inserted.
  void Reset(size_t expected_size);

  // Calls visit(i, the index of ids[i] in ids()) after inserting each element.
  template <typename Ids, typename Visit>
  void Insert(const Ids& id_array, Visit visit) {
    const std::span ids(id_array);
    Reserve(size_ + ids.size());
    wide_slots_.empty() ? InsertReserved(narrow_slots_, ids, visit)
                        : InsertReserved(wide_slots_, ids, visit);
  }

  size_t size() const { return size_; }
  std::span<const uint64_t> ids() const { return {ids_.data(), size_}; }

 private:
  void Reserve(size_t max_size);

  // `ids` may be a prefix of `ids_` if `size_` is 0.
  template <typename Slot, typename Id, typename Visit>
  void InsertReserved(std::vector<Slot>& slot_vector, std::span<Id> ids, Visit visit) {
    // Local copies, because the stores below could alias the members.
    Slot* slots = slot_vector.data();
    uint64_t* stored_ids = ids_.data();
    size_t size = size_;
    const uint64_t slot_mask = slot_vector.size() - 1;
    const int shift = std::countl_zero(slot_mask);
    for (size_t i = 0; i < ids.size(); ++i) {
      // An empty slot stands for the next index, at which the comparison then succeeds. GCC would
      // compile a conditional expression to a branch.
      const auto get_index = [size](int64_t content) {
        return content + ((size + 1) & (content >> 63));
      };
      const uint64_t id = stored_ids[size] = ids[i];
      uint64_t slot = id * kIdHashFactor >> shift;
      while (stored_ids[get_index(slots[slot])] != id) [[unlikely]] {
        slot = (slot + 1) & slot_mask;
      }
      const int64_t content = slots[slot];
      slots[slot] = static_cast<Slot>(get_index(content));
      visit(i, get_index(content));
      size -= content >> 63;
    }
    size_ = size;
  }

  // Indices into `ids_` or -1, with linear probing. The narrow ones are used while they suffice,
  // and then the wide ones are empty. The size is a power of two.
  std::vector<int16_t> narrow_slots_;
  std::vector<int32_t> wide_slots_;
  std::vector<uint64_t> ids_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace flashvec
