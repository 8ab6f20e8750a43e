// A hash map from ids to positive 32-bit values, which one thread changes while others read it
// without locks. Entries are never removed.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "util/hash.h"
#include "util/zeroed_memory.h"

namespace flashvec {

class ConcurrentIdMap {
 public:
  struct Match {
    // Among the ids that were looked up.
    uint32_t index;
    uint32_t value;
  };

  // The readers' side. Thread-safe.
  class Table {
   public:
    // `slot_count` is a power of 2, at least 16.
    explicit Table(size_t slot_count);

    // Returns 0 for an absent id.
    uint32_t FindValue(uint64_t id) const {
      const uint64_t bit = GetPresenceBit(id);
      return IsBitSet(bit) ? ProbeValue(id, bit / 8) : 0;
    }
    // Replaces `matches` with one for each of `ids` that is present, in any order. The cache misses
    // overlap.
    void FindValues(std::span<const uint64_t> ids, std::vector<Match>& matches) const;

   private:
    friend class ConcurrentIdMap;

    struct Slot {
      uint64_t GetId() const {
        return uint64_t{id_high.load(std::memory_order_relaxed)} << 32 |
               id_low.load(std::memory_order_relaxed);
      }

      std::atomic<uint32_t> value;
      std::atomic<uint32_t> id_low;
      std::atomic<uint32_t> id_high;
    };

    // The first slot of `id` is this number divided by 8.
    uint64_t GetPresenceBit(uint64_t id) const { return MixBits(id) >> hash_shift_; }
    bool IsBitSet(uint64_t bit) const {
      return (presence_bytes_[bit / 8].load(std::memory_order_relaxed) >> bit % 8 & 1) != 0;
    }
    uint32_t ProbeValue(uint64_t id, size_t index) const {
      for (;; index = (index + 1) & (slots_.size() - 1)) {
        const uint32_t value = slots_[index].value.load(std::memory_order_acquire);
        if (value == 0 || slots_[index].GetId() == id) return value;
      }
    }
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
