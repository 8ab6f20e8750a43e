#include "serve/node.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "flashvec/v1/node_service.grpc.pb.h"
#include "flashvec/v1/row_service.grpc.pb.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "flashvec/v1/write_service.grpc.pb.h"
#include "rpc/address.h"
#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_session.h"
#include "rpc/http/http1_session.h"
#include "rpc/native/rpc_server.h"
#include "rpc/write_limits.h"
#include "serve/frontend/grpc_services.h"
#include "serve/frontend/http_api.h"
#include "serve/frontend/native_service.h"
#include "serve/frontend/write_service.h"
#include "serve/state/version_data.h"
#include "serve/threads/serving_thread.h"
#include "util/check_range.h"
#include "util/process_memory.h"
#include "util/status_macros.h"
#include "writelog/head_file.h"
#include "writelog/head_record.h"

namespace flashvec {
namespace {

constexpr size_t kMaxThreadCount = 1024;
constexpr size_t kStoreThreadCount = 64;
constexpr size_t kMaxDescriptorCount = 65536;
// The longest timeout of a query, and the time to send its answer.
constexpr Duration kDrainTimeout = std::chrono::seconds(65);

// A list is cached from 6 to 12 reads a second.
constexpr Duration kCacheDecayPeriod = std::chrono::milliseconds(500);
constexpr uint32_t kCacheHotAccessCount = 6;

absl::StatusOr<std::string> GetAdvertisedAddress(const std::string& bound_address,
                                                 const std::string& advertised_host) {
  ASSIGN_OR_RETURN(HostPort address, ParseHostPort(bound_address));
  if (!advertised_host.empty()) address.host = advertised_host;
  if (address.host == "0.0.0.0" || address.host == "::") {
    return absl::InvalidArgumentError(absl::StrFormat(
        "other nodes cannot connect to %s; set advertised_host", address.ToString()));
  }
  return address.ToString();
}

// A sixteenth of the descriptors is left for files and event loops. Each thread of each other node
// has one incoming connection, and this node has as many outgoing ones.
RpcServerOptions CreateServerOptions(const std::string& address) {
  const size_t descriptor_count = std::min<size_t>(sysconf(_SC_OPEN_MAX), kMaxDescriptorCount);
  const size_t peer_connection_count = descriptor_count * 3 / 16;
  return {.address = address,
          .max_connection_count = descriptor_count * 15 / 16 - peer_connection_count,
          .reserved_connection_count = peer_connection_count,
          .max_write_request_bytes = kMaxWriteRequestBytes};
}

class NodeImpl final : public Node, v1::NodeService::CallbackService {
 public:
  NodeImpl(NodeOptions options, std::shared_ptr<const Security> security)
      : options_(std::move(options)), security_(std::move(security)) {}

  ~NodeImpl() override {
    is_stopping_ = true;
    PublishView();
    if (state_ != nullptr) state_->Withdraw();
    if (rpc_server_ != nullptr) rpc_server_->Shutdown(kDrainTimeout);
    if (grpc_server_ != nullptr) grpc_server_->Shutdown(Duration::zero());
    if (write_service_ != nullptr) write_service_->Stop();
    for (const auto& thread : threads_) thread->Stop();
    http_pools_.WaitUntilIdle();
    // The state outlives the threads, whose views hold its extents, and must not post to them.
    const std::lock_guard lock(view_mutex_);
    published_state_ = nullptr;
  }

  absl::Status Start(EtcdClient& etcd, ObjectStore& store) {
    ASSIGN_OR_RETURN(drives_, DriveArray::Open(options_.drives, options_.state.state_directory /
                                                                    "drive-mount-points"));
    RETURN_IF_ERROR(StartThreads(store));
    RETURN_IF_ERROR(StartWritePath(etcd, store));
    RETURN_IF_ERROR(StartListeners());
    if (options_.state.loader_thread_count == 0) {
      options_.state.loader_thread_count = std::max<size_t>(options_.thread_count, 4);
    }
    options_.state.on_view_change = [this] { PublishView(); };
    ASSIGN_OR_RETURN(state_, NodeState::Start(options_.state, *security_, etcd, store, *drives_));
    published_state_ = state_.get();
    PublishView();
    return absl::OkStatus();
  }

  const v1::NodeAddresses& addresses() const override { return options_.state.addresses; }

