// Decides which rows go to which lists, by the demand of training queries: the query log, queries
// synthesized from it, and a sample of the rows that stands in for what it lacks. Each step works
// on one partition, which owns its rows, its lists and the training queries near it.
//
//   1. AssignQueryOwners    Sends each training query to a partition.
//   2. SampleRows           Publishes a sample of the partition's rows.
//   3. SearchSamples        Bounds the reach of each query, and tells the partitions within it.
//   4. ClusterPartition     Measures each row's demand, and clusters the rows into lists. Hot rows
//                           get lists with room for copies; cold ones fill lists of their own.
//      QueryMeasurer        Tells each query the scores of its results and of the lists there.
//   5. RouteQueries         Finds how far each query reads.
//      UpdatePrices         Sets a price for each list at which its demand just exceeds its room.
//      TrainRouting         Turns each list toward the queries that gained from it.
//   6. RunTrial             Estimates the demand at those prices. Repeats with step 5,
//                           sometimes after measuring the queries again.
//   7. ProposeListEntries   Offers each row to the lists that its queries read.
//   8. FillLists            Accepts the best offers, and makes the routing data.
//
// A step starts when the previous one has finished for all partitions. Each reads a bounded number
// of other partitions' messages. All functions are single-threaded and bit-identical on every CPU
// model. They must get the partition's canonical vectors in the same, random order, such as that of
// a hash of their ids. A partition without vectors has no lists. journal/joint-training.md has the
// measurements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/copy_chooser.h"
#include "index/clustering/partition_tree.h"
#include "index/metric.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

// The contents of a partition's lists and the data that routes queries to them.
struct PartitionLayout {
  // For each list, the indices of the accepted proposals in ascending order: all primaries, and at
  // most `list_capacity` in total.
  std::vector<std::vector<uint32_t>> list_members;
  // For each group, the bytes of its GroupBlock.
  std::vector<std::string> group_blocks;
  // This partition's input to Router::Build.
  std::string router_section;
  // See GroupBlocks.
  std::vector<float> list_prices;
};

struct ClusteredPartition {
  pb::ListModel model;
  pb::ListState state;
};

// `queries` are from SearchSamples. `query_weight_per_row` is the total weight of the index's
// training queries divided by its row count.
ClusteredPartition ClusterPartition(const ClusteringOptions& options, const PartitionTree& tree,
                                    uint32_t partition, MatrixView vectors,
                                    const ReceivedQueries& queries, double query_weight_per_row);

// Returns what measures the queries for the first RouteQueries. `sample` is from MakeSampleScanner.
QueryMeasurer MakeInitialMeasurer(const ClusteredPartition& clustered, SampleScanner sample);

// `proposals` are all those for the lists of `model`, in a reproducible order, with `row`
// renumbered to index `vectors`.
PartitionLayout FillLists(const ClusteringOptions& options, const pb::ListModel& model,
                          const pb::RoutingShifts& shifts, std::span<const EntryProposal> proposals,
                          MatrixView vectors);

}  // namespace flashvec
