#include "control/fleet/admin_service.h"

#include <chrono>
#include <stop_token>
#include <utility>

#include "control/fleet/catalog_leader.h"
#include "control/fleet/command_tracker.h"
#include "flashvec/v1/admin_service.grpc.pb.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_status.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kCancellationPollInterval(100);

// A node of release 0.5.0 does not reload a version whose log has given up writes.
absl::Status CheckNodesFollowRepairs(FleetManager& fleet) {
  ASSIGN_OR_RETURN(const Catalog catalog, fleet.GetCatalogLeader().editor().Read());
  return catalog.CheckNodesAreUpgraded("follow a repaired write log");
}

class AdminService final : public v1::AdminService::Service {
 public:
  AdminService(const LeaderScoped<FleetManager>& fleet, const LeaderScoped<LogLeader>& logs,
               PublishFunction publish, std::function<std::vector<std::string>()> get_warnings,
               const Security& security)
      : fleet_(fleet),
        logs_(logs),
        publish_(std::move(publish)),
        get_warnings_(std::move(get_warnings)),
        security_(security) {}

  grpc::Status GetClusterStatus(grpc::ServerContext* context, const v1::GetClusterStatusRequest*,
                                v1::ClusterStatus* response) override {
    return HandleCall(*context, Role::kQuery, *response,
                      [this](FleetManager& fleet) -> absl::StatusOr<v1::ClusterStatus> {
                        ASSIGN_OR_RETURN(v1::ClusterStatus status, fleet.GetClusterStatus());
                        for (const std::string& warning : get_warnings_()) {
                          status.add_warnings(warning);
                        }
                        ASSIGN_OR_RETURN(const std::shared_ptr<LogLeader> logs, logs_.Get());
                        for (const std::string& error : logs->ListLossErrors()) {
                          status.add_warnings(error);
                        }
                        return status;
                      });
  }

  grpc::Status GetIndex(grpc::ServerContext* context, const v1::GetIndexRequest* request,
                        v1::IndexInfo* response) override {
    return HandleCall(*context, Role::kQuery, *response,
                      [&](FleetManager& fleet) { return fleet.GetIndex(request->index()); });
  }

  grpc::Status Publish(grpc::ServerContext* context, const v1::PublishRequest* request,
                       v1::IndexInfo* response) override {
    return HandleCommand(*context, publish_calls_, *request, *response, [&](FleetManager&) {
      std::stop_source stop_source;
      const PeriodicThread cancellation_poller(kCancellationPollInterval, [&] {
        if (context->IsCancelled()) stop_source.request_stop();
      });
      return publish_(*request, stop_source.get_token());
    });
  }

