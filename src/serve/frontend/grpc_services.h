// The gRPC services of a node besides searches. They are synchronous, on gRPC's own threads.
#pragma once

#include <atomic>

#include "flashvec/internal/audit_service.grpc.pb.h"
#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "serve/audit/traffic_sampler.h"
#include "serve/state/node_catalog.h"
#include "serve/state/node_state.h"
#include "serve/state/peer_probe.h"
#include "util/status_macros.h"

namespace flashvec {

// Stores the result of `method`, a message or a StatusOr of one, if the call has the cluster token.
template <typename Response>
grpc::Status AnswerClusterCall(const Security& security, const grpc::ServerContext& context,
                               Response& response, const auto& method) {
  return ToGrpcStatus([&] {
    RETURN_IF_ERROR(AuthorizeCall(security, context, Role::kCluster));
    ASSIGN_OR_RETURN(response, absl::StatusOr<Response>(method()));
    return absl::OkStatus();
  }());
}

// The references must outlive both services.
class AuditService final : public pb::AuditService::Service {
 public:
  AuditService(const Security& security, TrafficSampler& sampler)
      : security_(security), sampler_(sampler) {}

  grpc::Status ReportAudits(grpc::ServerContext* context, const pb::ReportAuditsRequest* request,
                            pb::ReportAuditsResponse* response) override {
    return AnswerClusterCall(security_, *context, *response,
                             [&] { return sampler_.ReportAudits(*request); });
  }

  grpc::Status TakeAnswers(grpc::ServerContext* context, const pb::TakeAnswersRequest* request,
                           pb::AnswerSample* response) override {
    return AnswerClusterCall(security_, *context, *response,
                             [&] { return sampler_.TakeAnswers(*request); });
  }

  grpc::Status GetLiveQueries(grpc::ServerContext* context,
                              const pb::GetLiveQueriesRequest* request,
                              pb::LiveQueries* response) override {
    return AnswerClusterCall(security_, *context, *response,
                             [&] { return sampler_.GetLiveQueries(*request); });
  }

 private:
  const Security& security_;
  TrafficSampler& sampler_;
};

class CatalogSyncService final : public pb::CatalogSyncService::Service {
 public:
  // `state` is null while the node is starting.
  CatalogSyncService(const Security& security, const std::atomic<NodeState*>& state)
      : security_(security), state_(state) {}

  grpc::Status Sync(grpc::ServerContext* context, const pb::SyncMessage* request,
                    pb::SyncMessage* response) override {
    return AnswerClusterCall(security_, *context, *response,
                             [&]() -> absl::StatusOr<pb::SyncMessage> {
                               ASSIGN_OR_RETURN(NodeCatalog * catalog, GetCatalog());
                               return catalog->sync().AnswerRequest(*request);
                             });
  }

  grpc::Status GetDenylist(grpc::ServerContext* context, const pb::GetDenylistRequest* request,
                           pb::GetDenylistResponse* response) override {
    return AnswerClusterCall(
        security_, *context, *response->mutable_contents(), [&]() -> absl::StatusOr<std::string> {
          ASSIGN_OR_RETURN(const NodeCatalog* catalog, GetCatalog());
          if (auto bytes = catalog->directory().ReadDenylist(request->checksum())) {
            return *std::move(bytes);
          }
          return absl::NotFoundError("this node has no denylist with that checksum");
        });
  }

  grpc::Status ProbePeer(grpc::ServerContext* context, const pb::ProbePeerRequest* request,
                         pb::ProbePeerResponse* response) override {
    return AnswerClusterCall(security_, *context, *response,
                             [&]() -> absl::StatusOr<pb::ProbePeerResponse> {
                               ASSIGN_OR_RETURN(const NodeState* state, GetState());
                               return AnswerPeerProbe(*state, security_, *request);
                             });
  }

 private:
  absl::StatusOr<NodeState*> GetState() const {
    if (NodeState* state = state_) return state;
    return absl::UnavailableError("the node is starting");
  }

  absl::StatusOr<NodeCatalog*> GetCatalog() const {
    ASSIGN_OR_RETURN(NodeState * state, GetState());
    return &state->GetCatalog();
  }

  const Security& security_;
  const std::atomic<NodeState*>& state_;
};

}  // namespace flashvec
