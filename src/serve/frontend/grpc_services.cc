#include "serve/frontend/grpc_services.h"

#include <utility>

#include "flashvec/internal/peer.pb.h"
#include "flashvec/v1/node_service.grpc.pb.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"

namespace flashvec {
namespace {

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

Http2SessionFactory CreateGrpcFrontEnd(std::shared_ptr<grpc::Channel> relay_channel) {
  return CreateGrpcSessionFactory(
      {.native_methods = {{"/flashvec.v1.SearchService/Search", pb::NODE_METHOD_SEARCH}},
       .relay_channel = std::move(relay_channel)});
}

std::unique_ptr<grpc::Service> CreateGrpcSearchService() {
  return std::make_unique<v1::SearchService::CallbackService>();
}

std::unique_ptr<grpc::Service> CreateGrpcNodeService(const Security& security,
                                                     std::function<v1::NodeStats()> get_stats) {
  return std::make_unique<GrpcNodeService>(security, std::move(get_stats));
}

}  // namespace flashvec
