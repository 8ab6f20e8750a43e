// Detects the misses of the codes that EstimateCodeMissRate overlooks, because it assumes evenly
// spaced distances. See journal/bugs/filtered-near-duplicates.md.
#pragma once

#include <cstddef>

#include "index/query/shard_task.h"

namespace flashvec {

// Whether the first `k` results of `sample` end within a group that is far denser than the later
// results, and whose ranking by the codes misses more than `allowed_miss_rate` of the answer. Equal
// distances count, since distinct rows can have equal codes. False if `sample` has no errors.
bool EndsAmongNearDuplicates(const MergedResult& sample, size_t k, double allowed_miss_rate);

}  // namespace flashvec
