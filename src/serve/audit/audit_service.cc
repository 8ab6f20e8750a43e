#include "serve/audit/audit_service.h"

#include "flashvec/internal/audit_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"

namespace flashvec {
namespace {

class AuditService final : public pb::AuditService::Service {
 public:
  AuditService(const Security& security, const RecallAuditor& auditor)
      : security_(security), auditor_(auditor) {}

  grpc::Status GetAudits(grpc::ServerContext* context, const pb::GetAuditsRequest* /*request*/,
                         pb::GetAuditsResponse* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kCluster);
    if (!status.ok()) return ToGrpcStatus(status);
    for (v1::RecallAudit& audit : auditor_.GetAudits()) *response->add_audits() = std::move(audit);
    return grpc::Status::OK;
  }

  grpc::Status GetLiveQueries(grpc::ServerContext* context,
                              const pb::GetLiveQueriesRequest* request,
                              pb::LiveQueries* response) override {
    const absl::Status status = AuthorizeCall(security_, *context, Role::kCluster);
    if (status.ok()) *response = auditor_.GetLiveQueries(*request);
    return ToGrpcStatus(status);
  }

 private:
  const Security& security_;
  const RecallAuditor& auditor_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateAuditService(const Security& security,
                                                  const RecallAuditor& auditor) {
  return std::make_unique<AuditService>(security, auditor);
}

}  // namespace flashvec
