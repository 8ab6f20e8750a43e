#pragma once

#include <algorithm>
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

  // Calls visit(i, the index of ids[i] in ids()) after inserting each element.
  template <typename Ids, typename Visit>
  void Insert(const Ids& id_array, Visit visit) {
    const std::span ids(id_array);
    Reserve(size_ + ids.size());
    wide_slots_.empty() ? InsertReserved(narrow_slots_, ids, visit)
                        : InsertReserved(wide_slots_, ids, visit);
  }

  // Replaces the contents with the distinct `ids`, which keep their indices.
  void Assign(std::span<const uint64_t> ids) {
    Reset(ids.size());
    Insert(ids, [](size_t, size_t) {});
  }

  // Calls visit(i, the index of get_id(i) in ids()) for each i below `count` whose id is in the
  // table, in ascending order. That takes far fewer mispredicted branches than single lookups.
  template <typename GetId, typename Visit>
  void FindIds(size_t count, GetId get_id, Visit visit) const {
    wide_slots_.empty() ? FindInSlots(narrow_slots_, count, get_id, visit)
                        : FindInSlots(wide_slots_, count, get_id, visit);
  }

  size_t size() const { return size_; }
  std::span<const uint64_t> ids() const { return {ids_.data(), size_}; }

 private:
  // The high bits of its product with an id are a hash.
  static constexpr uint64_t kIdHashFactor = 0x9e3779b97f4a7c15;

  void Reserve(size_t max_size);

  template <typename Slot, typename GetId, typename Visit>
  void FindInSlots(const std::vector<Slot>& slot_vector, size_t count, GetId get_id,
                   Visit visit) const {
    constexpr size_t kChunkSize = 256;
    const Slot* slots = slot_vector.data();
    const uint64_t* stored_ids = ids_.data();
    const uint64_t slot_mask = slot_vector.size() - 1;
    const int shift = std::countl_zero(slot_mask);
    uint32_t positions[kChunkSize];
    uint32_t indices[kChunkSize];
    for (size_t first = 0; first < count; first += kChunkSize) {
      // Most absent ids have an empty slot.
      size_t candidate_count = 0;
      for (size_t i = first; i < std::min(count, first + kChunkSize); ++i) {
        const int32_t content = slots[get_id(i) * kIdHashFactor >> shift];
        positions[candidate_count] = i;
        indices[candidate_count] = content;
        candidate_count += 1 + (content >> 31);
      }
      for (size_t j = 0; j < candidate_count; ++j) {
        const uint64_t id = get_id(positions[j]);
        int64_t index = indices[j];
        for (uint64_t slot = id * kIdHashFactor >> shift; index >= 0 && stored_ids[index] != id;) {
          index = slots[++slot & slot_mask];
        }
        if (index >= 0) visit(positions[j], index);
      }
    }
  }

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
