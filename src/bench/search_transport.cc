#include "bench/search_transport.h"

#include <atomic>
#include <chrono>
#include <stdexcept>
#include <utility>

#include <spdlog/spdlog.h>

#include "client/answer_validation.h"
#include "client/filter_message.h"
#include "client/request_size.h"
#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/native/channel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr auto kConnectTimeout = std::chrono::seconds(2);
constexpr auto kRoutingTableTimeout = std::chrono::seconds(15);

class NativeTransport final : public SearchTransport {
 public:
  explicit NativeTransport(const ClientOptions& options) : client_(options) {
    client_.WaitUntilConnected(kConnectTimeout);
  }

  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) override {
    client_.SearchAsync(query, std::move(on_result));
  }

  void WaitUntilRoutesLoaded(std::string_view index, std::string_view model_tag,
                             uint64_t version) override {
    if (!client_.WaitUntilRoutesLoaded(index, model_tag, kRoutingTableTimeout, version)) {
      spdlog::warn("the routing table of index {} is not loaded; queries go to any node", index);
    }
  }

 private:
  Client client_;
};

class GrpcTransport final : public SearchTransport {
 public:
  explicit GrpcTransport(std::vector<std::shared_ptr<grpc::Channel>> channels)
      : channels_(std::move(channels)), is_server_current_(channels_.size()) {
    const gpr_timespec deadline = ComputeGrpcDeadline(kConnectTimeout);
    for (const auto& channel : channels_) channel->GetState(/*try_to_connect=*/true);
    for (const auto& channel : channels_) {
      channel->WaitForConnected(deadline);
      stubs_.push_back(v1::SearchService::NewStub(channel));
    }
  }

  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) override {
    const auto call = std::make_shared<Call>();
    call->request.set_index(query.index);
    call->request.mutable_query()->Assign(query.vector.begin(), query.vector.end());
    call->request.set_k(query.k);
    call->request.set_timeout_us(query.timeout.count());
    call->request.set_priority(static_cast<v1::Priority>(query.priority));
    call->request.set_model_tag(query.model_tag);
    call->request.set_version(query.version);
    call->request.set_skip_search(query.skip_search);
    call->request.mutable_exclude_ids()->Assign(query.exclude_ids.begin(), query.exclude_ids.end());
    if (!query.filter.empty()) *call->request.mutable_filter() = CreateFilterMessage(query.filter);
    SetCallTimeout(call->context, query.timeout);
    call->on_result = std::move(on_result);
    const size_t index = SelectChannelIndex();
    const bool needs_probe = RequiresCurrentServer(call->request) && !is_server_current_[index];
    needs_probe ? ProbeAndSendCall(index, call) : SendCall(index, call);
  }

 private:
  struct Call {
    grpc::ClientContext context;
    v1::SearchRequest request;
    v1::SearchResponse response;
    std::function<void(SearchResult)> on_result;
  };

  // Release 0.3.0 added CatalogSyncService together with the fields of RequiresCurrentServer.
  void ProbeAndSendCall(size_t index, const std::shared_ptr<Call>& call) {
    struct Probe {
      grpc::ClientContext context;
      pb::GetDenylistRequest request;
      pb::GetDenylistResponse response;
    };
    const auto probe = std::make_shared<Probe>();
    probe->context.set_deadline(call->context.deadline());
    const auto on_reply = [this, index, call, probe](const grpc::Status& status) {
      const grpc::StatusCode code = status.error_code();
      if (status.ok() || code == grpc::NOT_FOUND || code == grpc::PERMISSION_DENIED) {
        is_server_current_[index] = true;
        SendCall(index, call);
      } else if (code == grpc::UNIMPLEMENTED) {
        const absl::Status error = CreateOutdatedServerError(probe->context.peer());
        call->on_result(MakeResult({grpc::UNAVAILABLE, std::string(error.message())}, {}));
      } else {
        call->on_result(MakeResult(status, {}));
      }
    };
    pb::CatalogSyncService::Stub(channels_[index])
        .async()
        ->GetDenylist(&probe->context, &probe->request, &probe->response, on_reply);
  }

  void SendCall(size_t index, const std::shared_ptr<Call>& call) {
    const auto on_reply = [call](grpc::Status status) {
      if (status.error_code() == grpc::RESOURCE_EXHAUSTED) {
        const absl::Status size_status = ValidateRequestSize(call->request);
        if (!size_status.ok()) status = ToGrpcStatus(size_status);
      }
      if (status.ok()) status = ToGrpcStatus(ValidateAnswer(call->request, call->response));
      if (!status.ok()) call->response.Clear();
      call->on_result(MakeResult(status, call->response));
    };
    stubs_[index]->async()->Search(&call->context, &call->request, &call->response, on_reply);
  }

  static SearchResult MakeResult(const grpc::Status& status, const v1::SearchResponse& response) {
    return {.code = static_cast<ErrorCode>(status.error_code()),
            .error_message = status.error_message(),
            .ids = {response.ids().begin(), response.ids().end()},
            .distances = {response.distances().begin(), response.distances().end()},
            .version = response.version(),
            .epoch = response.epoch(),
            .denylist_revision = response.denylist_revision(),
            .lists_scanned = response.cost().lists_scanned(),
            .drive_reads = response.cost().drive_reads(),
            .drive_bytes_read = response.cost().drive_bytes_read(),
            .node_count = response.cost().node_count(),
            .attempt_count = 1};
  }

  size_t SelectChannelIndex() {
    size_t index = 0;
    for (size_t attempt = 0; attempt < channels_.size(); ++attempt) {
      index = next_index_++ % channels_.size();
      if (channels_[index]->GetState(/*try_to_connect=*/true) == GRPC_CHANNEL_READY) break;
    }
    return index;
  }

  const std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::vector<std::atomic<bool>> is_server_current_;
  std::vector<std::unique_ptr<v1::SearchService::Stub>> stubs_;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectNative(
    const std::vector<std::string>& addresses, const Security& security, size_t thread_count) {
  try {
    return std::make_unique<NativeTransport>(
        ClientOptions{.addresses = addresses,
                      .token = security.GetToken(Role::kQuery),
                      .tls_ca_file = security.options().tls_ca_file,
                      .allow_insecure = security.options().allow_insecure,
                      .thread_count = thread_count});
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectGrpc(
    const std::vector<std::string>& addresses, const Security& security) {
  if (addresses.empty()) return absl::InvalidArgumentError("the list of node addresses is empty");
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(channels.emplace_back(), CreateGrpcChannel(address, security, Role::kQuery));
  }
  return std::make_unique<GrpcTransport>(std::move(channels));
}

}  // namespace flashvec
