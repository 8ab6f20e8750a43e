#include "util/concurrent_id_map.h"

#include <algorithm>
#include <array>
#include <bit>

#include <absl/base/prefetch.h>

namespace flashvec {

ConcurrentIdMap::Table::Table(size_t slot_count)
    : memory_(AllocateZeroedMemory(slot_count * (sizeof(Slot) + 1))),
      slots_(reinterpret_cast<Slot*>(memory_.get()), slot_count),
      presence_bytes_(reinterpret_cast<std::atomic<uint8_t>*>(slots_.data() + slot_count)),
      hash_shift_(std::countl_zero(8 * slot_count - 1)) {}

uint32_t ConcurrentIdMap::Table::ProbeValue(uint64_t id) const {
  for (size_t index = GetPresenceBit(id) / 8;; index = (index + 1) & (slots_.size() - 1)) {
    const uint32_t value = slots_[index].value.load(std::memory_order_acquire);
    if (value == 0 || slots_[index].GetId() == id) return value;
  }
}

void ConcurrentIdMap::Table::FindValues(std::span<const uint64_t> ids,
                                        std::span<uint32_t> values) const {
  std::ranges::fill(values, 0);
  std::array<uint32_t, 256> candidates;
  for (size_t begin = 0; begin < ids.size(); begin += candidates.size()) {
    size_t count = 0;
    for (size_t i = begin; i < std::min(ids.size(), begin + candidates.size()); ++i) {
      candidates[count] = i;
      count += MayContain(ids[i]) ? 1 : 0;
    }
    const std::span present = std::span(candidates).first(count);
    for (const uint32_t i : present) {
      absl::PrefetchToLocalCache(&slots_[GetPresenceBit(ids[i]) / 8]);
    }
    for (const uint32_t i : present) values[i] = ProbeValue(ids[i]);
  }
}

void ConcurrentIdMap::Table::PrefetchIds(std::span<const uint64_t> ids) const {
  for (const uint64_t id : ids) {
    absl::PrefetchToLocalCache(&slots_[GetPresenceBit(id) / 8 * (MayContain(id) ? 1 : 0)]);
  }
}

uint32_t ConcurrentIdMap::Table::ExchangeValue(uint64_t id, uint32_t value) {
  const uint64_t bit = GetPresenceBit(id);
  size_t index = bit / 8;
  while (slots_[index].value != 0 && slots_[index].GetId() != id) {
    index = (index + 1) & (slots_.size() - 1);
  }
  Slot& slot = slots_[index];
  const uint32_t previous_value = slot.value;
  if (previous_value == 0) {
    slot.id_low = id;
    slot.id_high = id >> 32;
    std::atomic<uint8_t>& byte = presence_bytes_[bit / 8];
    byte.store(byte | 1 << bit % 8, std::memory_order_relaxed);
  }
  slot.value.store(value, std::memory_order_release);
  return previous_value;
}

void ConcurrentIdMap::SetValue(uint64_t id, uint32_t value) {
  if (table_->ExchangeValue(id, value) == 0) ++size_;
  if (3 * size_ <= 2 * table_->slots_.size()) return;
  auto table = std::make_shared<Table>(2 * table_->slots_.size());
  for (const Table::Slot& slot : table_->slots_) {
    if (slot.value != 0) table->ExchangeValue(slot.GetId(), slot.value);
  }
  table_ = std::move(table);
}

}  // namespace flashvec
