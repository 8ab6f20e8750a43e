// Sends the training queries, both logged ones and stand-in rows, to the partitions that own them,
// and from there to those of their results.
#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>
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

// Reads the QuerySubset messages of one kind that were sent to the partitions of a task.
class QueryReceiver {
 public:
  // `context` must outlive the receiver.
  QueryReceiver(TaskContext& context, pb::BlobKind kind) : context_(context), kind_(kind) {}

  // Returns `received` with the queries of `partition`.
  absl::StatusOr<ReceivedQueries> Receive(uint32_t partition, ReceivedQueries received = {});

  // Sends the measurements of all queries of `partition` to their owners. `writer` is for
  // BLOB_QUERY_MEASUREMENTS.
  absl::Status Measure(uint32_t partition, const QueryMeasurer& measurer, ShuffleWriter& writer);

 private:
  // Each subset has its queries.
  absl::Status ForEachSubset(uint32_t partition,
                             absl::FunctionRef<absl::Status(pb::QuerySubset)> visit);

  TaskContext& context_;
  pb::BlobKind kind_;
  ByPartition<pb::TrainingQueries> owned_queries_;  // A cache.
};

}  // namespace flashvec
