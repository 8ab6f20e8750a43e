// Value lists: one more copy of a partition's rows for an attribute, divided by its values. Those
// of each attribute form a group that the router lacks, so only filtered queries read them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/clustering/list_clustering.h"
#include "index/encoding/codec.h"

namespace flashvec {

// Appends the lists and their group blocks to `layout`, and their entries to `proposals`.
// `attribute_codes` are those of AppendAttributeCodes for each of `vectors`. The attribute summary
// of each block has only the code bounds, until AddAttributeSummaries completes it.
void AppendValueLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                      std::span<const uint64_t> attribute_codes,
                      std::vector<EntryProposal>& proposals, PartitionLayout& layout);

// The same for precise lists, which are like value lists with a single band; see precise_lists.h.
// If there are `previous_centroids`, those of the partition's earlier precise lists, the rows are
// divided by them instead of being clustered, which takes a tenth of the time.
void AppendPreciseLists(const Codec& codec, uint32_t partition, MatrixView vectors,
                        std::vector<EntryProposal>& proposals, PartitionLayout& layout,
                        MatrixView previous_centroids = {});

}  // namespace flashvec
