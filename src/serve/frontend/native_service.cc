#include "serve/frontend/native_service.h"

#include <functional>
#include <utility>

#include <absl/strings/str_cat.h>

#include "index/attributes/code_filter.h"
#include "index/recall_promise.h"
#include "rpc/query_vectors.h"
#include "rpc/request_encoding.h"
#include "serve/coordinator/rows_by_id.h"
#include "serve/frontend/routing_service.h"
#include "serve/shard/shard_service.h"
#include "util/name.h"

namespace flashvec {
namespace {

using ServingThreads = std::vector<std::unique_ptr<ServingThread>>;

// A search fails by itself at its deadline, unless a helper thread is computing for it.
constexpr Duration kMaxDeadlineDelay = std::chrono::milliseconds(1);

Task<> FailAfterDeadline(EventLoop& loop, TimePoint deadline, ServerCall& call) {
  if (deadline == TimePoint::max()) co_return;
  Signal timer(loop);
  co_await timer.WaitUntil(deadline + kMaxDeadlineDelay);
  call.Fail(absl::DeadlineExceededError("the deadline passed during a long computation"));
}

template <typename Response>
Task<> ReplyWhenFinished(EventLoop& loop, TimePoint deadline, Task<absl::StatusOr<Response>> task,
                         std::shared_ptr<ServerCall> call) {
  const Task<> timeout = FailAfterDeadline(loop, deadline, *call);
  const absl::StatusOr<Response> response = co_await task;
  const absl::Status status =
      response.ok() ? call->CheckOutputSpace(response->ByteSizeLong()) : response.status();
  status.ok() ? call->Reply(*response) : call->Fail(status);
}

// The limits that hold for every index. They bound the memory of a query that waits for a version.
absl::Status CheckSearchLimits(const v1::SearchRequest& request) {
  if (request.index().size() > kMaxNameLength) return ValidateName("index", request.index());
  if (request.model_tag().size() > kMaxNameLength) return ValidateModelTag(request.model_tag());
  if (request.group_by().size() > kMaxNameLength) {
    return ValidateName("group_by", request.group_by());
  }
  for (const std::string& name : request.return_attributes()) {
    if (name.size() > kMaxNameLength) return ValidateName("return_attributes", name);
  }
  RETURN_IF_ERROR(CheckVectorCount(request));
  if (const size_t dimension = GetQueryVector(request, 0).size(); dimension > kMaxDimension) {
    return absl::InvalidArgumentError(
        absl::StrCat("query has dimension ", dimension, "; the limit is ", kMaxDimension));
  }
  if (std::cmp_greater(request.exclude_ids_size(), kMaxExcludeIdCount)) {
    return absl::InvalidArgumentError(absl::StrCat(
        "exclude_ids has ", request.exclude_ids_size(),
        " ids; the limit is the index's --max-excluded-ids, at most ", kMaxExcludeIdCount));
  }
  return request.has_filter() ? CheckFilterSize(request.filter()) : absl::OkStatus();
}

template <typename Request>
absl::Status ParseRequest(std::string_view bytes, Request& request) {
  RETURN_IF_ERROR(ParseCheckedRequest(bytes, request));
  if constexpr (std::is_same_v<Request, v1::SearchRequest>) return CheckSearchLimits(request);
  return absl::OkStatus();
}

// `handle` receives the connection's thread, the parsed request and the transport's deadline, and
// returns a Task of the response. Cancelling the call destroys that task.
template <typename Request, typename Handler>
RpcMethod CreateMethod(pb::NodeMethod number, Role role, const ServingThreads& threads,
                       const Handler& handle) {
  const auto start_task = [&threads, handle](size_t index, std::string_view bytes,
                                             ServerCall call) {
    Request request;
    if (const absl::Status status = ParseRequest(bytes, request); !status.ok()) {
      return call.Fail(status);
    }
    const auto shared_call = std::make_shared<ServerCall>(std::move(call));
    ServingThread& thread = *threads[index];
    EventLoop& loop = thread.searcher().context().loop;
    TimePoint deadline = TimePoint::max();
    if constexpr (std::is_same_v<Request, v1::SearchRequest>) {
      deadline = ComputeDeadline(request, shared_call->deadline(), loop.GetTime());
    }
    const TaskId id = thread.requests().AddTask(ReplyWhenFinished(
        loop, deadline, handle(thread, std::move(request), shared_call->deadline()), shared_call));
    shared_call->SetCancelCallback(
        [&thread, id] { thread.searcher().offloader().CancelTask(thread.requests(), id); });
  };
  return {static_cast<MethodNumber>(number), role, start_task};
}

SearchTask HandleSearch(bool is_forwarded, ServingThread& thread, v1::SearchRequest request,
                        TimePoint deadline) {
  return thread.search_scheduler().Search(std::move(request), {deadline, is_forwarded});
}

Task<absl::StatusOr<v1::GetResponse>> HandleGet(ServingThread& thread, v1::GetRequest request,
                                                TimePoint deadline) {
  return AnswerGet(thread.coordinator(), thread.searcher(), std::move(request), deadline);
}

// Returns a method for clients that `answer` computes from the thread's view, without waiting.
template <typename Request, typename Answer>
RpcMethod CreateViewMethod(pb::NodeMethod number, const ServingThreads& threads,
                           const Answer& answer) {
  return CreateMethod<Request>(
      number, Role::kQuery, threads,
      [answer](ServingThread& thread, Request request,
               TimePoint /*deadline*/) -> Task<decltype(answer(thread.view(), request))> {
        co_return answer(thread.view(), request);
      });
}

}  // namespace

RpcService CreateNativeService(const ServingThreads& threads) {
  const auto get_table_chunk = [tables = std::make_shared<RoutingTableServer>()](
                                   const ServingView& view, const auto& request) {
    return tables->GetChunk(view, request, Clock::now());
  };
  std::vector<RpcMethod> methods = {
      CreateMethod<v1::SearchRequest>(pb::NODE_METHOD_SEARCH, Role::kQuery, threads,
                                      std::bind_front(HandleSearch, /*is_forwarded=*/false)),
      CreateMethod<v1::SearchRequest>(pb::NODE_METHOD_FORWARDED_SEARCH, Role::kCluster, threads,
                                      std::bind_front(HandleSearch, /*is_forwarded=*/true)),
      CreateMethod<v1::GetRequest>(pb::NODE_METHOD_GET, Role::kQuery, threads, &HandleGet),
      CreateViewMethod<pb::GetNodeKeyRequest>(
          pb::NODE_METHOD_GET_NODE_KEY, threads,
          [](const ServingView& view, const auto& /*request*/) { return GetNodeKey(view); }),
      CreateViewMethod<pb::ListNodesRequest>(
          pb::NODE_METHOD_LIST_NODES, threads,
          [](const ServingView& view, const auto& /*request*/) { return ListNodes(view); }),
      CreateViewMethod<pb::GetPlacementRequest>(pb::NODE_METHOD_GET_PLACEMENT, threads,
                                                &GetPlacement),
      CreateViewMethod<pb::GetTableChunkRequest>(pb::NODE_METHOD_GET_TABLE_CHUNK, threads,
                                                 get_table_chunk)};
  for (const pb::NodeMethod method :
       {pb::NODE_METHOD_SCORE_GROUPS, pb::NODE_METHOD_SCAN_LISTS, pb::NODE_METHOD_SCAN_GROUPS,
        pb::NODE_METHOD_FETCH_GROUPS, pb::NODE_METHOD_FETCH_LISTS,
        pb::NODE_METHOD_SEARCH_WRITTEN_ROWS, pb::NODE_METHOD_LOOK_UP_ROWS,
        pb::NODE_METHOD_SCAN_PART}) {
    const auto answer = [method](ServingThread& thread, pb::ShardRequest request, TimePoint) {
      return AnswerShardRequest(thread.searcher(), method, std::move(request));
    };
    methods.push_back(CreateMethod<pb::ShardRequest>(method, Role::kCluster, threads, answer));
  }
  return {.methods = std::move(methods),
          .get_load = [&threads](size_t index) { return threads[index]->GetLoadWord(); }};
}

}  // namespace flashvec
