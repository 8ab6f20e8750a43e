#include "control/controller.h"

#include <algorithm>
#include <functional>
#include <future>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "catalog/leader_election.h"
#include "control/builds/build_manager.h"
#include "control/builds/live_traffic.h"
#include "control/builds/services.h"
#include "control/compaction/compactor.h"
#include "control/connectivity_probe.h"
#include "control/dependency_monitor.h"
#include "control/drift/drift_monitor.h"
#include "control/fleet/admin_service.h"
#include "control/fleet/schema_service.h"
#include "control/writes/fleet_write_logs.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/write_limits.h"
#include "util/host_name.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::milliseconds kCampaignInterval(250);
constexpr std::chrono::seconds kTermCheckInterval(1);
constexpr std::chrono::seconds kConnectivityCheckInterval(2);
constexpr std::chrono::milliseconds kShutdownGracePeriod(200);
// Every worker process has a connection.
constexpr int kMaxConnectionCount = 50000;
// A list element has 10 bytes in a record and 8 in its request. Any other attribute value grows by
// at most 3 bytes.
constexpr int kMaxAppendRequestBytes = kMaxWriteRequestBytes / 8 * 10 + (1 << 20);

absl::Status ValidateOptions(const ControllerOptions& options) {
  const BuildControlOptions& build = options.build;
  if (options.leader_ttl < std::chrono::seconds(2)) {
    return absl::InvalidArgumentError("leader_ttl must be at least 2 s");
  }
  if (build.task_lease < std::chrono::milliseconds(500)) {
    return absl::InvalidArgumentError("task_lease must be at least 0.5 s");
  }
  if (build.garbage_collection_interval <= Duration::zero() || build.max_task_failures == 0) {
    return absl::InvalidArgumentError(
        "garbage_collection_interval and max_task_failures must be positive");
  }
  return absl::OkStatus();
}

class ElectedController final : public Controller {
 public:
  ElectedController(ControllerOptions options, std::shared_ptr<const Security> security,
                    EtcdClient& etcd, std::shared_ptr<ObjectStore> store)
      : options_(std::move(options)),
        security_(std::move(security)),
        etcd_(etcd),
        store_(std::move(store)),
        connectivity_(etcd_, *security_, store_),
        dependencies_(etcd_, *store_, options_.etcd_history_retention),
        admin_service_(CreateAdminService(
            fleet_, log_leader_, std::bind_front(&ElectedController::Publish, this),
            [this] { return dependencies_.GetWarnings(); }, *security_)),
        schema_service_(CreateSchemaService(
            fleet_, log_leader_, std::bind_front(&ElectedController::ReadBuildSettings, this),
            *store_, *security_)),
        build_service_(CreateBuildService(builds_, *security_)),
        worker_service_(CreateWorkerService(builds_, *security_)),
        log_service_(CreateLogService(log_leader_, *security_)) {}

  ~ElectedController() override {
    campaign_thread_ = {};
    term_threads_.clear();
    if (server_ != nullptr) server_->Shutdown(kShutdownGracePeriod);
  }

  absl::Status StartListeningAndCampaigning() {
    ASSIGN_OR_RETURN(
        server_,
        GrpcServer::Start({.address = options_.address,
                           .max_cluster_request_bytes = kMaxAppendRequestBytes,
                           .max_connection_count = kMaxConnectionCount},
                          *security_,
                          {admin_service_.get(), schema_service_.get(), build_service_.get(),
                           worker_service_.get(), log_service_.get()}));
    campaign_thread_ = std::jthread([this](const std::stop_token& stop) { RunCampaigns(stop); });
    return absl::OkStatus();
  }

  const std::string& address() const override { return server_->address(); }

 private:
  void RunCampaigns(const std::stop_token& stop_token) {
    // Controllers on different hosts usually have the same wildcard address.
    const std::string name = address() + " on " + GetHostName();
    // Its probes take seconds, which must not delay the replacement of a dead leader.
    const std::jthread standby_thread(
        [this](const std::stop_token& stop) { ReplaceCutOffLeaders(stop); });
    absl::Status previous_status;
    do {
      auto leadership = Leadership::TryAcquire(etcd_, name, options_.leader_ttl);
      const absl::Status status =
          leadership.ok() ? RunTerm(*std::move(leadership), stop_token) : leadership.status();
      if (std::exchange(previous_status, status) != status) {
        spdlog::info("controller {} is not the leader: {}", address(), status.message());
      }
    } while (SleepUnlessStopped(kCampaignInterval, stop_token));
  }

  void ReplaceCutOffLeaders(const std::stop_token& stop_token) {
    const auto measure_rank = [&] { return MeasureStableRank(stop_token); };
    while (SleepUnlessStopped(kConnectivityCheckInterval, stop_token)) {
      if (fleet_.Get().ok() || !Leadership::EndTermOfLowerRank(etcd_, measure_rank).ok()) continue;
      spdlog::warn("ended the term of the leader, which is cut off from the nodes or the store");
    }
  }

  // After an outage that affected all controllers, the leader withdraws its report meanwhile.
  int MeasureStableRank(const std::stop_token& stop_token) {
    const int rank = connectivity_.MeasureRank(/*is_leader=*/false, stop_token).value_or(0);
    if (!SleepUnlessStopped(kConnectivityCheckInterval, stop_token)) return 0;
    return std::min(rank, connectivity_.MeasureRank(/*is_leader=*/false, stop_token).value_or(0));
  }

