#include "serve/audit/audit_service.h"

#include "flashvec/internal/audit_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"

namespace flashvec {
namespace {

class AuditService final : public pb::AuditService::Service {
 public:
  AuditService(const Security& security, TrafficSampler& sampler)
      : security_(security), sampler_(sampler) {}

  grpc::Status ReportAudits(grpc::ServerContext* context, const pb::ReportAuditsRequest* request,
                            pb::ReportAuditsResponse* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kCluster);
    if (status.ok()) *response = sampler_.ReportAudits(*request);
    return ToGrpcStatus(status);
  }

  grpc::Status TakeAnswers(grpc::ServerContext* context, const pb::TakeAnswersRequest* request,
                           pb::AnswerSample* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kCluster);
    if (status.ok()) *response = sampler_.TakeAnswers(*request);
    return ToGrpcStatus(status);
  }

  grpc::Status GetLiveQueries(grpc::ServerContext* context,
                              const pb::GetLiveQueriesRequest* request,
                              pb::LiveQueries* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kCluster);
    if (status.ok()) *response = sampler_.GetLiveQueries(*request);
    return ToGrpcStatus(status);
  }

 private:
  const Security& security_;
  TrafficSampler& sampler_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateAuditService(const Security& security,
                                                  TrafficSampler& sampler) {
  return std::make_unique<AuditService>(security, sampler);
}

}  // namespace flashvec
