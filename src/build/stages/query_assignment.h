// Sends the training queries, both logged ones and stand-in rows, to the partitions that own them,
// and from there to those of their results.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "build/planning/stage_builder.h"
#include "build/stages/snapshot.h"
#include "build/task/shuffle.h"
#include "index/clustering/query_exchange.h"
#include "index/clustering/training_queries.h"
#include "index/encoding/index_space.h"

namespace flashvec {

// For the pin task: records the files of the query log, if the build has one to train on.
absl::Status PinQueryLog(TaskContext& context, const pb::BuildLayout& layout);

// Adds the tasks that assign the logged queries, each a part of the log.
absl::Status AddQueryAssignmentTasks(BuildHistory& history, const pb::Blob& tree,
                                     StageBuilder& stage);
absl::Status RunAssignQueriesTask(TaskContext& context);

// `writer` is for BLOB_OWNED_QUERIES.
absl::Status AssignStandInQueries(const pb::BuildSpec& spec, const InputBatch& batch,
                                  const IndexSpace& space, const PartitionTree& tree,
                                  ShuffleWriter& writer);

// Reads what was sent to `partition`.
absl::StatusOr<OwnedQueries> ReadOwnedQueries(const TaskContext& context, const PartitionTree& tree,
                                              uint32_t partition);

// Collects the QuerySubset messages of `kind` for `partition`. `owned_queries` is a cache.
absl::StatusOr<ReceivedQueries> ReceiveQueries(TaskContext& context, pb::BlobKind kind,
                                               uint32_t partition,
                                               ByPartition<pb::TrainingQueries>& owned_queries);

}  // namespace flashvec
