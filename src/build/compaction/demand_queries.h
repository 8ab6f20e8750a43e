// The training queries by which a compaction chooses the copies of upserted rows: those of the
// build's log, and rows that stand in for more. See journal/compaction-copies.md.
#pragma once

#include <cstddef>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "index/clustering/query_exchange.h"

namespace flashvec {

// The number of queries to route for a compaction of `base`. It is 0 if even the most would leave
// too few for each row.
size_t CountDemandQueries(const pb::VersionManifest& base);

// Writes the BLOB_TRAINING_QUERIES of those that are the task's keys. Writes nothing if the log and
// the sampled rows are too few.
absl::Status RunRouteQueriesTask(TaskContext& context);

// Reads the task's BLOB_TRAINING_QUERIES, whose mean demand for a row is 1.
absl::StatusOr<ReceivedQueries> ReadDemandQueries(const TaskContext& context);

}  // namespace flashvec
