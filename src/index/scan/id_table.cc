#include "index/scan/id_table.h"

#include <algorithm>

#include "util/grow_to.h"

namespace flashvec {
namespace {

// A collision is a mispredicted branch, which costs more than clearing further slots.
constexpr size_t kSlotBytesPerExpectedId = 32;
constexpr size_t kMinSlotsPerId = 2;

}  // namespace

void IdTable::Reset(size_t expected_size) {
  const size_t byte_count = std::bit_ceil(kSlotBytesPerExpectedId * (expected_size + 1));
  const bool is_narrow = expected_size <= INT16_MAX / 2;
  narrow_slots_.assign(is_narrow ? byte_count / sizeof(int16_t) : 0, -1);
  wide_slots_.assign(is_narrow ? 0 : byte_count / sizeof(int32_t), -1);
  size_ = 0;
  capacity_ = is_narrow ? std::min<size_t>(narrow_slots_.size() / kMinSlotsPerId, INT16_MAX)
                        : wide_slots_.size() / kMinSlotsPerId;
}

void IdTable::Reserve(size_t max_size) {
  GrowTo(max_size, ids_);
  if (max_size <= capacity_) return;
  const std::span<const uint64_t> old_ids = ids();
  Reset(max_size);
  Insert(old_ids, [](size_t, size_t) {});
}

}  // namespace flashvec
