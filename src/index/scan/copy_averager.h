#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// Averages the distances of each id's copies. Sums are in the order of addition, and the same on
// every CPU. Not thread-safe. Allocates only while its buffers grow.
//
// A query adds thousands of entries, of which an unpredictable third have a new id. One SIMD
// comparison finds an id's slot in its hash bucket, or else the first empty one, so neither a new
// id nor a collision is a branch.
class CopyAverager {
 public:
  // AddEntries reads up to this many bytes past the last id.
  static constexpr size_t kIdPaddingBytes = 72;
  static constexpr size_t kBucketSize = 8;

  // The slots fill in order, and a count of 0 marks an empty one. A full bucket overflows into the
  // next.
  template <typename Id>
  struct alignas(sizeof(Id) == sizeof(uint32_t) ? 64 : 32) Bucket {
    Id ids[kBucketSize];
    uint32_t counts[kBucketSize];
    double sums[kBucketSize];
  };

  template <typename Id>
  struct Table {
    // Only the first `bucket_count` elements are in use.
    std::vector<Bucket<Id>> buckets;
    size_t bucket_count = 0;
    size_t id_count = 0;
  };

  void Reset(size_t expected_id_count);

  // Adds the entries whose distance is in [min_distance, max_distance]. The size of `distances` is
  // a multiple of kMaxLaneCount. `id_bits` is the same in all calls since Reset.
  void AddEntries(std::span<const float> distances, const char* packed_ids, size_t id_bits,
                  float min_distance, float max_distance);

  size_t id_count() const { return narrow_table_.id_count + wide_table_.id_count; }

  // Returns the mean distance of each distinct id, valid until the next call.
  std::span<const float> ComputeMeans();
  // Those of the last ComputeMeans call, in the same order.
  std::span<const uint64_t> ids() const { return {ids_.data(), mean_count_}; }

 private:
  size_t expected_id_count_ = 0;
  Table<uint32_t> narrow_table_;
  Table<uint64_t> wide_table_;
  std::vector<uint64_t> ids_;
  std::vector<float> means_;
  size_t mean_count_ = 0;
};

}  // namespace flashvec
