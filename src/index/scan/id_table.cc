#include "index/scan/id_table.h"

#include <algorithm>
#include <bit>

#include "util/grow_to.h"

namespace flashvec {
namespace {

constexpr uint32_t kEmptySlot = UINT32_MAX;
// A collision costs more than clearing further slots.
constexpr size_t kSlotsPerExpectedId = 4;
constexpr size_t kMinSlotsPerId = 2;

// Returns `next_index` for an empty slot, else its `content`, which is below 2^31. GCC would
// compile a comparison to a branch.
uint32_t ResolveSlot(uint32_t content, uint32_t next_index) {
  return content & (next_index | ((content >> 31) - 1));
}

uint64_t GetFirstSlot(uint64_t id, int shift) { return id * 0x9e3779b97f4a7c15 >> shift; }

}  // namespace

void IdTable::Reset(size_t expected_size) {
  size_ = 0;
  slots_.assign(std::bit_ceil(kSlotsPerExpectedId * (expected_size + 1)), kEmptySlot);
  hash_shift_ = std::countl_zero(slots_.size() - 1);
}

inline uint32_t IdTable::InsertWithProbing(uint64_t id) {
  // An empty slot stands for the next index, at which the comparison then succeeds.
  ids_[size_] = id;
  uint64_t slot = GetFirstSlot(id, hash_shift_);
  while (ids_[ResolveSlot(slots_[slot], size_)] != id) slot = (slot + 1) & (slots_.size() - 1);
  const uint32_t content = slots_[slot];
  slots_[slot] = ResolveSlot(content, size_);
  size_ += content >> 31;
  return slots_[slot];
}

std::span<const uint32_t> IdTable::Insert(std::span<const uint64_t> ids) {
  const size_t max_size = size_ + ids.size();
  GrowTo(max_size, ids_);
  GrowTo(ids.size(), indices_);
  GrowTo(ids.size(), collisions_);
  if (kMinSlotsPerId * max_size > slots_.size()) {
    const std::span<const uint64_t> old_ids = this->ids();
    Reset(max_size);
    for (const uint64_t id : old_ids) InsertWithProbing(id);
  }

  // Local copies, because the stores below could alias the members.
  uint32_t* slots = slots_.data();
  uint64_t* stored_ids = ids_.data();
  uint32_t* indices = indices_.data();
  uint32_t* collisions = collisions_.data();
  auto size = static_cast<uint32_t>(size_);
  const int hash_shift = hash_shift_;
#pragma GCC unroll 4
  for (size_t i = 0; i < ids.size(); ++i) {
    uint32_t& slot = slots[GetFirstSlot(ids[i], hash_shift)];
    const uint32_t content = slot;
    stored_ids[size] = ids[i];
    indices[i] = slot = ResolveSlot(content, size);
    size += content >> 31;
  }
  size_ = size;
  size_t collision_count = 0;
#pragma GCC unroll 4
  for (size_t i = 0; i < ids.size(); ++i) {
    collisions[collision_count] = i;
    collision_count += stored_ids[indices[i]] != ids[i];
  }
  for (const uint32_t i : std::span(collisions, collision_count)) {
    indices[i] = InsertWithProbing(ids[i]);
  }
  return {indices, ids.size()};
}

}  // namespace flashvec
