// A hash map from ids to positive 32-bit values, which one thread changes while others read it
// without locks. Entries are never removed.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "util/hash.h"
#include "util/zeroed_memory.h"

namespace flashvec {

class ConcurrentIdMap {
 public:
  // The readers' side. Thread-safe.
  class Table {
   public:
    // `slot_count` is a power of 2, at least 2.
    explicit Table(size_t slot_count);

    // Returns 0 for an absent id.
    uint32_t FindValue(uint64_t id) const { return MayContain(id) ? ProbeValue(id) : 0; }
    // The same for each of `ids`, with overlapping cache misses.
    void FindValues(std::span<const uint64_t> ids, std::span<uint32_t> values) const;
    // Speeds up FindValue for these ids.
    void PrefetchIds(std::span<const uint64_t> ids) const;

   private:
    friend class ConcurrentIdMap;

    struct Slot {
      uint64_t GetId() const { return uint64_t{id_high} << 32 | id_low; }

      std::atomic<uint32_t> value;
      uint32_t id_low;
      uint32_t id_high;
    };

    // The first slot of `id` is this number divided by 8.
    uint64_t GetPresenceBit(uint64_t id) const { return MixBits(id) >> hash_shift_; }
    bool MayContain(uint64_t id) const {
      const uint64_t bit = GetPresenceBit(id);
      return (presence_bytes_[bit / 8].load(std::memory_order_relaxed) >> bit % 8 & 1) != 0;
    }
    uint32_t ProbeValue(uint64_t id) const;
    // Returns the previous value.
    uint32_t ExchangeValue(uint64_t id, uint32_t value);

    ZeroedMemory memory_;
    std::span<Slot> slots_;
    // Rejects nine in ten absent ids, and stays in the CPU cache far longer than `slots_`.
    std::atomic<uint8_t>* presence_bytes_;
    int hash_shift_;
  };

  void SetValue(uint64_t id, uint32_t value);

  // Has every change so far, and may receive later ones.
  std::shared_ptr<const Table> ShareTable() const { return table_; }
  const Table& table() const { return *table_; }

  size_t GetMemoryBytes() const { return table_->memory_.get_deleter().byte_count; }

 private:
  std::shared_ptr<Table> table_ = std::make_shared<Table>(/*slot_count=*/16);
  size_t size_ = 0;
};

}  // namespace flashvec
