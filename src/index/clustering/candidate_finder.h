// Finds the lists among which a row chooses those that get its copies.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "index/clustering/score_space.h"

namespace flashvec {

// Ranks lists by their score for a probe, the typical query of a row, plus a penalty for their
// price. The first call of FindCandidates scans all lists; later calls scan only those that came
// near its probes, so that call should get a few hundred random rows of the partition.
class CandidateFinder {
 public:
  // `prices` has a value for each of `lists`. `ramp_width` is the mean width of the queries' read
  // ramps, which converts a ratio of prices to a difference of scores.
  CandidateFinder(ByteVectors lists, std::span<const float> prices, float ramp_width);

  // Calls `visit` with the index of each of `probes` and its `counts[index]` best lists.
  void FindCandidates(const ByteVectors& probes, std::span<const size_t> counts,
                      ByteScanner::Visitor visit);

 private:
  ByteVectors lists_;
  std::optional<ByteScanner> near_lists_;
};

}  // namespace flashvec
