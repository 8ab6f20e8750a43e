// The rows that stand in for the queries of a new topic, each with the lists that it reads. See
// journal/compaction.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "index/types.h"
#include "util/record_arena.h"

namespace flashvec {

// Appends a record for each of the canonical `queries`. `sample` is a uniform one of the live rows.
absl::Status AppendRoutedQueries(const TaskContext& context, const pb::VersionManifest& base,
                                 MatrixView sample, MatrixView queries, std::string& records);

struct RoutedQueries {
  struct Query {
    // Falls from 1 to 0 over the last `ramp_width` before `max_distance`, around the k-th
    // result. A few queries thereby stand for the many near them.
    float GetDemand(double distance) const;

    double max_distance = 0;
    double ramp_width = 0;
    // Into `list_ids`.
    std::span<const uint32_t> list_indices;
  };

  Matrix vectors;
  std::vector<Query> queries;
  std::vector<ListId> list_ids;
  // Holds all `list_indices` in huge pages, since each row reads those of random queries.
  RecordArena arena;
};

absl::StatusOr<RoutedQueries> ReadRoutedQueries(const TaskContext& context,
                                                const pb::VersionManifest& base, BlobSpan blobs);

}  // namespace flashvec
