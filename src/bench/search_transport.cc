#include "bench/search_transport.h"

#include <atomic>
#include <chrono>
#include <stdexcept>
#include <utility>

#include <spdlog/spdlog.h>

#include "client/answer_validation.h"
#include "client/request_size.h"
#include "client/search_messages.h"
#include "flashvec/v1/search.grpc.pb.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_status.h"
#include "rpc/retryable.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr auto kConnectTimeout = std::chrono::seconds(2);
constexpr auto kRoutingTableTimeout = std::chrono::seconds(15);

class NativeTransport final : public SearchTransport {
 public:
  explicit NativeTransport(std::unique_ptr<Client> client) : client_(std::move(client)) {
    client_->WaitUntilConnected(kConnectTimeout);
  }

  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) override {
    client_->SearchAsync(query, std::move(on_result));
  }

  void WaitUntilRoutesLoaded(std::string_view index, std::string_view model_tag,
                             uint64_t version) override {
    if (!client_->WaitUntilRoutesLoaded(index, model_tag, kRoutingTableTimeout, version)) {
      spdlog::warn("the routing table of index {} is not loaded; queries go to any node", index);
    }
  }

 private:
  const std::unique_ptr<Client> client_;
};

class GrpcTransport final : public SearchTransport {
 public:
  explicit GrpcTransport(std::vector<std::shared_ptr<grpc::Channel>> channels)
      : channels_(std::move(channels)) {
    const gpr_timespec deadline = ComputeGrpcDeadline(kConnectTimeout);
    for (const auto& channel : channels_) channel->GetState(/*try_to_connect=*/true);
    for (const auto& channel : channels_) {
      channel->WaitForConnected(deadline);
      stubs_.push_back(v1::SearchService::NewStub(channel));
    }
  }

  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) override {
    const auto call = std::make_shared<Call>();
    SetCallTimeout(call->context, query.timeout);
    call->request = CreateSearchRequest(query);
    call->request.set_timeout_us(query.timeout.count());
    call->on_result = std::move(on_result);
    SendCall(SelectChannelIndex(), call);
  }

 private:
  struct Call {
    grpc::ClientContext context;
    v1::SearchRequest request;
    v1::SearchResponse response;
    std::function<void(SearchResult)> on_result;
  };

  void SendCall(size_t index, const std::shared_ptr<Call>& call) {
    const auto on_reply = [call](grpc::Status status) {
      if (status.error_code() == grpc::RESOURCE_EXHAUSTED) {
        const absl::Status size_status = ValidateRequestSize(call->request);
        if (!size_status.ok()) status = ToGrpcStatus(size_status);
      }
      if (status.ok()) status = ToGrpcStatus(ValidateAnswer(call->request, call->response));
      if (!status.ok()) call->response.Clear();
      SearchResult result = MakeResult(status, call->response);
      result.is_retryable = IsRetryable(status, call->context);
      call->on_result(std::move(result));
    };
    stubs_[index]->async()->Search(&call->context, &call->request, &call->response, on_reply);
  }

  // Only an error of the node has the trailer.
  static bool IsRetryable(const grpc::Status& status, const grpc::ClientContext& context) {
    const auto& trailers = context.GetServerTrailingMetadata();
    const auto trailer = trailers.find("flashvec-is-retryable");
    return trailer == trailers.end() ? CanRetrySucceed(FromGrpcStatus(status))
                                     : trailer->second == "true";
  }

  static SearchResult MakeResult(const grpc::Status& status, const v1::SearchResponse& response) {
    SearchResult result = CreateSearchResult(response);
    result.code = static_cast<ErrorCode>(status.error_code());
    result.error_message = status.error_message();
    result.attempt_count = 1;
    return result;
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
  std::vector<std::unique_ptr<v1::SearchService::Stub>> stubs_;
  std::atomic<size_t> next_index_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> CreateClient(const std::vector<std::string>& addresses,
                                                     const Security& security,
                                                     size_t thread_count) {
  try {
    return std::make_unique<Client>(ClientOptions{
        .addresses = addresses,
        .token = security.GetToken(Role::kQuery),
        .tls_ca_file = security.options().tls_ca_file,
        .allow_insecure = security.options().allow_insecure,
        .thread_count = thread_count,
        .write_token = security.GetToken(Role::kWrite),
        // The caller has the addresses from the controller, or those that the user has chosen.
        .discover_nodes = false});
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

absl::StatusOr<std::unique_ptr<SearchTransport>> ConnectNative(
    const std::vector<std::string>& addresses, const Security& security, size_t thread_count) {
  ASSIGN_OR_RETURN(auto client, CreateClient(addresses, security, thread_count));
  return std::make_unique<NativeTransport>(std::move(client));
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
