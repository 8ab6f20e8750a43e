// The lists of --selective-attribute: one more copy of a partition's rows, ordered by their values.
// They form a last group that the router lacks, so only filtered queries read them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/clustering/list_clustering.h"
#include "index/encoding/codec.h"

namespace flashvec {

// Appends the lists and their group block to `layout`, and their entries to `proposals`, if an
// attribute of `codec` has value lists. `attribute_codes` are [row of `vectors`, attribute].
void AppendValueLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                      std::span<const uint64_t> attribute_codes,
                      std::vector<EntryProposal>& proposals, PartitionLayout& layout);

}  // namespace flashvec