  v1::NodeStats GetStats() const override {
    v1::NodeStats stats;
    stats.set_node_id(options_.state.node_id);
    stats.set_uptime_seconds(ToSeconds(Clock::now() - start_time_));
    stats.set_thread_count(threads_.size());
    stats.set_cpu_seconds(GetProcessCpuSeconds());
    stats.set_resident_bytes(GetResidentBytes());
    for (const auto& thread : threads_) thread->counters().AddTo(stats);
    if (const NodeState* state = published_state_) state->AddDriveStats(stats);
    *stats.mutable_recall_audits() = sampler_.GetLastReport().audits();
    return stats;
  }

  absl::Status CheckReadiness() const override {
    if (is_stopping_) return absl::UnavailableError("this node is shutting down");
    const NodeState* state = published_state_;
    if (state == nullptr) return absl::UnavailableError("this node is starting");
    return state->GetView()->CheckReadiness();
  }

 private:
  grpc::ServerUnaryReactor* GetNodeStats(grpc::CallbackServerContext* context,
                                         const v1::GetNodeStatsRequest* /*request*/,
                                         v1::NodeStats* response) override {
    const absl::Status status = AuthorizeCall(*security_, *context, Role::kQuery);
    if (status.ok()) *response = GetStats();
    return FinishCall(*context, status);
  }

  absl::Status StartThreads(ObjectStore& store) {
    RETURN_IF_ERROR(CheckRange("thread_count", options_.thread_count, 1, kMaxThreadCount));
    if (options_.list_cache_bytes > 0) {
      const size_t group_bytes = options_.list_cache_bytes / 4;
      group_cache_ = std::make_unique<GroupCache>(group_bytes);
      cache_ = std::make_unique<ListCache>(
          ListCacheOptions{.capacity_bytes = options_.list_cache_bytes - group_bytes,
                           .decay_period = kCacheDecayPeriod,
                           .hot_access_count = kCacheHotAccessCount,
                           .thread_count = options_.thread_count});
    }
    const ServingThreadOptions thread_options = {
        .security = security_,
        .drives = drives_.get(),
        .drive_reader = options_.drive_reader,
        .cache = cache_.get(),
        .group_cache = group_cache_.get(),
        .report_damaged_list =
            [this](const VersionData& version, ListId list) {
              if (NodeState* state = published_state_) state->ReportDamagedList(version, list);
            },
        .sampler = &sampler_,
        .store = &store,
        .store_pools = {&interactive_store_pool_, &batch_store_pool_}};
    ASSIGN_OR_RETURN(threads_, ServingThread::StartGroup(thread_options, options_.thread_count));
    return absl::OkStatus();
  }

  absl::Status StartWritePath(EtcdClient& etcd, ObjectStore& store) {
    ASSIGN_OR_RETURN(log_client_, LogClient::Create(options_.controller_addresses, *security_));
    std::vector<clockid_t> query_clocks;
    query_clocks.reserve(threads_.size());
    for (const auto& thread : threads_) query_clocks.push_back(thread->GetCpuClock());
    head_file_ = std::make_unique<HeadFile>(options_.state.state_directory / "log-heads", store);
    log_follower_ = std::make_unique<PollingFollower>(
        store, *log_client_, options_.state.node_id,
        [this, &etcd](const std::string& index) {
          return std::max(
              FindLogHead(ReadLogHeads(etcd).value_or(pb::LogHeads()), index).value_or(0),
              head_file_->FindHead(index));
        },
        std::move(query_clocks));
    options_.state.log_follower = log_follower_.get();
    write_service_ =
        std::make_unique<WriteService>(*log_client_, *log_follower_, *head_file_, [this] {
          const NodeState* state = published_state_;
          return state == nullptr ? nullptr : state->GetView();
        });
    return absl::OkStatus();
  }

  std::vector<HttpRoute> CreateHttpRoutes() const {
    std::vector<HttpRoute> routes = {CreateLivenessRoute(),
                                     CreateReadinessRoute([this] { return CheckReadiness(); })};
    if (options_.format_metrics) {
      routes.push_back({"/metrics", kMetricsContentType,
                        [this] { return options_.format_metrics(GetStats()); }});
    }
    return routes;
  }

