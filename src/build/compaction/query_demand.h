// Chooses the copies of upserted rows as a build does: in the lists that are read by the queries
// that need them. See journal/compaction.md.
#pragma once

#include <vector>

#include "build/compaction/routed_queries.h"
#include "index/clustering/copy_chooser.h"

namespace flashvec {

// For each row, with EntryProposal::row 0. A utility of at least 1 justifies evicting an existing
// copy, and a negative one only fills free room.
using RowProposals = std::vector<std::vector<EntryProposal>>;

// Spends about `copies_per_row` on average where they add the most results. `rows` are canonical,
// and in random order.
RowProposals ChooseCopiesByPrice(Metric metric, const RoutedQueries& routed, MatrixView rows,
                                 double copies_per_row);

// Gives each row the fewest copies with which its queries miss at most `miss_rate` of its demand,
// as far as `max_copies_per_list` allows.
RowProposals ChooseCopiesByCoverage(Metric metric, const RoutedQueries& routed, MatrixView rows,
                                    float miss_rate, size_t max_copies_per_list);

}  // namespace flashvec
