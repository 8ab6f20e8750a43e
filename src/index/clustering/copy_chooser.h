// Steps 6 and 7 of list_clustering.h: each row chooses the lists that get copies of it, as
// row_cover.h describes.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/query_exchange.h"
#include "index/clustering/query_measurement.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

// An offer of one row to one list.
struct EntryProposal {
  uint32_t row = 0;  // Index into the vectors that accompany the proposals.
  ListId list;
  float utility = 0;  // A full list keeps the proposals with the highest utility.
  bool is_primary = false;
};

// The partitions whose lists the rows of `partition` can choose: its own, and then those that its
// `queries` read most.
std::vector<pb::PartitionEdge> FindNeighbors(uint32_t partition, const ReceivedQueries& queries);

struct ChoiceInputs {
  const pb::ListModel& model;
  const ReceivedQueries& queries;  // From RouteQueries.
  std::vector<pb::PartitionEdge> neighbors;
  const ByPartition<pb::ListState>& states;  // Of the neighbors.
};

// The rows that the trials use, in a quarter of the size of the partition's `vectors`.
pb::RowSubset SelectTrialRows(const pb::ListModel& model, MatrixView vectors);

struct Trial {
  ByPartition<pb::CopyDemand> demands;    // For the neighbors.
  std::optional<QueryMeasurer> measurer;  // If RoutesQueries follows.
};

// Chooses lists for about an eighth of the SelectTrialRows `rows`. All but the first
// and the last of the `trial_count` trials also train the routing of the lists, and the last
// that of their groups.
Trial RunTrial(const ClusteringOptions& options, const ChoiceInputs& inputs,
               const pb::RowSubset& rows, uint32_t trial_index, uint32_t trial_count);

// Returns proposals by ascending row, at most one for each row and list. Every row has exactly one
// primary proposal. It names a list of the row's own partition, and no list gets more primaries
// than fit.
std::vector<EntryProposal> ProposeListEntries(Metric metric, const ChoiceInputs& inputs,
                                              MatrixView vectors);

}  // namespace flashvec
