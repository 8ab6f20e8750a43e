#include "serve/coordinator/query_executor.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/attribute_tuple.h"
#include "rpc/retryable.h"
#include "serve/coordinator/answer_attributes.h"
#include "serve/coordinator/updated_rows.h"
#include "serve/coordinator/written_rows.h"
#include "serve/delta/version_delta.h"

namespace flashvec {
namespace {

// Sending a list costs its replica more than scanning it, so a cache replica runs a task only if it
// has to fetch a small part of the blocks.
constexpr double kMaxMissingShare = 0.1;

// Queries that wait for the scores of a failed shard must not keep all others from starting.
constexpr Duration kMaxScoringReservation = std::chrono::milliseconds(50);

// A node refuses further replies while a caller has three messages of the largest size to read.
constexpr size_t kMaxPendingMessageCount = 2;

// The results of one bundle fit in a message with their statistics and group keys. If their other
// attributes do not, the query looks those up instead.
size_t GetMaxBundleResultCount(const Query& query) {
  // An id, a distance, an error, a reduction, a list index and a measured share.
  size_t result_bytes = 28;
  if (query.request.max_per_group() > 0) {
    const pb::AttributeColumn& column = query.pinned.data().codec().ToProto().attributes(
        static_cast<int>(query.attribute_columns.front()));
    const bool is_string = GetColumnType(column) == KeyType::kString;
    result_bytes += 2 + (is_string ? kMaxAttributeStringBytes : sizeof(int64_t));
  }
  // The rest is for the statistics of the lists.
  return ConnectionLimits().max_message_bytes / 8 * 7 / result_bytes;
}

// `message` is a pb::ShardRequest or a pb::FurtherTask.
void WriteTaskInput(const ShardTask& task, bool is_scan, auto& message) {
  message.mutable_query()->Assign(task.vector.begin(), task.vector.end());
  *message.mutable_block_ids() =
      is_scan && !task.threshold ? PackBlockIds(task.lists) : PackBlockIds(task.groups);
  message.set_limit(task.limit);
  message.set_estimates_errors(task.estimates_errors);
  if (task.threshold) {
    message.set_max_score(task.threshold->max_score);
    message.set_max_list_count(task.threshold->max_list_count);
  }
}

absl::Status ReadTaskOutput(const pb::ShardResponse& response, bool is_scan, ShardTask& task) {
  if (response.distances_size() != response.ids_size() ||
      (is_scan && response.distance_reductions_size() !=
                      (task.request_vectors.empty() ? 0 : response.ids_size())) ||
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
    task.distance_reductions.assign(response.distance_reductions().begin(),
                                    response.distance_reductions().end());
    task.result.is_truncated = response.is_truncated();
    task.result.errors.assign(response.errors().begin(), response.errors().end());
    task.statistics.first_list_indices.assign(response.first_list_indices().begin(),
                                              response.first_list_indices().end());
    task.statistics.measured_shares.assign(response.measured_shares().begin(),
                                           response.measured_shares().end());
    task.statistics.rejected_counts.assign(response.rejected_counts().begin(),
                                           response.rejected_counts().end());
    task.statistics.lost_result_count = response.lost_result_count();
    if (!task.attribute_columns.empty() &&
        (!task.tuples.ParseTuples(response.attribute_tuples(), task.attribute_columns.size()) ||
         task.tuples.size() != task.result.ids.size())) {
      return absl::InternalError(
          absl::StrFormat("the response of shard %d has malformed attribute_tuples", task.shard));
    }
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
  const absl::Status status = co_await (
      plan_.step() == QueryPlan::Step::kSearchWrittenRows ? SearchWrittenRows() : RunShardTasks());
  query_.has_oversized_scan = absl::IsResourceExhausted(status) && IsMarkedNotRetryable(status);
  CO_RETURN_IF_ERROR(status);
  // Another shard may have chosen its lists meanwhile.
  UpdateComputationTime();
  const auto advance_plan = [this] {
    for (const ShardTask* task : plan_.tasks()) {
      if (IsScanning()) RecordHiddenIds(*task, query_);
    }
    plan_.Advance();
  };
  co_return co_await searcher_.offloader().RunComputation(advance_plan, query_.priority,
                                                          query_.deadline, computation_time_);
}

void QueryExecutor::UpdateComputationTime() {
  Duration time{0};
  for (const ShardTask* task : plan_.tasks()) time += EstimateTaskTime(*task);
  for (const QueryPlan* plan : plan_.active_plans()) {
    time += EstimateWrittenRowTime(plan->written_task().results.rows.size(), /*vector_count=*/0);
  }
  computation_time_ = std::max(computation_time_, time);
  // Near its deadline, a huge query would otherwise precede all others with its remaining work.
  if (computation_time_ > kMaxSharedQueueTime && query_.priority == Priority::kInteractive) {
    query_.priority = Priority::kBatch;
    ticket_.LowerPriority();
  }
}

Task<absl::Status> QueryExecutor::SearchWrittenRows() {
  ticket_.ReleaseBytes();
  CO_RETURN_IF_ERROR(co_await LoadUpdatedRows(searcher_, query_));
  std::vector<MemberIndex> members;
  std::vector<Task<absl::Status>> searches;
  absl::Status status;
  for (TimeSlice slice = CreateTimeSlice(); QueryPlan* plan : plan_.active_plans()) {
    status = co_await slice.YieldIfExpired();
    if (!status.ok()) break;
    searches.push_back(FindWrittenRows(searcher_, query_, plan->written_task(), members));
  }
  status.Update(co_await AwaitTasks(std::move(searches)));
  CO_RETURN_IF_ERROR(status);
  for (const MemberIndex member : members) AddInvolvedMember(member);
  query_.timer.EndPhase(v1::SEARCH_PHASE_WRITTEN_ROWS);
  co_return absl::OkStatus();
}

Task<absl::Status> QueryExecutor::RunShardTasks() {
  TaskBundles local_bundles;
  TaskBundles remote_bundles;
  TimeSlice slice = CreateTimeSlice();
  // The shards of one vector are no more work than a plain query.
  const bool has_slices = query_.request.vector_count() > 1;
  for (ShardTask* task : plan_.tasks()) {
    if (has_slices) CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    if (task->threshold && IsTaskLocal(*task)) CO_RETURN_IF_ERROR(co_await ScoreLocally(*task));
    const bool is_local = !task->threshold && IsTaskLocal(*task);
    AddToBundle(*task, is_local ? SIZE_MAX : GetMaxBundleResultCount(query_),
                is_local ? local_bundles : remote_bundles);
  }
  UpdateComputationTime();
  std::vector<ScanDivision> divisions;
  if (IsScanning()) {
    CO_ASSIGN_OR_RETURN(divisions, AdmitLocalScans(local_bundles));
  }

  // The requests leave before the local work starts, and a refusal among them cancels that work.
  DeadlineSemaphore pending_results(context_.loop,
                                    kMaxPendingMessageCount * GetMaxBundleResultCount(query_));
  std::vector<Task<absl::Status>> runs;
  for (const TaskBundle& bundle : remote_bundles) {
    runs.push_back(has_slices ? RunRemotelyWithPermit(bundle, pending_results)
                              : RunRemotely(bundle));
  }
  if (IsScanning()) {
    runs.push_back(RunLocalScans(local_bundles, std::move(divisions)));
  } else {
    for (const TaskBundle& bundle : local_bundles) {
      for (ShardTask* task : bundle) {
        if (has_slices) CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
        runs.push_back(ScoreLocally(*task));
      }
    }
    query_.timer.EndPhase(v1::SEARCH_PHASE_ROUTING);
  }
  const Task<> release =
      IsScanning() || remote_bundles.empty() ? Task<>() : ReleaseTicketAfterDelay();
  const absl::Status status = co_await AwaitTasks(std::move(runs));
  query_.timer.EndPhase(IsScanning() ? v1::SEARCH_PHASE_REMOTE_SCAN
                                     : v1::SEARCH_PHASE_REMOTE_ROUTING);
  for (const ShardTask* task : plan_.tasks()) {
    if (!IsScanning()) break;
    query_.pinned.data().RecordShardLoad(task->shard, task->lists.size());
  }
  co_return status;
}

void QueryExecutor::AddToBundle(ShardTask& task, size_t max_result_count,
                                TaskBundles& bundles) const {
  const auto accepts_task = [&](const TaskBundle& bundle) {
    size_t result_count = task.limit;
    for (const ShardTask* other : bundle) result_count += other->limit;
    return bundle.front()->shard == task.shard && result_count <= max_result_count;
  };
  // The tasks of one vector share no list.
  TaskBundle* bundle = query_.request.vector_count() > 1
                           ? std::ranges::find_if(bundles, accepts_task)
                           : bundles.end();
  (bundle != bundles.end() ? *bundle : bundles.emplace_back()).push_back(&task);
}

Task<absl::Status> QueryExecutor::ScoreLocally(ShardTask& task) {
  return searcher_.ScoreGroups(query_.CreateScope(task.shard), task.vector, task);
}

Task<> QueryExecutor::ReleaseTicketAfterDelay() {
  co_await context_.loop.SleepFor(kMaxScoringReservation);
  ticket_.ReleaseBytes();
}

Task<absl::Status> QueryExecutor::RunRemotelyWithPermit(const TaskBundle& bundle,
                                                        DeadlineSemaphore& pending_results) {
  size_t result_count = 0;
  for (const ShardTask* task : bundle) result_count += task->limit;
  DeadlineSemaphore::Permit permit(pending_results,
                                   std::min(result_count, GetMaxBundleResultCount(query_)));
  if (!co_await permit.AcquireUntil(query_.deadline)) {
    co_return absl::DeadlineExceededError("the deadline passed behind the query's other responses");
  }
  co_return co_await RunRemotely(bundle);
}

Task<absl::Status> QueryExecutor::RunRemotely(const TaskBundle& bundle) {
  const ShardTask& task = *bundle.front();
  const ShardScope scope = query_.CreateScope(task.shard);
  const bool is_scan = IsScanning();
  pb::NodeMethod method = pb::NODE_METHOD_SCORE_GROUPS;
  if (is_scan) method = task.threshold ? pb::NODE_METHOD_SCAN_GROUPS : pb::NODE_METHOD_SCAN_LISTS;
  pb::ShardRequest request = query_.CreateShardRequest(task.vector);
  WriteTaskInput(task, is_scan, request);
  for (const ShardTask* further_task : std::span(bundle).subspan(1)) {
    WriteTaskInput(*further_task, is_scan, *request.add_further_tasks());
  }
  pb::ShardResponse response;
  const CallResult result =
      co_await context_.peers.CallShard(scope, method, std::move(request), response);
  CO_RETURN_IF_ERROR(result.status);
  AddInvolvedMember(result.node);
  AddReadCost({response.drive_reads(), response.drive_bytes_read()});
  if (std::cmp_not_equal(response.further_responses_size() + 1, bundle.size())) {
    co_return absl::InternalError(
        absl::StrFormat("the response of shard %d has %d further_responses for %d tasks",
                        task.shard, response.further_responses_size(), bundle.size()));
  }
  TimeSlice slice = CreateTimeSlice();
  for (int i = 0; i < response.further_responses_size(); ++i) {
    CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    CO_RETURN_IF_ERROR(ReadTaskOutput(response.further_responses(i), is_scan, *bundle[i + 1]));
  }
  co_return ReadTaskOutput(response, is_scan, *bundle.front());
}

absl::StatusOr<std::vector<ScanDivision>> QueryExecutor::AdmitLocalScans(
    const TaskBundles& bundles) {
  std::vector<ScanDivision> divisions;
  const Duration wait = ticket_.EstimateWait();
  size_t byte_count = 0;
  for (const TaskBundle& bundle : bundles) {
    divisions.push_back(DivideScan(context_, query_.CreateScope(bundle.front()->shard), bundle,
                                   wait + context_.admission.EstimateServiceTime(byte_count)));
    byte_count +=
        divisions.back().CountLocalLists(bundle) * query_.pinned.data().codec().list_bytes();
  }
  RETURN_IF_ERROR(ticket_.CheckDeadline(byte_count));
  ticket_.StartReading(byte_count);
  return divisions;
}

Task<absl::Status> QueryExecutor::RunLocalScans(const TaskBundles& bundles,
                                                std::vector<ScanDivision> divisions) {
  query_.timer.StartLocalScans();
  std::vector<Task<absl::Status>> scans;
  scans.reserve(bundles.size());
  for (size_t i = 0; i < bundles.size(); ++i) {
    scans.push_back(ScanWithStallHedge(bundles[i], std::move(divisions[i])));
  }
  const absl::Status status = co_await AwaitTasks(std::move(scans));
  query_.timer.EndLocalScans();
  // The ticket still has the bytes of any lists that another replica sent or scanned.
  ticket_.ReleaseBytes();
  co_return status;
}

Task<absl::Status> QueryExecutor::ScanLocally(const TaskBundle& bundle, ScanDivision division) {
  CO_ASSIGN_OR_RETURN(const ReadCost cost,
                      co_await searcher_.ScanLists(query_.CreateScope(bundle.front()->shard),
                                                   bundle, ticket_, std::move(division)));
  AddReadCost(cost);
  query_.timer.AddScanTime(cost.scan_time);
  co_return absl::OkStatus();
}

// Also asks another replica while the drives are stalled.
Task<absl::Status> QueryExecutor::ScanWithStallHedge(const TaskBundle& bundle,
                                                     ScanDivision division) {
  Signal finished(context_.loop);
  std::optional<absl::Status> local_status;
  std::optional<absl::Status> remote_status;
  const Task<> local_scan =
      StoreResult(ScanLocally(bundle, std::move(division)), local_status, finished);
  while (!local_status && !searcher_.lists().AreDrivesStalled()) {
    co_await finished.WaitUntil(context_.loop.GetTime() + StallDetector::kCheckInterval);
  }
  if (local_status) co_return *local_status;

  const Task<> remote_scan = StoreResult(RunRemotely(bundle), remote_status, finished);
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

Task<absl::Status> QueryExecutor::WriteResponse() {
  const std::span<const uint64_t> ids = plan_.GetIds();
  const std::span<const float> distances = plan_.GetDistances();
  v1::SearchResponse& response = query_.response;
  query_.pinned.DescribeAnswer(response);
  response.mutable_ids()->Assign(ids.begin(), ids.end());
  response.mutable_distances()->Assign(distances.begin(), distances.end());
  response.set_is_below_target(plan_.IsBelowTarget());
  response.mutable_cost()->set_lists_scanned(plan_.CountScannedLists());
  query_.full_groups.MergeInto(response);
  if (query_.looks_up_attributes) {
    CO_RETURN_IF_ERROR(co_await LookUpAnswerAttributes(searcher_, query_));
  } else if (!query_.returned_columns.empty()) {
    CO_RETURN_IF_ERROR(co_await CopyAnswerAttributes(searcher_, plan_, query_));
  }
  response.mutable_cost()->set_node_count(involved_members_.size());
  query_.timer.EndPhase(v1::SEARCH_PHASE_MERGE);
  query_.timer.WritePhaseTimes(*response.mutable_cost());
  co_return absl::OkStatus();
}

}  // namespace flashvec
