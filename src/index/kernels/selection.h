// SIMD selection of the smallest scores. Ties go to the lower index, so results are unique.
// Scores must not be NaN, and there are fewer than 2^31 of them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flashvec {

// Returns the index of the smallest of the non-empty `scores`.
uint32_t FindMinimum(std::span<const float> scores);

// Writes `first_index` + i for each scores[i] in [min_score, max_score], in ascending order, and
// returns their count. May overwrite scores.size() elements of `indices`.
size_t SelectInRange(std::span<const float> scores, float min_score, float max_score,
                     uint32_t first_index, uint32_t* indices);

// Returns the first i >= `begin` with scores[i] >= scores[i + 1], or scores.size() if there is
// none.
size_t FindNonIncreasingPair(std::span<const float> scores, size_t begin);

// Reusable buffers for selections. A result is valid until the next call. Not thread-safe.
class Selector {
 public:
  // Returns the indices of the scores that are at most `threshold`, in ascending order.
  std::span<const uint32_t> SelectAtMost(std::span<const float> scores, float threshold);

  // Returns the indices of the min(count, scores.size()) smallest scores by ascending score.
  std::span<const uint32_t> SelectSmallest(std::span<const float> scores, size_t count);
  // The scores of the indices that SelectSmallest returned.
  std::span<const float> smallest_scores() const { return smallest_scores_; }

 private:
  float EstimateThreshold(std::span<const float> scores, size_t count);
  // Sorts that range of `indices_` and `smallest_scores_`.
  void SortRange(size_t begin, size_t end);

  std::vector<uint32_t> bucket_keys_;
  std::vector<float> smallest_scores_;
  std::vector<uint32_t> indices_;
  std::vector<uint64_t> keys_;
  std::vector<float> sample_;
};

}  // namespace flashvec
