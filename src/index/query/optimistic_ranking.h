// The score of a list predicts its nearest row only for queries like the sample. For another query,
// many lists of irrelevant rows can have nearly the same score and precede the lists that it needs,
// so that further lists add no results although neighbors remain. A second ranking prevents that.
// See journal/bugs/other-kind-hides-unread-lists.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/routing/group_block.h"

namespace flashvec {

// The number of candidates from which InterleaveOptimisticLists should choose `list_count`.
size_t GetOptimisticCandidateLimit(size_t list_count);

// Returns the indices of up to `list_count` of the distinct, ascending `candidates`. It takes them
// in turn by their score, and by that score less a multiple of its deviation among neighboring
// lists. The distances of a list's rows vary about as those of the neighboring centroids do.
// Results are identical on every CPU.
std::vector<uint32_t> InterleaveOptimisticLists(std::span<const ScoredList> candidates,
                                                size_t list_count);

}  // namespace flashvec
