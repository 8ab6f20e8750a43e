// Selects the nearest distinct ids among all entries that a query scanned on one shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/encoding/id_table.h"
#include "index/scan/merge.h"

namespace flashvec {

// Scanning only appends each list's distances and packed ids, about an eighth of its bytes. Select
// then estimates a threshold from a sample, and decodes and averages only the entries below it. A
// running threshold would discard little: with 8 copies and k = 2,000, one entry in six is needed.
//
// Not thread-safe. Allocates only while its buffers grow.
class EntrySelector {
 public:
  void Reset(size_t id_bits);

  // Returns room for the distances of the next list, padded to a multiple of kMaxLaneCount.
  float* ReserveDistances(size_t entry_count);

  // Adds the list whose distances were just written. They are finite and at most kMaxDistance.
  void AddList(uint64_t packed_list_id, size_t entry_count, const char* packed_ids);

  // Overwrites `result` with the `limit` nearest ids. Call it once after each Reset.
  void Select(size_t limit, ShardResult& result);

  size_t entry_count() const { return entry_count_; }

 private:
  // A range of `distances_` and `packed_ids_`.
  struct ListRange {
    uint64_t packed_list_id;
    uint32_t begin;
    uint32_t end;
  };

  struct Copies {
    double distance_sum = 0;
    double count = 0;
  };

  // Accumulates the entries with a distance in (lower_bound, upper_bound].
  void AccumulateEntries(float lower_bound, float upper_bound);
  void WriteNearest(size_t limit, ShardResult& result);

  size_t id_bits_ = 0;
  size_t entry_count_ = 0;
  // The elements in use of `distances_` and `packed_ids_`, with every list's padding.
  size_t padded_count_ = 0;
  std::vector<ListRange> lists_;
  std::vector<float> distances_;
  std::vector<char> packed_ids_;

  std::vector<float> selection_keys_;
  std::vector<uint32_t> positions_;
  IdTable id_table_;
  std::vector<Copies> copies_;  // Parallel to id_table_.ids().
  std::vector<float> mean_distances_;
  std::vector<uint64_t> tied_ids_;
};

}  // namespace flashvec
