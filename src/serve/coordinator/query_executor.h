#pragma once

#include <absl/container/inlined_vector.h>

#include "dispatch/async/deadline_semaphore.h"
#include "dispatch/time_slice.h"
#include "index/query/request_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Drives one query's plan over the cluster. Each task runs on this thread if the node has its
// blocks, and otherwise on a replica of its shard. Not thread-safe.
class QueryExecutor {
 public:
  QueryExecutor(ShardSearcher& searcher, Query& query, RequestPlan& plan, AdmissionTicket& ticket)
      : searcher_(searcher), query_(query), plan_(plan), ticket_(ticket) {}

  // Whether the current step's task for `shard` would run on this thread.
  bool IsShardLocal(uint32_t shard);

  // Fills the outputs of the current step's tasks, and advances the plan.
  Task<absl::Status> RunStep();

  // Sets the query's response from the finished plan.
  Task<absl::Status> WriteResponse();

 private:
  // Tasks of one shard that run together, and so read a shared list once.
  using TaskBundle = absl::InlinedVector<ShardTask*, 2>;
  using TaskBundles = absl::InlinedVector<TaskBundle, 8>;

  bool IsScanning() const { return plan_.step() == QueryPlan::Step::kScanLists; }
  TimeSlice CreateTimeSlice() const {
    return {context_.admission, query_.priority, query_.CreateScope(0).deadline};
  }
  Task<absl::Status> AwaitTasks(std::vector<Task<absl::Status>> tasks) const {
    return ComputationOffloader::AwaitTasks(std::move(tasks), computation_time_);
  }
  bool IsTaskLocal(const ShardTask& task);
  Task<absl::Status> SearchWrittenRows();
  Task<absl::Status> RunShardTasks();
  // Raises `computation_time_` to that of the current step. A huge query becomes a batch query.
  void UpdateComputationTime();
  void AddToBundle(ShardTask& task, size_t max_result_count, TaskBundles& bundles) const;
  Task<absl::Status> RunRemotely(const TaskBundle& bundle);
  // First acquires a unit of `pending_results` for each result that `bundle` may return.
  Task<absl::Status> RunRemotelyWithPermit(const TaskBundle& bundle,
                                           DeadlineSemaphore& pending_results);
  Task<absl::Status> ScoreLocally(ShardTask& task);
  // Returns a division for each of `bundles`, and starts the ticket with the remaining bytes.
  absl::StatusOr<std::vector<ScanDivision>> AdmitLocalScans(const TaskBundles& bundles);
  Task<absl::Status> RunLocalScans(const TaskBundles& bundles, std::vector<ScanDivision> divisions);
  Task<absl::Status> ScanLocally(const TaskBundle& bundle, ScanDivision division);
  Task<absl::Status> ScanWithStallHedge(const TaskBundle& bundle, ScanDivision division);
  Task<> ReleaseTicketAfterDelay();
  void AddInvolvedMember(MemberIndex member);
  void AddReadCost(const ReadCost& cost);

  ShardSearcher& searcher_;
  ThreadContext& context_ = searcher_.context();
  Query& query_;
  RequestPlan& plan_;
  AdmissionTicket& ticket_;
  // Of the longest step so far, because later ones merge its results again.
  Duration computation_time_{0};
  absl::InlinedVector<MemberIndex, 16> involved_members_ = {kLocalMember};
};

}  // namespace flashvec
