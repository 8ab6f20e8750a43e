#include "util/concurrent_id_map.h"

#include <bit>
#include <utility>

#include <absl/base/prefetch.h>

#include "util/grow_to.h"

namespace flashvec {

ConcurrentIdMap::Table::Table(size_t slot_count)
    : memory_(AllocateZeroedMemory(slot_count * (sizeof(Slot) + 1))),
      slots_(reinterpret_cast<Slot*>(memory_.get()), slot_count),
      presence_bytes_(reinterpret_cast<std::atomic<uint8_t>*>(slots_.data() + slot_count)),
      hash_shift_(std::countl_zero(8 * slot_count - 1)) {}

// Each pass probes one slot for every unresolved id, with no branch on the unpredictable outcome.
void ConcurrentIdMap::Table::FindValues(std::span<const uint64_t> ids,
                                        std::vector<Match>& matches) const {
  constexpr uint32_t kAbsentFlag = 1U << 31;
  struct Probe {
    uint32_t index;
    uint32_t slot;
  };
  thread_local std::vector<Probe> probe_buffer;
  GrowTo(ids.size(), probe_buffer);
  Probe* const probes = probe_buffer.data();
  // Two loops, since a load may have to wait for the addresses of all earlier stores.
  for (uint32_t i = 0; i < ids.size(); ++i) {
    const uint64_t bit = GetPresenceBit(ids[i]);
    probes[i] = {i | (IsBitSet(bit) ? 0 : kAbsentFlag), static_cast<uint32_t>(bit / 8)};
  }
  size_t probe_count = 0;
  for (const Probe probe : std::span(probes, ids.size())) {
    probes[probe_count] = probe;
    probe_count += probe.index < kAbsentFlag ? 1 : 0;
  }
  for (const Probe probe : std::span(probes, probe_count)) {
    absl::PrefetchToLocalCache(&slots_[probe.slot]);
    absl::PrefetchToLocalCache(&slots_[probe.slot] + 2);
  }
  matches.resize(probe_count);
  Match* next_match = matches.data();
  while (probe_count > 0) {
    for (const auto [index, slot] : std::span(probes, std::exchange(probe_count, 0))) {
      const uint32_t value = slots_[slot].value.load(std::memory_order_acquire);
      const size_t is_used = value != 0 ? 1 : 0;
      const size_t is_match = is_used & (slots_[slot].GetId() == ids[index] ? 1 : 0);
      *next_match = {index, value};
      next_match += is_match;
      probes[probe_count] = {index, static_cast<uint32_t>((slot + 1) & (slots_.size() - 1))};
      probe_count += is_used - is_match;
    }
  }
  matches.resize(next_match - matches.data());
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
    slot.id_low.store(id, std::memory_order_relaxed);
    slot.id_high.store(id >> 32, std::memory_order_relaxed);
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
