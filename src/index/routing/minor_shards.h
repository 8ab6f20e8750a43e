// The candidate groups of a query have a long tail: many shards hold one or two low-ranked groups,
// whose lists are rarely read. Asking those shards costs a round trip each, which is more than the
// few extra lists that make up for them. See journal/query-protocol.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/routing/router.h"

namespace flashvec {

// Removes the groups of the least important shards from `groups`, which are best first. The shards
// removed hold together at most `max_skipped_share` < 1 of the groups' rank-weighted total. Probe
// models are calibrated with this rule, so it is part of the index format.
void RemoveMinorShards(std::span<const uint32_t> partition_shards, double max_skipped_share,
                       std::vector<ScoredGroup>& groups);

// Proportional to the expected number of results from the element at `rank` among the `count` best
// groups or lists: the first is worth nine times the last. At most 65,536.
inline uint64_t GetRankWeight(size_t rank, size_t count) {
  return (uint64_t{count} << 16) / (8 * rank + count);
}

}  // namespace flashvec
