#include "serve/shard/shard_service.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

absl::Status CheckNoBlockIsMissing(const ShardScope& scope, size_t missing_count) {
  if (missing_count == 0) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%d blocks of shard %d are missing or damaged", missing_count, scope.shard));
}

}  // namespace

Task<absl::Status> ShardService::HandleRequest(pb::NodeMethod method, const Request& request,
                                               Response& response) {
  CO_ASSIGN_OR_RETURN(const PinnedVersion pinned, PinVersion(method, request));
  const ShardScope scope{
      .pinned = pinned,
      .shard = request.shard(),
      .deadline = loop_.GetTime() + std::chrono::microseconds(request.timeout_us()),
      .priority = request.is_batch() ? Priority::kBatch : Priority::kInteractive};
  switch (method) {
    case pb::NODE_METHOD_SCORE_GROUPS:
      co_return co_await HandleScoreGroups(scope, request, response);
    case pb::NODE_METHOD_SCAN_LISTS:
    case pb::NODE_METHOD_SCAN_GROUPS:
      co_return co_await HandleScanLists(scope, request, response);
    case pb::NODE_METHOD_FETCH_GROUPS:
      co_return HandleFetchGroups(scope, request, response);
    case pb::NODE_METHOD_FETCH_LISTS:
      co_return co_await HandleFetchLists(scope, request, response);
    default:
      co_return absl::UnimplementedError(
          absl::StrFormat("method %d is not a shard method", method));
  }
}

absl::StatusOr<PinnedVersion> ShardService::PinVersion(pb::NodeMethod method,
                                                       const Request& request) const {
  const bool is_search_step = method == pb::NODE_METHOD_SCORE_GROUPS ||
                              method == pb::NODE_METHOD_SCAN_LISTS ||
                              method == pb::NODE_METHOD_SCAN_GROUPS;
  const IndexView* index = peers_.view()->FindIndex(request.index()).value_or(nullptr);
  const LoadedVersion* version = index != nullptr ? index->FindVersion(request.version()) : nullptr;
  if (version == nullptr || version->data->list_set_id() != request.list_set_id() ||
      request.shard() >= version->shards.size() ||
      version->shards[request.shard()].local == nullptr) {
    return absl::UnavailableError(
        absl::StrFormat("the node does not hold shard %d of version %d of index \"%s\"",
                        request.shard(), request.version(), request.index()));
  }
  const size_t dimension = version->data->codec().dimension();
  if (is_search_step &&
      (std::cmp_not_equal(request.query_size(), dimension) || request.limit() == 0)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "query has dimension %d and limit is %d; expected dimension %d and a positive limit",
        request.query_size(), request.limit(), dimension));
  }
  return PinnedVersion{.view = peers_.view(), .index = index, .version = version};
}

Task<absl::Status> ShardService::HandleScoreGroups(ShardScope scope, const Request& request,
                                                   Response& response) {
  CO_ASSIGN_OR_RETURN(const auto filter, scope.data().CompileFilter(request.filter()));
  ShardTask task{.groups = UnpackBlockIds<GroupId>(request.block_ids()),
                 .limit = request.limit(),
                 .filter = filter.get()};
  CO_RETURN_IF_ERROR(co_await searcher_.ScoreGroups(scope, request.query(), task));
  for (const ScoredList& list : task.candidates) {
    response.add_ids(list.id.Pack());
    response.add_distances(list.score);
    response.add_primary_counts(list.primary_count);
  }
  response.mutable_eligible_shares()->Add(task.eligible_shares.begin(), task.eligible_shares.end());
  co_return absl::OkStatus();
}

Task<absl::Status> ShardService::HandleScanLists(ShardScope scope, const Request& request,
                                                 Response& response) {
  CO_ASSIGN_OR_RETURN(const auto filter, scope.data().CompileFilter(request.filter()));
  ShardTask task{.limit = request.limit(), .filter = filter.get()};
  if (request.max_list_count() > 0) {
    task.groups = UnpackBlockIds<GroupId>(request.block_ids());
    task.threshold = {request.max_score(), request.max_list_count()};
    CO_RETURN_IF_ERROR(co_await searcher_.ScoreGroups(scope, request.query(), task));
    for (const ListId id : task.lists) response.add_list_ids(id.Pack());
  } else {
    task.lists = UnpackBlockIds<ListId>(request.block_ids());
  }
  const size_t byte_count = task.lists.size() * scope.data().codec().list_bytes();
  AdmissionTicket ticket(admission_, scope.priority, scope.deadline);
  if (absl::Status status = co_await ticket.AdmitScan(byte_count); !status.ok()) {
    counters_.RecordEvent(Event::kShardRefusal);
    co_return status;
  }
  ticket.StartReading(byte_count);
  CO_ASSIGN_OR_RETURN(const ReadCost cost,
                      co_await searcher_.ScanLists(scope, request.query(), task, ticket));
  response.mutable_ids()->Assign(task.result.ids.begin(), task.result.ids.end());
  response.mutable_distances()->Assign(task.result.distances.begin(), task.result.distances.end());
  response.set_is_truncated(task.result.is_truncated);
  response.set_drive_reads(cost.read_count);
  response.set_drive_bytes_read(cost.byte_count);
  co_return absl::OkStatus();
}

absl::Status ShardService::HandleFetchGroups(const ShardScope& scope, const Request& request,
                                             Response& response) {
  const auto groups = searcher_.FindGroups(scope, UnpackBlockIds<GroupId>(request.block_ids()));
  RETURN_IF_ERROR(CheckNoBlockIsMissing(scope, groups.missing_ids.size()));
  for (const GroupBlock* block : groups.blocks) response.add_blocks(block->Serialize());
  return absl::OkStatus();
}

// Exempt from admission, because a fetch is how other nodes relieve an overloaded one. It fetches
// nothing itself, or two replicas with the same damaged list would ask each other.
Task<absl::Status> ShardService::HandleFetchLists(ShardScope scope, const Request& request,
                                                  Response& response) {
  const std::vector<ListId> ids = UnpackBlockIds<ListId>(request.block_ids());
  const size_t byte_count = ids.size() * scope.data().codec().list_bytes();
  if (byte_count > kMaxFetchBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("the fetch has %d bytes; the limit is %d", byte_count, kMaxFetchBytes));
  }
  for (size_t i = 0; i < ids.size(); ++i) response.add_blocks();
  const auto copy_list = [&](size_t index, std::string_view list, std::string_view /*next_data*/) {
    response.set_blocks(static_cast<int>(index), list);
  };
  AdmissionTicket ticket(admission_, scope.priority, scope.deadline);
  ticket.StartReading(byte_count);
  CO_ASSIGN_OR_RETURN(const ListLoader::ReadResult read,
                      co_await searcher_.lists().ReadLists(scope, ids, ticket, copy_list));
  co_return CheckNoBlockIsMissing(scope, read.missing_ids.size());
}

}  // namespace flashvec
