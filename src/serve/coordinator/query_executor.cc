#include "serve/coordinator/query_executor.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>

#include "serve/coordinator/written_rows.h"
#include "serve/delta/version_delta.h"

namespace flashvec {
namespace {

// Sending a list costs its replica more than scanning it, so a cache replica runs a task only if it
// has to fetch a small part of the blocks.
constexpr double kMaxMissingShare = 0.1;

// Queries that wait for the scores of a failed shard must not keep all others from starting.
constexpr Duration kMaxScoringReservation = std::chrono::milliseconds(50);

absl::Status ReadTaskOutput(const pb::ShardResponse& response, bool is_scan, ShardTask& task) {
  if (response.distances_size() != response.ids_size() ||
      (!is_scan && response.primary_counts_size() != response.ids_size()) ||
      (!is_scan && task.filter != nullptr &&
       response.eligible_shares_size() != response.ids_size())) {
    return absl::InternalError(
        absl::StrFormat("the response of shard %d has arrays of different sizes", task.shard));
  }
  if (is_scan) {
    if (task.threshold) task.SetSelectedLists(UnpackBlockIds<ListId>(response.list_ids()));
    task.result.ids.assign(response.ids().begin(), response.ids().end());
    task.result.distances.assign(response.distances().begin(), response.distances().end());
    task.result.is_truncated = response.is_truncated();
    task.result.errors.assign(response.errors().begin(), response.errors().end());
    task.statistics.first_list_indices.assign(response.first_list_indices().begin(),
                                              response.first_list_indices().end());
    task.statistics.measured_shares.assign(response.measured_shares().begin(),
                                           response.measured_shares().end());
    task.statistics.rejected_counts.assign(response.rejected_counts().begin(),
                                           response.rejected_counts().end());
    if (task.HasStatistics() || task.filter == nullptr) return absl::OkStatus();
    return absl::InternalError(
        absl::StrFormat("the response of shard %d has malformed scan statistics", task.shard));
  }
  task.eligible_shares.assign(response.eligible_shares().begin(), response.eligible_shares().end());
  task.candidates.resize(response.ids_size());
  for (int i = 0; i < response.ids_size(); ++i) {
    task.candidates[i] = {.score = response.distances(i),
                          .id = ListId::Unpack(response.ids(i)),
                          .primary_count = response.primary_counts(i)};
  }
  return absl::OkStatus();
}

Task<> StoreResult(Task<absl::Status> task, std::optional<absl::Status>& result, Signal& finished) {
  result = co_await task;
  finished.Notify();
}

}  // namespace

bool QueryExecutor::IsShardLocal(uint32_t shard) {
  const auto task = std::ranges::find(plan_.tasks(), shard, &ShardTask::shard);
  return task == plan_.tasks().end() || IsTaskLocal(**task);
}

bool QueryExecutor::IsTaskLocal(const ShardTask& task) {
  const ShardScope scope = query_.CreateScope(task.shard);
  if (scope.route().local != nullptr || query_.copies_blocks) return true;
  const ListLoader& lists = searcher_.lists();
  const bool needs_lists = IsScanning() && !task.threshold;
  const size_t missing_count = needs_lists
                                   ? lists.FindMissingLists(scope, task.lists).size()
                                   : searcher_.FindGroups(scope, task.groups).missing_ids.size();
  const size_t block_count = needs_lists ? task.lists.size() : task.groups.size();
  const bool is_local = missing_count <= (lists.HasCache() ? kMaxMissingShare * block_count : 0);
  query_.lacks_blocks |= !is_local;
  return is_local;
}

Task<absl::Status> QueryExecutor::RunStep() {
  return plan_.step() == QueryPlan::Step::kSearchWrittenRows ? SearchWrittenRows()
                                                             : RunShardTasks();
}

Task<absl::Status> QueryExecutor::SearchWrittenRows() {
  ticket_.ReleaseBytes();
  std::vector<MemberIndex> members;
  CO_RETURN_IF_ERROR(co_await FindWrittenRows(searcher_, query_, plan_.written_task(), members));
  for (const MemberIndex member : members) AddInvolvedMember(member);
  co_return absl::OkStatus();
}

Task<absl::Status> QueryExecutor::RunShardTasks() {
  absl::InlinedVector<ShardTask*, 8> local_tasks;
  absl::InlinedVector<ShardTask*, 8> remote_tasks;
  size_t byte_count = 0;
  for (ShardTask* task : plan_.tasks()) {
    if (task->threshold && IsTaskLocal(*task)) CO_RETURN_IF_ERROR(co_await ScoreLocally(*task));
    const bool is_local = !task->threshold && IsTaskLocal(*task);
    (is_local ? local_tasks : remote_tasks).push_back(task);
    if (is_local) byte_count += task->lists.size() * query_.pinned.data().codec().list_bytes();
  }
  if (IsScanning()) {
    CO_RETURN_IF_ERROR(ticket_.CheckDeadline(byte_count));
    ticket_.StartReading(byte_count);
  }

  // The requests leave before the local work starts, and a refusal among them cancels that work.
  std::vector<Task<absl::Status>> runs;
  for (ShardTask* task : remote_tasks) runs.push_back(RunRemotely(*task));
  if (IsScanning()) {
    runs.push_back(RunLocalScans(local_tasks));
  } else {
    for (ShardTask* task : local_tasks) runs.push_back(ScoreLocally(*task));
  }
  const Task<> release =
      IsScanning() || remote_tasks.empty() ? Task<>() : ReleaseTicketAfterDelay();
  const absl::Status status = co_await AwaitAll(std::move(runs));
  for (const ShardTask* task : plan_.tasks()) {
    if (!IsScanning()) break;
    query_.pinned.data().RecordShardLoad(task->shard, task->lists.size());
    RecordHiddenIds(*task, query_);
  }
  co_return status;
}

Task<absl::Status> QueryExecutor::ScoreLocally(ShardTask& task) {
  return searcher_.ScoreGroups(query_.CreateScope(task.shard), query_.request.query(), task);
}

Task<> QueryExecutor::ReleaseTicketAfterDelay() {
  co_await context_.loop.SleepFor(kMaxScoringReservation);
  ticket_.ReleaseBytes();
}

Task<absl::Status> QueryExecutor::RunRemotely(ShardTask& task) {
  const ShardScope scope = query_.CreateScope(task.shard);
  const bool is_scan = IsScanning();
  pb::NodeMethod method = pb::NODE_METHOD_SCORE_GROUPS;
  if (is_scan) method = task.threshold ? pb::NODE_METHOD_SCAN_GROUPS : pb::NODE_METHOD_SCAN_LISTS;
  pb::ShardRequest request = query_.CreateShardRequest();
  *request.mutable_block_ids() =
      method == pb::NODE_METHOD_SCAN_LISTS ? PackBlockIds(task.lists) : PackBlockIds(task.groups);
  request.set_limit(task.limit);
  request.set_estimates_errors(task.estimates_errors);
  if (task.threshold) {
    request.set_max_score(task.threshold->max_score);
    request.set_max_list_count(task.threshold->max_list_count);
  }
  pb::ShardResponse response;
  const CallResult result =
      co_await context_.peers.CallShard(scope, method, std::move(request), response);
  CO_RETURN_IF_ERROR(result.status);
  AddInvolvedMember(result.node);
  AddReadCost({response.drive_reads(), response.drive_bytes_read()});
  co_return ReadTaskOutput(response, is_scan, task);
}

Task<absl::Status> QueryExecutor::RunLocalScans(std::span<ShardTask* const> tasks) {
  std::vector<Task<absl::Status>> scans;
  for (ShardTask* task : tasks) scans.push_back(ScanWithStallHedge(*task));
  const absl::Status status = co_await AwaitAll(std::move(scans));
  // The ticket still has the bytes of any lists that another replica sent or scanned.
  ticket_.ReleaseBytes();
  co_return status;
}

Task<absl::Status> QueryExecutor::ScanLocally(ShardTask& task) {
  CO_ASSIGN_OR_RETURN(const ReadCost cost,
                      co_await searcher_.ScanLists(query_.CreateScope(task.shard),
                                                   query_.request.query(), task, ticket_));
  AddReadCost(cost);
  co_return absl::OkStatus();
}

// Also asks another replica while the drives are stalled.
Task<absl::Status> QueryExecutor::ScanWithStallHedge(ShardTask& task) {
  Signal finished(context_.loop);
  std::optional<absl::Status> local_status;
  std::optional<absl::Status> remote_status;
  const Task<> local_scan = StoreResult(ScanLocally(task), local_status, finished);
  while (!local_status && !searcher_.lists().AreDrivesStalled()) {
    co_await finished.WaitUntil(context_.loop.GetTime() + StallDetector::kCheckInterval);
  }
  if (local_status) co_return *local_status;

  const Task<> remote_scan = StoreResult(RunRemotely(task), remote_status, finished);
  while (local_status != absl::OkStatus() && remote_status != absl::OkStatus()) {
    if (local_status && remote_status) co_return *local_status;
    co_await finished.WaitUntil(TimePoint::max());
  }
  co_return absl::OkStatus();
}

void QueryExecutor::AddInvolvedMember(MemberIndex member) {
  if (!absl::c_contains(involved_members_, member)) involved_members_.push_back(member);
}

void QueryExecutor::AddReadCost(const ReadCost& cost) {
  v1::SearchCost& total = *query_.response.mutable_cost();
  total.set_drive_reads(total.drive_reads() + cost.read_count);
  total.set_drive_bytes_read(total.drive_bytes_read() + cost.byte_count);
}

void QueryExecutor::WriteResponse() {
  const MergedResult& answer = plan_.answer();
  v1::SearchResponse& response = query_.response;
  query_.pinned.DescribeAnswer(response);
  response.mutable_ids()->Assign(answer.ids.begin(), answer.ids.end());
  response.mutable_distances()->Assign(answer.distances.begin(), answer.distances.end());
  response.set_is_below_target(plan_.IsBelowTarget());
  response.mutable_cost()->set_lists_scanned(plan_.scanned_list_count());
  response.mutable_cost()->set_node_count(involved_members_.size());
}

}  // namespace flashvec
