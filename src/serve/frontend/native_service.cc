#include "serve/frontend/native_service.h"

#include <functional>
#include <utility>

#include <absl/strings/str_cat.h>

#include "serve/frontend/routing_service.h"

namespace flashvec {
namespace {

using ServingThreads = std::vector<std::unique_ptr<ServingThread>>;

// `handle` receives the connection's thread, the parsed request and the call.
template <typename Request, typename Handler>
RpcMethod CreateMethod(pb::NodeMethod number, Role role, const ServingThreads& threads,
                       const Handler& handle) {
  return {static_cast<MethodNumber>(number), role,
          [&threads, handle](size_t index, std::string_view bytes, ServerCall call) {
            Request request;
            if (!request.ParseFromString(bytes)) {
              return call.Fail(absl::InvalidArgumentError(
                  absl::StrCat("the request is not a valid ", request.GetTypeName())));
            }
            handle(*threads[index], std::move(request), std::move(call));
          }};
}

void HandleSearch(SearchOptions options, ServingThread& thread, v1::SearchRequest request,
                  ServerCall call) {
  SearchBalancer& balancer = thread.search_balancer();
  options.deadline = call.deadline();
  const auto shared_call = std::make_shared<ServerCall>(std::move(call));
  const auto id = balancer.Search(std::move(request), options, [shared_call](const auto& response) {
    response.ok() ? shared_call->Reply(**response) : shared_call->Fail(response.status());
  });
  shared_call->SetCancelCallback([&balancer, id] { balancer.Cancel(id); });
}

Task<> AnswerShardRequest(ShardService& service, pb::NodeMethod method, pb::ShardRequest request,
                          std::shared_ptr<ServerCall> call) {
  pb::ShardResponse response;
  const absl::Status status = co_await service.HandleRequest(method, request, response);
  status.ok() ? call->Reply(response) : call->Fail(status);
}

void HandleShardRequest(pb::NodeMethod method, ServingThread& thread, pb::ShardRequest request,
                        ServerCall call) {
  TaskGroup& tasks = thread.shard_requests();
  const auto shared_call = std::make_shared<ServerCall>(std::move(call));
  const TaskId id = tasks.AddTask(
      AnswerShardRequest(thread.shard_service(), method, std::move(request), shared_call));
  shared_call->SetCancelCallback([&tasks, id] { tasks.CancelTask(id); });
}

// Returns a method for clients that `answer` computes from the thread's view, without waiting.
template <typename Request, typename Answer>
RpcMethod CreateViewMethod(pb::NodeMethod number, const ServingThreads& threads,
                           const Answer& answer) {
  return CreateMethod<Request>(
      number, Role::kQuery, threads,
      [answer](ServingThread& thread, const Request& request, ServerCall call) {
        const auto response = answer(thread.view(), request);
        response.ok() ? call.Reply(*response) : call.Fail(response.status());
      });
}

void AddRoutingMethods(const ServingThreads& threads, RpcService& service) {
  const auto tables = std::make_shared<RoutingTableServer>();
  service.methods.push_back(CreateViewMethod<pb::GetNodeKeyRequest>(
      pb::NODE_METHOD_GET_NODE_KEY, threads,
      [](const ServingView& view, const auto& /*request*/) { return GetNodeKey(view); }));
  service.methods.push_back(CreateViewMethod<pb::GetPlacementRequest>(pb::NODE_METHOD_GET_PLACEMENT,
                                                                      threads, &GetPlacement));
  service.methods.push_back(CreateViewMethod<pb::GetTableChunkRequest>(
      pb::NODE_METHOD_GET_TABLE_CHUNK, threads,
      [tables](const ServingView& view, const auto& request) {
        return tables->GetChunk(view, request, Clock::now());
      }));
}

}  // namespace

RpcService CreateNativeService(const std::vector<std::unique_ptr<ServingThread>>& threads) {
  RpcService service;
  service.get_load = [&threads](size_t index) { return threads[index]->GetLoadWord(); };
  service.methods.push_back(
      CreateMethod<v1::SearchRequest>(pb::NODE_METHOD_SEARCH, Role::kQuery, threads,
                                      std::bind_front(HandleSearch, SearchOptions())));
  service.methods.push_back(CreateMethod<v1::SearchRequest>(
      pb::NODE_METHOD_FORWARDED_SEARCH, Role::kCluster, threads,
      std::bind_front(HandleSearch, SearchOptions{.is_forwarded = true})));
  for (const pb::NodeMethod method :
       {pb::NODE_METHOD_SCORE_GROUPS, pb::NODE_METHOD_SCAN_LISTS, pb::NODE_METHOD_SCAN_GROUPS,
        pb::NODE_METHOD_FETCH_GROUPS, pb::NODE_METHOD_FETCH_LISTS, pb::NODE_METHOD_COPY_REGION}) {
    service.methods.push_back(CreateMethod<pb::ShardRequest>(
        method, Role::kCluster, threads, std::bind_front(HandleShardRequest, method)));
  }
  AddRoutingMethods(threads, service);
  return service;
}

}  // namespace flashvec
