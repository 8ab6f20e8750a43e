// Finds small groups of removed rows among scattered ones; see
// journal/bugs/small-removed-groups.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns the indices of at most `max_count` rows of `removed` that form the densest groups, as far
// as an equally large sample of `live` has clearly fewer such rows. Uniform removals therefore
// usually yield none. Both are canonical samples in random order, and `live` may be the larger.
std::vector<uint64_t> FindRemovedGroups(Metric metric, MatrixView removed, MatrixView live,
                                        size_t max_count);

}  // namespace flashvec
