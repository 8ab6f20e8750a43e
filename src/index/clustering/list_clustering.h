// Decides which vectors go to which lists, in steps that each work on one partition:
//
//   1. ClusterPartition    vectors                           -> model: lists and their primaries
//   2. RefineSpillState    vectors, nearby models and states -> state, for each refinement round
//   3. ProposeListEntries  vectors, nearby models and states -> proposals, for the lists' owners
//   4. FillLists           received proposals, their vectors -> list members and routing data
//
// Steps 2 and 3 place copies where they raise the recall of a sample of the vectors, used as
// training queries, and set a price for each list at which its demand just exceeds its capacity.
// journal/spilling.md has the measurements.
//
// A step starts when the previous step or round has finished for all partitions. All functions are
// single-threaded and deterministic. Steps 1 to 3 must get the partition's canonical vectors in the
// same, random order, such as that of a hash of their ids. A partition without vectors has no
// lists.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "flashvec/internal/routing.pb.h"
#include "index/clustering/partition_tree.h"
#include "index/metric.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

struct ClusteringOptions {
  Metric metric = kL2;
  // The number of entries that fit in a list, from 1 to 65,535.
  uint32_t list_capacity = 200;
  // The mean number of entries for each vector, the primary included. With 1, nothing is spilled.
  uint32_t copies = 8;
  uint64_t seed = 0;
};

// The data of a partition, first, and then of the partitions in its model's `neighbors`.
struct PartitionNeighborhood {
  std::vector<const pb::PartitionModel*> models;
  std::vector<const pb::SpillState*> states;  // From the previous round; none in round 0.
};

// An offer of one vector to one list.
struct EntryProposal {
  uint32_t row = 0;  // Index into the vectors that accompany the proposals.
  ListId list;
  float utility = 0;  // A full list keeps the proposals with the highest utility.
  bool is_primary = false;
};

// The contents of a partition's lists and the data that routes queries to them.
struct PartitionLayout {
  // For each list, the indices of the accepted proposals in ascending order: all primaries, and at
  // most `list_capacity` in total.
  std::vector<std::vector<uint32_t>> list_members;
  // For each group, the bytes of its GroupBlock.
  std::vector<std::string> group_blocks;
  // This partition's input to Router::Build.
  std::string router_section;
};

pb::PartitionModel ClusterPartition(const ClusteringOptions& options, const PartitionTree& tree,
                                    uint32_t partition, MatrixView vectors);

// Zero if nothing is spilled.
uint32_t GetRefinementRoundCount(const ClusteringOptions& options);

// Whether `round`, counted from 0, needs only states, which are small: no models and no vectors.
bool IsPriceRound(uint32_t round);

pb::SpillState RefineSpillState(const ClusteringOptions& options, uint32_t round,
                                const PartitionNeighborhood& neighborhood, MatrixView vectors);

// Returns proposals by ascending row, on average up to 1.1 * `options.copies` for each vector and
// at most one for each vector and list. Every vector has exactly one primary proposal. It names a
// list of the vector's own partition, and no list gets more primaries than fit.
std::vector<EntryProposal> ProposeListEntries(const ClusteringOptions& options,
                                              const PartitionNeighborhood& neighborhood,
                                              MatrixView vectors);

// `proposals` are all those for the lists of `model`, in a reproducible order, with `row`
// renumbered to index `vectors`.
PartitionLayout FillLists(const ClusteringOptions& options, const pb::PartitionModel& model,
                          std::span<const EntryProposal> proposals, MatrixView vectors);

}  // namespace flashvec
