#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "writelog/write_cost.h"

namespace flashvec {

// The cost of the writes after any revision, in memory that is logarithmic in their total cost.
// Not thread-safe.
class CostHistory {
 public:
  // Revisions ascend.
  void AddWrite(uint64_t revision, WriteCost cost) {
    cost += samples_.back().total_cost;
    if (samples_.size() > 1 &&
        cost.GetBytes() < (1 + kResolution) * samples_.rbegin()[1].total_cost.GetBytes()) {
      samples_.pop_back();
    }
    samples_.push_back({revision, cost});
  }

  // Too high by at most kResolution of the cost of all writes.
  WriteCost GetCostAfter(uint64_t revision) const {
    const auto next = std::ranges::upper_bound(samples_, revision, {}, &Sample::revision);
    return samples_.back().total_cost - std::prev(next)->total_cost;
  }

 private:
  static constexpr double kResolution = 0.01;

  struct Sample {
    uint64_t revision = 0;
    WriteCost total_cost;
  };

  std::vector<Sample> samples_ = {Sample()};
};

}  // namespace flashvec
