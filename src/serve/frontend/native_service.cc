#include "serve/frontend/native_service.h"

#include <utility>

#include <absl/strings/str_cat.h>

#include "serve/frontend/routing_service.h"

namespace flashvec {
namespace {

using ServingThreads = std::vector<std::unique_ptr<ServingThread>>;

// Connects `call` to the work that `start` begins: the work's result answers the call, and the
// call's cancellation cancels the work through `executor`.
template <typename Executor, typename Start>
void RunCall(ServerCall call, Executor& executor, Start start) {
  auto shared_call = std::make_shared<ServerCall>(std::move(call));
  const auto id = start([shared_call](const auto& response) {
    if (response.ok()) {
      shared_call->Reply(**response);
    } else {
      shared_call->Fail(response.status());
    }
  });
  const bool is_running = shared_call.use_count() > 1;
  if (is_running) shared_call->SetCancelCallback([&executor, id] { executor.Cancel(id); });
}

void HandleSearch(SearchBalancer& balancer, std::string_view bytes, ServerCall call) {
  v1::SearchRequest request;
  if (!request.ParseFromString(bytes)) {
    return call.Fail(absl::InvalidArgumentError("the request is not a valid SearchRequest"));
  }
  RunCall(std::move(call), balancer, [&](SearchCallback on_done) {
    return balancer.Search(std::move(request), std::move(on_done));
  });
}

void HandleShardRequest(ShardService& service, pb::NodeMethod method, std::string_view bytes,
                        ServerCall call) {
  RunCall(std::move(call), service, [&](ShardEndpoint::Callback on_response) {
    return service.Receive(method, bytes, std::move(on_response));
  });
}

// Returns a method for clients that `answer` computes from the thread's view, without waiting.
template <typename Request, typename Answer>
RpcMethod CreateViewMethod(pb::NodeMethod number, const ServingThreads& threads,
                           const Answer& answer) {
  return {static_cast<MethodNumber>(number), Role::kQuery,
          [&threads, answer](size_t index, std::string_view bytes, ServerCall call) {
            Request request;
            if (!request.ParseFromString(bytes)) {
              return call.Fail(absl::InvalidArgumentError(
                  absl::StrCat("the request is not a valid ", request.GetTypeName())));
            }
            const auto response = answer(threads[index]->view(), request);
            if (!response.ok()) return call.Fail(response.status());
            call.Reply(*response);
          }};
}

void AddRoutingMethods(const ServingThreads& threads, RpcService& service) {
  const auto tables = std::make_shared<RoutingTableServer>();
  service.methods.push_back(CreateViewMethod<pb::GetNodeKeyRequest>(
      pb::NODE_METHOD_GET_NODE_KEY, threads,
      [](const ServingView& view, const auto& /*request*/) { return GetNodeKey(view); }));
  service.methods.push_back(CreateViewMethod<pb::GetPlacementRequest>(
      pb::NODE_METHOD_GET_PLACEMENT, threads,
      [tables](const ServingView& view, const auto& request) {
        tables->ReleaseIdleTables(Clock::now());
        return GetPlacement(view, request);
      }));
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
  service.methods.push_back({pb::NODE_METHOD_SEARCH, Role::kQuery,
                             [&threads](size_t index, std::string_view request, ServerCall call) {
                               HandleSearch(threads[index]->search_balancer(), request,
                                            std::move(call));
                             }});
  for (const pb::NodeMethod method :
       {pb::NODE_METHOD_SCORE_GROUPS, pb::NODE_METHOD_SCAN_LISTS, pb::NODE_METHOD_FETCH_GROUPS,
        pb::NODE_METHOD_FETCH_LISTS, pb::NODE_METHOD_COPY_REGION}) {
    service.methods.push_back(
        {static_cast<MethodNumber>(method), Role::kCluster,
         [&threads, method](size_t index, std::string_view request, ServerCall call) {
           HandleShardRequest(threads[index]->shard_service(), method, request, std::move(call));
         }});
  }
  AddRoutingMethods(threads, service);
  return service;
}

}  // namespace flashvec
