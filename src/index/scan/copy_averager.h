#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/scan/id_table.h"

namespace flashvec {

// Averages the distances of each id's copies. Sums are in the order of addition, and the same on
// every CPU. Not thread-safe. Allocates only while its buffers grow.
class CopyAverager {
 public:
  // AddEntries reads up to this many bytes past the last id.
  static constexpr size_t kIdPaddingBytes = 72;

  struct Buffers {
    IdTable id_table;
    // For each id, the sum of its distances and their number.
    std::vector<double> totals;
  };

  void Reset(size_t expected_id_count);

  // Adds the entries whose distance is in [min_distance, max_distance]. The size of `distances` is
  // a multiple of kMaxLaneCount.
  void AddEntries(std::span<const float> distances, const char* packed_ids, size_t id_bits,
                  float min_distance, float max_distance);

  std::span<const uint64_t> ids() const { return buffers_.id_table.ids(); }

  // Returns the mean distance of each of ids(), valid until the next call of any method.
  std::span<const float> ComputeMeans();

 private:
  Buffers buffers_;
  std::vector<float> means_;
};

}  // namespace flashvec
