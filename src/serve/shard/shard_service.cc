#include "serve/shard/shard_service.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>

#include "dispatch/time_slice.h"
#include "serve/delta/delta_follower.h"
#include "serve/shard/row_lookup.h"
#include "util/hash.h"

namespace flashvec {
namespace {

using ResponseTask = Task<absl::StatusOr<pb::ShardResponse>>;

// Half of the transport's message limit.
constexpr size_t kMaxFetchBytes = size_t{8} << 20;

constexpr Duration kRevisionPollInterval = std::chrono::microseconds(250);
constexpr Duration kMaxRevisionWait = std::chrono::seconds(1);

absl::Status CheckNoBlockIsMissing(const ShardScope& scope, size_t missing_count) {
  if (missing_count == 0) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%d blocks of shard %d are missing or damaged", missing_count, scope.shard));
}

// Returns the snapshot of the thread's present view, or null if that lacks the version. A replica
// is usually only milliseconds behind. The wait leaves the coordinator time for another.
Task<absl::StatusOr<std::shared_ptr<const DeltaSnapshot>>> WaitForRevision(
    ThreadContext& context, const pb::ShardRequest& request) {
  const TimePoint end_time =
      context.loop.GetTime() +
      std::min<Duration>(std::chrono::microseconds(request.timeout_us()) / 2, kMaxRevisionWait);
  while (true) {
    // The view gets its delta just before the first write.
    const IndexView* index = context.peers.view()->FindIndex(request.index()).value_or(nullptr);
    const LoadedVersion* version =
        index != nullptr ? index->FindVersion(request.version()) : nullptr;
    if (version == nullptr) co_return nullptr;
    if (version->delta != nullptr) {
      std::shared_ptr<const DeltaSnapshot> snapshot = version->delta->delta().GetSnapshot();
      if (snapshot->revision >= request.revision()) co_return snapshot;
      version->delta->subscription().RequestRevision(request.revision());
    }
    if (context.loop.GetTime() >= end_time ||
        (version->delta != nullptr && !version->delta->subscription().CheckFreshness().ok())) {
      co_return absl::UnavailableError(
          absl::StrFormat("the node has not yet applied revision %d of index \"%s\"",
                          request.revision(), request.index()));
    }
    co_await context.loop.SleepFor(kRevisionPollInterval);
  }
}

ResponseTask SearchWrittenRows(ShardSearcher& searcher, ShardScope scope,
                               const pb::ShardRequest& request, const CodeFilter* filter) {
  if (scope.pinned.delta == nullptr) {
    co_return absl::InvalidArgumentError("revision is 0; a search of written rows needs one");
  }
  CO_ASSIGN_OR_RETURN(const RowSnapshot rows, scope.pinned.version->delta->delta().FindShardRows(
                                                  scope.shard, request.revision()));
  WrittenRowResults results;
  CO_RETURN_IF_ERROR(
      co_await searcher.written_rows().SearchRows(scope, rows, request, filter, results));
  pb::ShardResponse response;
  for (const auto& [distance, id] : results.rows) {
    response.add_ids(id);
    response.add_distances(distance);
    if (!results.tuples.empty()) response.mutable_attribute_tuples()->append(results.tuples.at(id));
    if (request.request_vectors().empty()) continue;
    response.add_distance_reductions(results.distance_reductions.at(id));
  }
  co_return response;
}

// `input` is `request` or one of its `further_tasks`.
absl::StatusOr<ShardTask> CreateTask(const Codec& codec, const pb::ShardRequest& request,
                                     const auto& input, bool has_lists, const CodeFilter* filter) {
  if (std::cmp_not_equal(input.query_size(), codec.dimension()) || input.limit() == 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "query has dimension %d and limit is %d; expected dimension %d and a positive limit",
        input.query_size(), input.limit(), codec.dimension()));
  }
  if (request.request_vectors_size() % input.query_size() != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "request_vectors has %d components; expected a multiple of the dimension %d",
        request.request_vectors_size(), codec.dimension()));
  }
  for (const uint32_t column_index : request.attribute_columns()) {
    if (std::cmp_less(column_index, codec.ToProto().attributes_size())) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("attribute_columns has the index %d; the version has %d attributes",
                        column_index, codec.ToProto().attributes_size()));
  }
  ShardTask task{.estimates_errors = input.estimates_errors(),
                 .limit = input.limit(),
                 .filter = filter,
                 .vector = input.query(),
                 .attribute_columns = request.attribute_columns(),
                 .request_vectors = request.request_vectors()};
  const ScoreThreshold threshold{input.max_score(), input.max_list_count()};
  if (threshold.max_list_count > 0) task.threshold = threshold;
  if (has_lists) {
    task.lists = UnpackBlockIds<ListId>(input.block_ids());
  } else {
    task.groups = UnpackBlockIds<GroupId>(input.block_ids());
  }
  return task;
}

