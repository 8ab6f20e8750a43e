#include "index/scan/id_table.h"

#include <algorithm>
#include <bit>

#include "util/grow_to.h"

namespace flashvec {
namespace {

constexpr uint32_t kEmptySlot = UINT32_MAX;
// A collision is a mispredicted branch, which costs more than clearing further slots.
constexpr size_t kSlotsPerExpectedId = 8;
constexpr size_t kMinSlotsPerId = 2;

// Returns `next_index` for an empty slot, else its `content`, which is below 2^31. GCC would
// compile a comparison to a branch.
uint32_t ResolveSlot(uint32_t content, uint32_t next_index) {
  return content & (next_index | ((content >> 31) - 1));
}

}  // namespace

void IdTable::Reset(size_t expected_size) {
  size_ = 0;
  slots_.assign(std::bit_ceil(kSlotsPerExpectedId * (expected_size + 1)), kEmptySlot);
}

std::span<const uint32_t> IdTable::Insert(std::span<const uint64_t> ids) {
  const size_t max_size = size_ + ids.size();
  GrowTo(max_size, ids_);
  GrowTo(max_size, indices_);
  if (kMinSlotsPerId * max_size > slots_.size()) {
    const std::span<const uint64_t> old_ids = this->ids();
    Reset(max_size);
    InsertReserved(old_ids);
  }
  InsertReserved(ids);
  return {indices_.data(), ids.size()};
}

void IdTable::InsertReserved(std::span<const uint64_t> ids) {
  // Local copies, because the stores below could alias the members.
  uint32_t* slots = slots_.data();
  uint64_t* stored_ids = ids_.data();
  uint32_t* next_index = indices_.data();
  auto size = static_cast<uint32_t>(size_);
  const uint64_t slot_mask = slots_.size() - 1;
  const int shift = std::countl_zero(slot_mask);
  for (const uint64_t id : ids) {
    // An empty slot stands for the next index, at which the comparison then succeeds.
    stored_ids[size] = id;
    uint64_t slot = id * 0x9e3779b97f4a7c15 >> shift;
    while (stored_ids[ResolveSlot(slots[slot], size)] != id) [[unlikely]] {
      slot = (slot + 1) & slot_mask;
    }
    const uint32_t content = slots[slot];
    *next_index++ = slots[slot] = ResolveSlot(content, size);
    size += content >> 31;
  }
  size_ = size;
}

}  // namespace flashvec
