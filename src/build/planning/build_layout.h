// The sizes of a build's samples, partitions and tasks, and the memory that they need.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/status/status.h>

#include "build/task/task_limits.h"
#include "flashvec/internal/build_task.pb.h"

namespace flashvec {

// With a larger router, a sample of queries cannot tell the groups of a partition apart, and shards
// are designed from whole partitions.
inline constexpr uint64_t kMaxDesignRouterBytes = uint64_t{512} << 20;

// The queries of one BLOB_QUERY_BLOCK. A multiple of every BuildLayout.queries_per_task.
inline constexpr uint32_t kQueryBlockSize = 500;

// `spec` is normalized. The result has base vectors as its calibration queries.
pb::BuildLayout ChooseBuildLayout(const pb::BuildSpec& spec, const pb::Snapshot& snapshot);

// The most rows of a SnapshotRange.
uint64_t GetRangeRowCount(size_t dimension);

// The rows that one task reads from the input.
uint64_t GetInputTaskRowCount(uint64_t vector_count);

// The capacity of a measure task's cache of lists and group blocks.
size_t GetListCacheBytes(const pb::BuildSpec& spec);

// The value of Task.extra_thread_count for a task of `kind`.
uint32_t CountExtraThreads(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                           pb::TaskKind kind);

// The same for a task that clusters `row_count` rows, limited to what the largest worker has.
uint32_t CountTrainingExtraThreads(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                                   uint64_t row_count);

// Returns RESOURCE_EXHAUSTED if a message with an entry for each partition could exceed 2 GiB.
absl::Status CheckManifestSize(const pb::BuildSpec& spec, const pb::BuildLayout& layout);

// Returns RESOURCE_EXHAUSTED if the numerous tasks need more than the memory of one thread, or the
// few that grow with the index more than that of the largest worker.
absl::Status CheckTaskMemory(const pb::BuildSpec& spec, const pb::BuildLayout& layout);

// Returns RESOURCE_EXHAUSTED if the estimated output of a task exceeds `max_object_bytes`.
// `vector_bytes` is the size of an id and its vector as the input stores it.
absl::Status CheckTaskOutputSize(const pb::BuildSpec& spec, uint64_t vector_count,
                                 uint64_t vector_bytes, uint64_t max_object_bytes);

}  // namespace flashvec
