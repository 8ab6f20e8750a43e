// Divides the keys of a stage, usually partitions, among its tasks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "build/task/blob_set.h"

namespace flashvec {

// Consecutive partitions need mostly the same data of other partitions, which a task reads once, so
// a task of a large build has several.
size_t GetMaxKeyedTaskCount(uint64_t vector_count);

// Returns the positive, relative cost of each key: a constant, plus a part that grows with the
// key's bytes in `blobs`.
std::vector<uint64_t> EstimateKeyCosts(uint32_t key_count, BlobSpan blobs);

// Returns the key count of each of at most `max_task_count` tasks. The first have twice the mean
// cost and the last a sixth of that, so that workers finish a stage together and a late loss costs
// little.
std::vector<uint32_t> DivideKeys(std::span<const uint64_t> key_costs, size_t max_task_count);

}  // namespace flashvec
