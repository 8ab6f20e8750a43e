#pragma once

#include <map>
#include <span>
#include <tuple>

#include "index/query/query_plan.h"
#include "index/query/task_scanner.h"
#include "serve/shard/computation_offloader.h"
#include "serve/shard/divided_scan.h"
#include "serve/shard/list_loader.h"
#include "serve/shard/scan_time_estimator.h"
#include "serve/shard/written_row_searcher.h"
#include "util/object_pool.h"

namespace flashvec {

// Computes the output of a ShardTask on this thread, for its own queries and for other nodes'.
// Blocks that this node lacks come from the shard's replicas. Not thread-safe.
class ShardSearcher {
 public:
  explicit ShardSearcher(ThreadContext& context) : context_(context) {}

  ThreadContext& context() { return context_; }
  ListLoader& lists() { return lists_; }
  ComputationOffloader& offloader() { return offloader_; }
  WrittenRowSearcher& written_rows() { return written_rows_; }
  // For filtered scans.
  ScanTimeEstimator& GetScanTimeEstimator(const Codec& codec, const ShardTask& task) {
    return scan_time_estimators_[{codec.list_bytes(), codec.list_capacity(),
                                  task.estimates_errors}];
  }

  // Looks in this node's shards and its cache. The blocks of its shards are in the order of `ids`.
  GroupSet FindGroups(const ShardScope& scope, std::span<const GroupId> ids) const;

  // `query` is canonical. Scoring a task with a threshold selects its lists.
  Task<absl::Status> ScoreGroups(ShardScope scope, std::span<const float> query, ShardTask& task);
  // Reads a list once, even if several of `tasks` have it. `division` is empty or the result of
  // DivideScan for them.
  Task<absl::StatusOr<ReadCost>> ScanLists(ShardScope scope, std::span<ShardTask* const> tasks,
                                           AdmissionTicket& ticket, ScanDivision division = {});
  // Answers NODE_METHOD_SCAN_PART, whose inputs are those of `task`.
  Task<absl::StatusOr<pb::ShardResponse>> ScanPart(ShardScope scope, const ShardTask& task,
                                                   Duration max_wait);

 private:
  Task<absl::Status> FetchMissingGroups(ShardScope scope, GroupSet& groups);

  ThreadContext& context_;
  GroupCache* const group_cache_ = context_.options.group_cache;
  ListLoader lists_{context_};
  DividedScanner divided_scanner_{context_, lists_};
  ComputationOffloader offloader_{context_.loop, context_.admission};
  WrittenRowSearcher written_rows_{context_.loop, offloader_};
  ObjectPool<TaskScanner> scanners_{/*max_idle_count=*/32};
  // By the bytes and the entries of a list, which successive versions of an index usually share,
  // and by ShardTask::estimates_errors.
  std::map<std::tuple<size_t, size_t, bool>, ScanTimeEstimator> scan_time_estimators_;
};

}  // namespace flashvec
