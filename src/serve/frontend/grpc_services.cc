#include "serve/frontend/grpc_services.h"

#include <utility>

#include "flashvec/v1/node_service.grpc.pb.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"

namespace flashvec {
namespace {

class GrpcSearchService final : public v1::SearchService::CallbackService {
 public:
  GrpcSearchService(const Security& security, SearchFunction search)
      : security_(security), search_(std::move(search)) {}

  grpc::ServerUnaryReactor* Search(grpc::CallbackServerContext* context,
                                   const v1::SearchRequest* request,
                                   v1::SearchResponse* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kQuery);
    if (!status.ok()) return FinishCall(*context, status);
    grpc::ServerUnaryReactor* reactor = context->DefaultReactor();
    search_(*request, {.deadline = GetCallDeadline(*context)},
            [reactor, response](const absl::StatusOr<v1::SearchResponse*>& answer) {
              if (answer.ok()) response->Swap(*answer);
              reactor->Finish(ToGrpcStatus(answer.status()));
            });
    return reactor;
  }

 private:
  const Security& security_;
  const SearchFunction search_;
};

class GrpcNodeService final : public v1::NodeService::CallbackService {
 public:
  GrpcNodeService(const Security& security, std::function<v1::NodeStats()> get_stats)
      : security_(security), get_stats_(std::move(get_stats)) {}

  grpc::ServerUnaryReactor* GetNodeStats(grpc::CallbackServerContext* context,
                                         const v1::GetNodeStatsRequest* /*request*/,
                                         v1::NodeStats* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kQuery);
    if (status.ok()) *response = get_stats_();
    return FinishCall(*context, status);
  }

 private:
  const Security& security_;
  const std::function<v1::NodeStats()> get_stats_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateGrpcSearchService(const Security& security,
                                                       SearchFunction search) {
  return std::make_unique<GrpcSearchService>(security, std::move(search));
}

std::unique_ptr<grpc::Service> CreateGrpcNodeService(const Security& security,
                                                     std::function<v1::NodeStats()> get_stats) {
  return std::make_unique<GrpcNodeService>(security, std::move(get_stats));
}

}  // namespace flashvec