  void ReportConnectivity(const LeaderFence& fence, const std::stop_token& stop_token) {
    int previous_rank = ConnectivityProbe::kMaxRank;
    std::optional<int> reported_rank = previous_rank;
    while (SleepUnlessStopped(kConnectivityCheckInterval, stop_token)) {
      const int measured_rank =
          connectivity_.MeasureRank(/*is_leader=*/true, stop_token).value_or(previous_rank);
      // One lost probe ends no term.
      const int rank = std::max(measured_rank, std::exchange(previous_rank, measured_rank));
      if (rank == reported_rank || stop_token.stop_requested()) continue;
      const absl::Status status = Leadership::ReportRank(
          etcd_, fence, rank == ConnectivityProbe::kMaxRank ? std::nullopt : std::optional(rank));
      reported_rank = status.ok() ? std::optional(rank) : std::nullopt;
    }
  }

  // Returns the reason why the term ended. Its thread may still wait for calls to the object store,
  // which must not delay the next term.
  absl::Status RunTerm(std::unique_ptr<Leadership> leadership, const std::stop_token& stop_token) {
    std::erase_if(term_threads_, [](const std::future<void>& thread) {
      return thread.wait_for(Duration::zero()) == std::future_status::ready;
    });
    std::promise<absl::Status> end_reason;
    std::future<absl::Status> result = end_reason.get_future();
    term_threads_.push_back(std::async(std::launch::async, &ElectedController::LeadAndStop, this,
                                       std::move(leadership), stop_token, std::move(end_reason)));
    return result.get();
  }

  void LeadAndStop(std::unique_ptr<Leadership> leadership, const std::stop_token& stop_token,
                   std::promise<absl::Status> end_reason) {
    spdlog::info("controller {} is the leader", address());
    std::jthread connectivity_thread(
        [this, fence = leadership->fence()](const std::stop_token& stop) {
          ReportConnectivity(fence, stop);
        });
    const auto fleet =
        FleetManager::Start(options_.fleet, etcd_, leadership->fence(), *store_, *security_);
    fleet_.Exchange(fleet);
    const auto write_logs = std::make_shared<FleetWriteLogs>(etcd_, *store_, fleet);
    log_leader_.Exchange(write_logs->leader());
    const auto traffic = std::make_shared<LiveTraffic>(security_, fleet, *store_);
    BuildControlOptions build_options = options_.build;
    build_options.compaction = options_.compaction;
    const auto builds = BuildManager::Start(build_options, etcd_, leadership->fence(), *store_,
                                            fleet, traffic, write_logs);
    absl::Status status = builds.status();
    std::optional<DriftMonitor> drift_monitor;
    std::optional<Compactor> compactor;
    if (builds.ok()) {
      builds_.Exchange(*builds);
      drift_monitor.emplace(options_.drift, **builds, *traffic);
      compactor.emplace(options_.compaction, **builds, *traffic, *write_logs);
      status = WaitUntilTermEnds(*leadership, stop_token);
    }
    connectivity_thread.request_stop();
    fleet_.Exchange(nullptr);
    builds_.Exchange(nullptr);
    log_leader_.Exchange(nullptr);
    write_logs->leader()->Stop();
    if (stop_token.stop_requested()) write_logs->leader()->StoreHeads().IgnoreError();
    fleet->Stop();
    leadership.reset();
    end_reason.set_value(status);
    drift_monitor.reset();
    compactor.reset();
    if (builds.ok()) (*builds)->Stop();
    write_logs->leader()->WaitUntilStopped();
  }

  absl::StatusOr<v1::IndexInfo> Publish(const v1::PublishRequest& request,
                                        const std::stop_token& stop_token) {
    ASSIGN_OR_RETURN(const std::shared_ptr<BuildManager> builds, builds_.Get());
    return builds->Publish(request, stop_token);
  }

  absl::StatusOr<v1::StartBuildRequest> ReadBuildSettings(const v1::GetBuildRequest& request) {
    ASSIGN_OR_RETURN(const std::shared_ptr<BuildManager> builds, builds_.Get());
    return builds->GetBuildSettings(request);
  }

  absl::Status WaitUntilTermEnds(const Leadership& leadership, const std::stop_token& stop_token) {
    while (SleepUnlessStopped(kTermCheckInterval, stop_token)) {
      if (!leadership.IsHeld()) return absl::UnavailableError("etcd has not confirmed its lease");
      const absl::StatusOr<EtcdRevision> revision =
          etcd_.Commit(EtcdTransaction().IfLeader(leadership.fence()));
      if (absl::IsPermissionDenied(revision.status())) return revision.status();
    }
    return absl::CancelledError("it is shutting down");
  }

  const ControllerOptions options_;
  const std::shared_ptr<const Security> security_;
  EtcdClient& etcd_;
  const std::shared_ptr<ObjectStore> store_;
  ConnectivityProbe connectivity_;
  DependencyMonitor dependencies_;
  LeaderScoped<FleetManager> fleet_;
  LeaderScoped<BuildManager> builds_;
  LeaderScoped<LogLeader> log_leader_;
  const std::unique_ptr<grpc::Service> admin_service_;
  const std::unique_ptr<grpc::Service> schema_service_;
  const std::unique_ptr<grpc::Service> build_service_;
  const std::unique_ptr<grpc::Service> worker_service_;
  const std::unique_ptr<grpc::Service> log_service_;
  std::unique_ptr<GrpcServer> server_;
  // Used only by `campaign_thread_`.
  std::vector<std::future<void>> term_threads_;
  std::jthread campaign_thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Controller>> Controller::Start(
    const ControllerOptions& options, std::shared_ptr<const Security> security, EtcdClient& etcd,
    std::shared_ptr<ObjectStore> store) {
  RETURN_IF_ERROR(ValidateOptions(options));
  auto controller =
      std::make_unique<ElectedController>(options, std::move(security), etcd, std::move(store));
  RETURN_IF_ERROR(controller->StartListeningAndCampaigning());
  return controller;
}

}  // namespace flashvec
