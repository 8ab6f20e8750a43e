#pragma once

#include <absl/container/inlined_vector.h>

#include "index/query/query_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Drives one query's plan over the cluster. Each task runs on this thread if the node has its
// blocks, and otherwise on a replica of its shard. Not thread-safe.
class QueryExecutor {
 public:
  QueryExecutor(ShardSearcher& searcher, Query& query, QueryPlan& plan, AdmissionTicket& ticket)
      : searcher_(searcher), query_(query), plan_(plan), ticket_(ticket) {}

  // Whether the current step's task for `shard` would run on this thread.
  bool IsShardLocal(uint32_t shard);

  // Fills the outputs of the current step's tasks.
  Task<absl::Status> RunStep();

  // Sets the query's response from the finished plan.
  void WriteResponse();

 private:
  bool IsScanning() const { return plan_.step() == QueryPlan::Step::kScanLists; }
  bool IsTaskLocal(const ShardTask& task);
  Task<absl::Status> SearchWrittenRows();
  Task<absl::Status> RunShardTasks();
  Task<absl::Status> RunRemotely(ShardTask& task);
  Task<absl::Status> ScoreLocally(ShardTask& task);
  Task<absl::Status> RunLocalScans(std::span<ShardTask* const> tasks);
  Task<absl::Status> ScanLocally(ShardTask& task);
  Task<absl::Status> ScanWithStallHedge(ShardTask& task);
  Task<> ReleaseTicketAfterDelay();
  void AddInvolvedMember(MemberIndex member);
  void AddReadCost(const ReadCost& cost);

  ShardSearcher& searcher_;
  ThreadContext& context_ = searcher_.context();
  Query& query_;
  QueryPlan& plan_;
  AdmissionTicket& ticket_;
  absl::InlinedVector<MemberIndex, 16> involved_members_ = {kLocalMember};
};

}  // namespace flashvec
