#include "index/scan/id_table.h"

#include "util/grow_to.h"

namespace flashvec {
namespace {

// A collision is a mispredicted branch, which costs more than clearing further slots.
constexpr size_t kSlotsPerExpectedId = 8;
constexpr size_t kMinSlotsPerId = 2;

}  // namespace

void IdTable::Reset(size_t expected_size) {
  size_ = 0;
  slots_.assign(std::bit_ceil(kSlotsPerExpectedId * (expected_size + 1)), kEmptySlot);
}

void IdTable::Reserve(size_t max_size) {
  GrowTo(max_size, ids_);
  if (kMinSlotsPerId * max_size <= slots_.size()) return;
  const size_t old_size = size_;
  Reset(max_size);
  Insert(old_size, [this](size_t i) { return ids_[i]; }, [](size_t, uint32_t) {});
}

}  // namespace flashvec
