#include "control/builds/services.h"

#include <utility>

#include "build/worker.h"
#include "control/fleet/command_tracker.h"
#include "flashvec/internal/worker_service.grpc.pb.h"
#include "flashvec/v1/build_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "util/release.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

class AuthorizedManager {
 public:
  AuthorizedManager(const LeaderScoped<BuildManager>& builds, const Security& security)
      : builds_(builds), security_(security) {}

  absl::StatusOr<std::shared_ptr<BuildManager>> Get(const grpc::ServerContextBase& context,
                                                    Role role) const {
    RETURN_IF_ERROR(AuthorizeCall(security_, context, role));
    return builds_.Get();
  }

 private:
  const LeaderScoped<BuildManager>& builds_;
  const Security& security_;
};

class BuildService final : public v1::BuildService::Service {
 public:
  explicit BuildService(AuthorizedManager manager) : manager_(manager) {}

  grpc::Status StartBuild(grpc::ServerContext* context, const v1::StartBuildRequest* request,
                          v1::BuildInfo* response) override {
    return ForwardCall(*context, Role::kAdmin, &BuildManager::StartBuild, *request, *response,
                       &start_calls_);
  }
  grpc::Status GetBuild(grpc::ServerContext* context, const v1::GetBuildRequest* request,
                        v1::BuildInfo* response) override {
    return ForwardCall(*context, Role::kQuery, &BuildManager::GetBuild, *request, *response);
  }
  grpc::Status GetBuildSettings(grpc::ServerContext* context, const v1::GetBuildRequest* request,
                                v1::StartBuildRequest* response) override {
    return ForwardCall(*context, Role::kAdmin, &BuildManager::GetBuildSettings, *request,
                       *response);
  }
  grpc::Status ListBuilds(grpc::ServerContext* context, const v1::ListBuildsRequest* request,
                          v1::ListBuildsResponse* response) override {
    return ForwardCall(*context, Role::kQuery, &BuildManager::ListBuilds, *request, *response);
  }
  grpc::Status CancelBuild(grpc::ServerContext* context, const v1::CancelBuildRequest* request,
                           v1::BuildInfo* response) override {
    return ForwardCall(*context, Role::kAdmin, &BuildManager::CancelBuild, *request, *response,
                       &cancel_calls_);
  }
  grpc::Status ListWorkers(grpc::ServerContext* context, const v1::ListWorkersRequest* request,
                           v1::ListWorkersResponse* response) override {
    return ForwardCall(*context, Role::kQuery, &BuildManager::ListWorkers, *request, *response);
  }

 private:
  template <typename Request, typename Response>
  grpc::Status ForwardCall(const grpc::ServerContext& context, Role role,
                           absl::StatusOr<Response> (BuildManager::*method)(const Request&),
                           const Request& request, Response& response,
                           CommandTracker* tracker = nullptr) const {
    return ToGrpcStatus([&]() -> absl::Status {
      ASSIGN_OR_RETURN(const auto manager, manager_.Get(context, role));
      const auto handler = [&]() -> absl::Status {
        ASSIGN_OR_RETURN(response, ((*manager).*method)(request));
        return absl::OkStatus();
      };
      return tracker == nullptr ? handler() : tracker->RunCommand(request, handler);
    }());
  }

  const AuthorizedManager manager_;
  CommandTracker start_calls_{16};
  CommandTracker cancel_calls_{16};
};

pb::ControllerIdentity GetControllerIdentity(BuildManager& manager) {
  pb::ControllerIdentity identity;
  identity.set_release(GetRelease());
  identity.set_cluster_id(manager.context().store.required_cluster_id());
  return identity;
}

// Deletes itself when gRPC is done with the call.
class PollReactor final : public grpc::ServerUnaryReactor {
 public:
  PollReactor(std::shared_ptr<BuildManager> manager, const pb::AcquireTaskRequest& request,
              pb::AcquireTaskResponse& response)
      : manager_(std::move(manager)),
        poll_id_(manager_->dispatcher().StartPoll(
            request.worker(),
            [this, &response](pb::AcquireTaskResponse result) {
              response = std::move(result);
              *response.mutable_controller() = GetControllerIdentity(*manager_);
              Finish(grpc::Status::OK);
            },
            request.is_auxiliary())) {}

  void OnCancel() override { manager_->dispatcher().CancelPoll(poll_id_); }
  void OnDone() override { delete this; }

 private:
  const std::shared_ptr<BuildManager> manager_;
  const uint64_t poll_id_;
};

class WorkerService final : public pb::WorkerService::CallbackService {
 public:
  explicit WorkerService(AuthorizedManager manager) : manager_(manager) {}

  grpc::ServerUnaryReactor* AcquireTask(grpc::CallbackServerContext* context,
                                        const pb::AcquireTaskRequest* request,
                                        pb::AcquireTaskResponse* response) override {
    auto manager = manager_.Get(*context, Role::kCluster);
    if (!manager.ok()) return FinishCall(*context, manager.status());
    const absl::Status status = CheckSameRelease(request->worker().release(), GetRelease());
    if (!status.ok()) return FinishCall(*context, status);
    return new PollReactor(*std::move(manager), *request, *response);
  }

  grpc::ServerUnaryReactor* Heartbeat(grpc::CallbackServerContext* context,
                                      const pb::HeartbeatRequest* request,
                                      pb::HeartbeatResponse* response) override {
    const auto manager = manager_.Get(*context, Role::kCluster);
    if (manager.ok()) {
      *response = (*manager)->dispatcher().HandleHeartbeat(*request);
      *response->mutable_controller() = GetControllerIdentity(**manager);
    }
    return FinishCall(*context, manager.status());
  }

  grpc::ServerUnaryReactor* ReportAttempt(grpc::CallbackServerContext* context,
                                          const pb::AttemptReport* report,
                                          pb::ReportAttemptResponse* /*response*/) override {
    const auto manager = manager_.Get(*context, Role::kCluster);
    if (manager.ok()) (*manager)->dispatcher().HandleReport(*report);
    return FinishCall(*context, manager.status());
  }

 private:
  const AuthorizedManager manager_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateBuildService(const LeaderScoped<BuildManager>& builds,
                                                  const Security& security) {
  return std::make_unique<BuildService>(AuthorizedManager(builds, security));
}

std::unique_ptr<grpc::Service> CreateWorkerService(const LeaderScoped<BuildManager>& builds,
                                                   const Security& security) {
  return std::make_unique<WorkerService>(AuthorizedManager(builds, security));
}

}  // namespace flashvec
