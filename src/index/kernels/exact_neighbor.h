// The results of an exact search, in a form from which recall can be computed despite ties.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "util/hash.h"

namespace flashvec {

struct ExactNeighbor {
  // In float32, vectors far from the origin would tie although their distances differ.
  double distance = 0;
  uint64_t id = 0;

  bool operator==(const ExactNeighbor&) const = default;
  // Equal distances are ordered by a hash of the id, so that the first are a uniform sample.
  std::partial_ordering operator<=>(const ExactNeighbor& other) const {
    if (distance != other.distance) return distance <=> other.distance;
    return MixBits(id) <=> MixBits(other.id);
  }
};

// For each query, its exact neighbors in ascending order.
using GroundTruth = std::vector<std::vector<ExactNeighbor>>;

// Ground truth for k results also has up to this many further neighbors that tie with the k-th.
inline constexpr size_t kMaxTieCount = 16'384;

}  // namespace flashvec
