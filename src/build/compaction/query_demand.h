// Chooses copies for the rows of new topics, in the lists that the queries that need them read. See
// journal/compaction.md.
#pragma once

#include <vector>

#include "build/compaction/routed_queries.h"
#include "index/clustering/copy_chooser.h"

namespace flashvec {

// For each row, with EntryProposal::row 0. The utilities exceed those of all other copies.
using RowProposals = std::vector<std::vector<EntryProposal>>;

// Gives each row the fewest copies with which its queries miss at most `miss_rate` of its demand,
// as far as `max_copies_per_list` allows.
RowProposals ChooseCopiesByCoverage(Metric metric, const RoutedQueries& routed, MatrixView rows,
                                    float miss_rate, size_t max_copies_per_list);

}  // namespace flashvec