void WriteCandidates(const ShardTask& task, pb::ShardResponse& response) {
  for (const ScoredList& list : task.candidates) {
    response.add_ids(list.id.Pack());
    response.add_distances(list.score);
    response.add_primary_counts(list.primary_count);
  }
  for (const auto share : task.eligible_shares) response.add_eligible_shares(share);
}

void WriteScanOutput(ShardTask& task, pb::ShardResponse& response) {
  response.mutable_ids()->Assign(task.result.ids.begin(), task.result.ids.end());
  response.mutable_distances()->Assign(task.result.distances.begin(), task.result.distances.end());
  response.set_is_truncated(task.result.is_truncated);
  response.mutable_errors()->Assign(task.result.errors.begin(), task.result.errors.end());
  const auto& [first_list_indices, measured_shares, rejected_counts, lost_result_count] =
      task.statistics;
  response.mutable_first_list_indices()->Assign(first_list_indices.begin(),
                                                first_list_indices.end());
  response.mutable_measured_shares()->Assign(measured_shares.begin(), measured_shares.end());
  response.mutable_rejected_counts()->Assign(rejected_counts.begin(), rejected_counts.end());
  response.set_lost_result_count(lost_result_count);
  if (!task.attribute_columns.empty()) response.set_attribute_tuples(std::move(task.tuples.bytes));
  response.mutable_distance_reductions()->Assign(task.distance_reductions.begin(),
                                                 task.distance_reductions.end());
}

// During an overload, the scans of the index that causes it leave room for those of the others.
Task<absl::Status> AdmitScan(ThreadContext& context, ShardScope scope, size_t byte_count,
                             AdmissionTicket& ticket) {
  const uint64_t index_key = HashBytes(scope.pinned.index->name);
  const bool is_interactive = scope.priority == Priority::kInteractive;
  const TimePoint now = context.loop.GetTime();
  const absl::Status status = co_await ticket.AdmitScan(
      byte_count, is_interactive && context.node_queue->IsScanLimited(index_key, now));
  if (is_interactive) {
    context.node_queue->RecordScan(index_key, byte_count, absl::IsResourceExhausted(status), now);
  }
  if (!status.ok()) context.counters.RecordEvent(Event::kShardRefusal);
  co_return status;
}

ResponseTask RunTask(ShardSearcher& searcher, ShardScope scope, pb::NodeMethod method,
                     const pb::ShardRequest& request) {
  const Codec& codec = scope.data().codec();
  CO_ASSIGN_OR_RETURN(const auto filter, scope.pinned.CompileFilter(request.filter(), &request));
  const bool is_scan = method != pb::NODE_METHOD_SCORE_GROUPS;
  std::vector<ShardTask> tasks;
  CO_ASSIGN_OR_RETURN(tasks.emplace_back(), CreateTask(codec, request, request,
                                                       method == pb::NODE_METHOD_SCAN_LISTS ||
                                                           method == pb::NODE_METHOD_SCAN_PART,
                                                       filter.get()));
  if (method == pb::NODE_METHOD_SEARCH_WRITTEN_ROWS) {
    co_return co_await SearchWrittenRows(searcher, scope, request, filter.get());
  }
  if (method == pb::NODE_METHOD_SCAN_PART) {
    co_return co_await searcher.ScanPart(scope, tasks.front(),
                                         std::chrono::microseconds(request.max_wait_us()));
  }
  pb::ShardResponse response;
  std::vector<pb::ShardResponse*> outputs = {&response};
  for (const pb::FurtherTask& input : request.further_tasks()) {
    CO_ASSIGN_OR_RETURN(
        tasks.emplace_back(),
        CreateTask(codec, request, input, is_scan && input.max_list_count() == 0, filter.get()));
    outputs.push_back(response.add_further_responses());
  }
  std::vector<ShardTask*> scans;
  TimeSlice slice(searcher.context().admission, scope.priority, scope.deadline);
  for (size_t i = 0; i < tasks.size(); ++i) {
    scans.push_back(&tasks[i]);
    if (tasks[i].groups.empty()) continue;
    CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    CO_RETURN_IF_ERROR(co_await searcher.ScoreGroups(scope, tasks[i].vector, tasks[i]));
    for (const ListId id : tasks[i].lists) outputs[i]->add_list_ids(id.Pack());
    if (!is_scan) WriteCandidates(tasks[i], *outputs[i]);
  }
  if (!is_scan) co_return response;

  AdmissionTicket ticket(searcher.context().admission, scope.priority, scope.deadline);
  ScanDivision division = DivideScan(searcher.context(), scope, scans, ticket.EstimateWait());
  const size_t byte_count = division.CountLocalLists(scans) * codec.list_bytes();
  CO_RETURN_IF_ERROR(co_await AdmitScan(searcher.context(), scope, byte_count, ticket));
  ticket.StartReading(byte_count);
  CO_ASSIGN_OR_RETURN(const ReadCost cost,
                      co_await searcher.ScanLists(scope, scans, ticket, std::move(division)));
  for (size_t i = 0; i < tasks.size(); ++i) {
    if (i > 0) CO_RETURN_IF_ERROR(co_await slice.YieldIfExpired());
    WriteScanOutput(tasks[i], *outputs[i]);
  }
  response.set_drive_reads(cost.read_count);
  response.set_drive_bytes_read(cost.byte_count);
  co_return response;
}

