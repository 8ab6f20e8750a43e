// Value lists: one more copy of a partition's rows for an attribute, divided by its values. Those
// of each attribute form a group that the router lacks, so only filtered queries read them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "flashvec/internal/build.pb.h"
#include "index/clustering/list_clustering.h"
#include "index/encoding/codec.h"

namespace flashvec {

// Gives value lists to the selective attribute of `spec`, and then to other attributes of `codec`
// as far as the flash budget allows.
void ChooseValueLists(const pb::BuildSpec& spec, pb::Codec& codec);

// Appends the lists and their group blocks to `layout`, and their entries to `proposals`.
// `attribute_codes` are [row of `vectors`, attribute].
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