  grpc::Status Rollback(grpc::ServerContext* context, const v1::RollbackRequest* request,
                        v1::IndexInfo* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.Rollback(*request); });
  }

  grpc::Status Release(grpc::ServerContext* context, const v1::ReleaseRequest* request,
                       v1::IndexInfo* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.Release(*request); });
  }

  grpc::Status Unpublish(grpc::ServerContext* context, const v1::UnpublishRequest* request,
                         v1::IndexInfo* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.Unpublish(*request); });
  }

  grpc::Status SetDefaultTag(grpc::ServerContext* context, const v1::SetDefaultTagRequest* request,
                             v1::IndexInfo* response) override {
    return HandleCommand(*context, publish_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.SetDefaultTag(*request); });
  }

  grpc::Status SetDriveQuota(grpc::ServerContext* context, const v1::SetDriveQuotaRequest* request,
                             v1::IndexInfo* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.SetDriveQuota(*request); });
  }

  grpc::Status DropIndex(grpc::ServerContext* context, const v1::DropIndexRequest* request,
                         v1::IndexInfo* response) override {
    return HandleCommand(*context, drop_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.DropIndex(*request); });
  }

  grpc::Status RepairLog(grpc::ServerContext* context, const v1::RepairLogRequest* request,
                         v1::RepairLogResponse* response) override {
    return HandleCommand(*context, drop_calls_, *request, *response,
                         [&](FleetManager& fleet) -> absl::StatusOr<v1::RepairLogResponse> {
                           RETURN_IF_ERROR(fleet.GetIndex(request->index()).status());
                           RETURN_IF_ERROR(CheckNodesFollowRepairs(fleet));
                           ASSIGN_OR_RETURN(const std::shared_ptr<LogLeader> logs, logs_.Get());
                           return logs->RepairLog(request->index(), /*backup=*/nullptr);
                         });
  }

  grpc::Status AdoptStore(grpc::ServerContext* context, const v1::AdoptStoreRequest* request,
                          v1::AdoptStoreResponse* response) override {
    return HandleCommand(
        *context, drop_calls_, *request, *response,
        [&](FleetManager& fleet) -> absl::StatusOr<v1::AdoptStoreResponse> {
          RETURN_IF_ERROR(CheckNodesFollowRepairs(fleet));
          ASSIGN_OR_RETURN(const std::shared_ptr<LogLeader> logs, logs_.Get());
          return fleet.AdoptStore([&](const pb::IndexRecord& backup, bool may_have_successor) {
            return logs->RepairLog(backup.name(), &backup, may_have_successor);
          });
        });
  }

  grpc::Status UpdateDenylist(grpc::ServerContext* context,
                              const v1::UpdateDenylistRequest* request,
                              v1::IndexInfo* response) override {
    return HandleCommand(*context, denylist_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.UpdateDenylist(*request); });
  }

  grpc::Status StreamDenylistUpdate(grpc::ServerContext* context,
                                    grpc::ServerReader<v1::UpdateDenylistRequest>* reader,
                                    v1::IndexInfo* response) override {
    v1::UpdateDenylistRequest request;
    v1::UpdateDenylistRequest chunk;
    while (request.index().empty() && reader->Read(&chunk)) request.MergeFrom(chunk);
    if (request.index().empty() || reader->Read(&chunk)) {
      return {grpc::INVALID_ARGUMENT, "the last request, and no other, must set `index`"};
    }
    return UpdateDenylist(context, &request, response);
  }

  grpc::Status DrainNode(grpc::ServerContext* context, const v1::DrainNodeRequest* request,
                         v1::NodeInfo* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) { return fleet.DrainNode(*request); });
  }

  grpc::Status RemoveNode(grpc::ServerContext* context, const v1::RemoveNodeRequest* request,
                          v1::RemoveNodeResponse* response) override {
    return HandleCommand(*context, other_calls_, *request, *response,
                         [&](FleetManager& fleet) -> absl::StatusOr<v1::RemoveNodeResponse> {
                           RETURN_IF_ERROR(fleet.RemoveNode(*request));
                           return v1::RemoveNodeResponse();
                         });
  }

 private:
  // `method` maps a FleetManager to an absl::StatusOr<Response>.
  template <typename Response, typename Method>
  grpc::Status HandleCall(const grpc::ServerContext& context, Role role, Response& response,
                          Method method) const {
    return ToGrpcStatus([&] {
      RETURN_IF_ERROR(AuthorizeCall(security_, context, role));
      ASSIGN_OR_RETURN(const std::shared_ptr<FleetManager> fleet, fleet_.Get());
      ASSIGN_OR_RETURN(response, method(*fleet));
      return absl::OkStatus();
    }());
  }

  // HandleCall for a method that changes something.
  template <typename Request, typename Response, typename Method>
  grpc::Status HandleCommand(const grpc::ServerContext& context, CommandTracker& tracker,
                             const Request& request, Response& response, Method method) const {
    return HandleCall(context, Role::kAdmin, response,
                      [&](FleetManager& fleet) -> absl::StatusOr<Response> {
                        absl::StatusOr<Response> result;
                        RETURN_IF_ERROR(tracker.RunCommand(request, [&] {
                          result = method(fleet);
                          return result.status();
                        }));
                        return result;
                      });
  }

  const LeaderScoped<FleetManager>& fleet_;
  const LeaderScoped<LogLeader>& logs_;
  const PublishFunction publish_;
  const std::function<std::vector<std::string>()> get_warnings_;
  const Security& security_;
  CommandTracker publish_calls_{64};
  CommandTracker denylist_calls_{64};
  CommandTracker drop_calls_{8};
  // The commands that need no object store.
  CommandTracker other_calls_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateAdminService(
    const LeaderScoped<FleetManager>& fleet, const LeaderScoped<LogLeader>& logs,
    PublishFunction publish, std::function<std::vector<std::string>()> get_warnings,
    const Security& security) {
  return std::make_unique<AdminService>(fleet, logs, std::move(publish), std::move(get_warnings),
                                        security);
}

}  // namespace flashvec
