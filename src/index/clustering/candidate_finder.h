// Finds the lists among which a row chooses those that get its copies.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "index/clustering/score_space.h"

namespace flashvec {

// Ranks lists by their score for a probe, the typical query of a row, plus a penalty for their
// price. The first call of FindCandidates scans all lists; later calls scan only those that came
// near its probes, so that call should get a few hundred random rows of the partition.
class CandidateFinder {
 public:
  // `ramp_width` is the mean width of the queries' read ramps,
  // which converts a ratio of prices to a difference of scores.
  CandidateFinder(const ByteVectors& lists, float ramp_width)
      : lists_(lists), constants_(lists.constants), ramp_width_(ramp_width) {}

  // `prices` has a value for each list. Must precede FindCandidates.
  void SetPrices(std::span<const float> prices);

  // Calls `visit` with the index of each of `probes` and its `counts[index]` best lists.
  void FindCandidates(const ByteVectors& probes, std::span<const size_t> counts,
                      ByteScanner::Visitor visit);

 private:
  // Their constants include the penalties.
  ByteVectors lists_;
  const std::vector<float> constants_;
  const float ramp_width_;
  // Empty before the first call of FindCandidates.
  std::vector<uint32_t> near_indices_;
  std::optional<ByteScanner> near_lists_;
};

}  // namespace flashvec