absl::StatusOr<pb::ShardResponse> SerializeGroups(const ShardSearcher& searcher,
                                                  const ShardScope& scope,
                                                  const pb::ShardRequest& request) {
  const GroupSet groups = searcher.FindGroups(scope, UnpackBlockIds<GroupId>(request.block_ids()));
  RETURN_IF_ERROR(CheckNoBlockIsMissing(scope, groups.missing_ids.size()));
  pb::ShardResponse response;
  for (size_t byte_count = 0; const GroupBlock* block : groups.blocks) {
    byte_count += (*response.add_blocks() = block->Serialize()).size();
    if (request.max_response_bytes() > 0 && byte_count >= request.max_response_bytes()) break;
  }
  return response;
}

// Exempt from admission, because a fetch is how other nodes relieve an overloaded one. It fetches
// nothing itself, or two replicas with the same damaged list would ask each other.
ResponseTask CopyLists(ShardSearcher& searcher, ShardScope scope, std::vector<ListId> ids) {
  const size_t byte_count = ids.size() * scope.data().codec().list_bytes();
  if (byte_count > kMaxFetchBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("the fetch has %d bytes; the limit is %d", byte_count, kMaxFetchBytes));
  }
  pb::ShardResponse response;
  for (size_t i = 0; i < ids.size(); ++i) response.add_blocks();
  const auto copy_list = [&](size_t index, std::string_view list, std::string_view /*next_data*/) {
    response.set_blocks(static_cast<int>(index), list);
  };
  AdmissionTicket ticket(searcher.context().admission, scope.priority, scope.deadline);
  ticket.StartReading(byte_count);
  CO_ASSIGN_OR_RETURN(const ListLoader::ReadResult read,
                      co_await searcher.lists().ReadLists(scope, ids, ticket, copy_list));
  CO_RETURN_IF_ERROR(CheckNoBlockIsMissing(scope, read.missing_ids.size()));
  co_return response;
}

}  // namespace

ResponseTask AnswerShardRequest(ShardSearcher& searcher, pb::NodeMethod method,
                                pb::ShardRequest request) {
  const TimePoint deadline = Clock::now() + std::chrono::microseconds(request.timeout_us());
  PinnedVersion pinned;
  if (request.revision() > 0) {
    CO_ASSIGN_OR_RETURN(pinned.delta, co_await WaitForRevision(searcher.context(), request));
  }
  pinned.view = searcher.context().peers.view();
  pinned.index = pinned.view->FindIndex(request.index()).value_or(nullptr);
  if (pinned.index != nullptr) pinned.version = pinned.index->FindVersion(request.version());
  const ShardScope scope{
      .pinned = pinned,
      .shard = request.shard(),
      .deadline = deadline,
      .priority = request.is_batch() ? Priority::kBatch : Priority::kInteractive};
  if (pinned.version == nullptr || pinned.data().list_set_id() != request.list_set_id() ||
      scope.shard >= pinned.version->shards.size() || scope.route().local == nullptr) {
    co_return absl::UnavailableError(
        absl::StrFormat("the node does not hold shard %d of version %d of index \"%s\"",
                        request.shard(), request.version(), request.index()));
  }
  // Scoring, lookups and written rows have no ticket of their own.
  if (scope.priority == Priority::kBatch) {
    CO_RETURN_IF_ERROR(
        co_await searcher.context().admission.YieldToUrgentWork(scope.priority, deadline));
  }
  if (method == pb::NODE_METHOD_FETCH_GROUPS) {
    co_return SerializeGroups(searcher, scope, request);
  }
  if (method == pb::NODE_METHOD_FETCH_LISTS) {
    co_return co_await CopyLists(searcher, scope, UnpackBlockIds<ListId>(request.block_ids()));
  }
  if (method == pb::NODE_METHOD_LOOK_UP_ROWS) {
    co_return co_await AnswerRowLookup(searcher, scope, request);
  }
  co_return co_await RunTask(searcher, scope, method, request);
}

}  // namespace flashvec
