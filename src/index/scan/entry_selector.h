// Selects the nearest distinct ids among all entries that a query scanned on one shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/scan/copy_averager.h"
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

  // Overwrites `result` with the `limit` nearest ids of the lists added since Reset, in order.
  void Select(size_t limit, ShardResult& result);

 private:
  // A range of `distances_` and `packed_ids_`.
  struct ListRange {
    uint64_t packed_list_id;
    uint32_t begin;
    uint32_t end;
  };

  // Adds the entries with a distance in [min_distance, max_distance] to `averager`.
  void AddEntries(float min_distance, float max_distance, CopyAverager& averager) const;
  void PrefetchEntries(size_t begin, size_t end) const;

  size_t id_bits_ = 0;
  size_t entry_count_ = 0;
  // The elements in use of `distances_` and `packed_ids_`, with every list's padding.
  size_t padded_count_ = 0;
  std::vector<ListRange> lists_;
  std::vector<float> distances_;
  std::vector<char> packed_ids_;
  // Every kSampleStride-th element of `distances_`, in any order.
  std::vector<float> sample_;
};

}  // namespace flashvec
