#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace flashvec {

// Returns the last `ids` of an answer, whose exact distances bound the audit's search. One miss
// among them puts the bound beyond the k-th neighbor. With no miss, the bound can be a few ranks
// short, and the scorer then judges the answer at that slightly smaller k.
inline std::span<const uint64_t> GetBoundingIds(std::span<const uint64_t> ids) {
  constexpr size_t kBoundingIdCount = 64;
  return ids.last(std::min(ids.size(), kBoundingIdCount));
}

}  // namespace flashvec