  absl::Status StartListeners() {
    std::vector<asio::io_context*> contexts;
    contexts.reserve(threads_.size());
    for (const auto& thread : threads_) contexts.push_back(&thread->io());

    grpc_server_ = GrpcServer::StartInProcess({&search_service_, &reflected_write_service_,
                                               &reflected_row_service_, this, &audit_service_,
                                               &sync_service_});
    grpc_server_->SetServing(false);

    RpcService service = CreateNativeService(threads_);
    GrpcSessionOptions grpc_options = {
        .native_methods = {{"/flashvec.v1.SearchService/Search", pb::NODE_METHOD_SEARCH},
                           {"/flashvec.v1.RowService/Get", pb::NODE_METHOD_GET}},
        .relay_channels = grpc_server_->CreateRelayChannels()};
    write_service_->AddMethods(contexts, service, grpc_options);
    grpc_options.http_api = CreateHttpApi(CreateHttpRoutes(), http_pools_, [this] {
      const NodeState* state = published_state_;
      return state == nullptr ? nullptr : state->GetView();
    });
    service.create_http1_session = CreateHttp1SessionFactory(grpc_options.http_api);
    service.create_http2_session = CreateGrpcSessionFactory(std::move(grpc_options));
    ASSIGN_OR_RETURN(rpc_server_, RpcServer::Start(CreateServerOptions(options_.native_address),
                                                   security_, std::move(service), contexts));
    ASSIGN_OR_RETURN(const std::string grpc_address,
                     rpc_server_->AddListener(options_.grpc_address));
    if (!options_.http_address.empty()) {
      RETURN_IF_ERROR(rpc_server_->AddListener(options_.http_address).status());
    }

    v1::NodeAddresses& addresses = options_.state.addresses;
    ASSIGN_OR_RETURN(*addresses.mutable_native(),
                     GetAdvertisedAddress(rpc_server_->address(), options_.advertised_host));
    ASSIGN_OR_RETURN(*addresses.mutable_grpc(),
                     GetAdvertisedAddress(grpc_address, options_.advertised_host));
    addresses.set_peer(addresses.native());
    return absl::OkStatus();
  }

  void PublishView() {
    const std::lock_guard lock(view_mutex_);
    const NodeState* state = published_state_;
    if (state == nullptr) return;
    const std::shared_ptr<const ServingView> view = state->GetView();
    for (const auto& thread : threads_) thread->PostView(view);
    grpc_server_->SetServing(CheckReadiness().ok());
    if (group_cache_ == nullptr) return;
    std::set<uint64_t> list_set_ids;
    for (const auto& [name, index] : view->indexes) {
      for (const auto& [number, version] : index.versions) {
        list_set_ids.insert(version.data->contents_id());
      }
    }
    group_cache_->RetainListSets(std::move(list_set_ids));
  }

  NodeOptions options_;
  const std::shared_ptr<const Security> security_;
  const TimePoint start_time_ = Clock::now();

  std::unique_ptr<DriveArray> drives_;
  std::unique_ptr<ListCache> cache_;
  std::unique_ptr<GroupCache> group_cache_;
  TrafficSampler sampler_{options_.audit};
  std::unique_ptr<LogClient> log_client_;
  std::unique_ptr<HeadFile> head_file_;
  std::unique_ptr<PollingFollower> log_follower_;
  std::unique_ptr<WriteService> write_service_;
  std::mutex view_mutex_;
  std::atomic<bool> is_stopping_ = false;
  // `state_` for other threads: the listeners must be bound before the state can register them.
  std::atomic<NodeState*> published_state_ = nullptr;
  std::unique_ptr<NodeState> state_;
  ThreadPool interactive_store_pool_{kStoreThreadCount};
  ThreadPool batch_store_pool_{kStoreThreadCount};
  std::vector<std::unique_ptr<ServingThread>> threads_;

  HttpThreadPools http_pools_;
  std::unique_ptr<RpcServer> rpc_server_;
  // These receive no calls; they make reflection list the services.
  v1::SearchService::CallbackService search_service_;
  v1::WriteService::CallbackService reflected_write_service_;
  v1::RowService::CallbackService reflected_row_service_;
  AuditService audit_service_{*security_, sampler_};
  CatalogSyncService sync_service_{*security_, published_state_};
  std::unique_ptr<GrpcServer> grpc_server_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> Node::Start(NodeOptions options,
                                                  std::shared_ptr<const Security> security,
                                                  EtcdClient& etcd, ObjectStore& store) {
  auto node = std::make_unique<NodeImpl>(std::move(options), std::move(security));
  RETURN_IF_ERROR(node->Start(etcd, store));
  return node;
}

}  // namespace flashvec
