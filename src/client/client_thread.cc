#include "client/client_thread.h"

#include <algorithm>
#include <future>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "client/answer_validation.h"
#include "client/cluster_check.h"
#include "client/error_result.h"
#include "client/request_size.h"
#include "client/search_messages.h"
#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// A timer fires late, so it is set early enough for the error to arrive by the deadline.
TimePoint GetExpiryTime(TimePoint now, TimePoint deadline) {
  return deadline - std::clamp<Duration>((deadline - now) / 64, Duration::zero(), milliseconds(5));
}

void PinVersionAndRevision(const v1::GetResponse& response, v1::GetRequest& request) {
  request.set_version(response.version());
  request.set_revision(response.revision());
  request.set_min_epoch(response.epoch());
}

absl::Status CreateCancelledError() { return absl::CancelledError("the client was destroyed"); }

}  // namespace

ClientThread::ClientThread(const ClientOptions& options,
                           const std::shared_ptr<const Security>& security, RouteDirectory& routes)
    : max_pending_query_count_(options.max_pending_query_count / options.thread_count),
      routes_(routes),
      backend_failover_(
          loop_, dispatcher_, options.addresses.size(),
          [create_channel = BindChannelFactory(security)](const std::string& address) {
            return create_channel(address, /*get_cluster_id=*/nullptr);
          }),
      nodes_(loop_, dispatcher_, BindChannelFactory(security)) {}

NodeSet::ChannelFactory ClientThread::BindChannelFactory(std::shared_ptr<const Security> security) {
  return [this, security = std::move(security)](const std::string& address,
                                                std::function<uint64_t()> get_cluster_id) {
    return RpcChannel::Create(context_, address, security,
                              RequireCluster({.role = Role::kQuery}, std::move(get_cluster_id)));
  };
}

absl::StatusOr<std::unique_ptr<ClientThread>> ClientThread::Start(
    const ClientOptions& options, const std::shared_ptr<const Security>& security,
    const std::shared_ptr<const Security>& write_security, RouteDirectory& routes,
    bool reports_addresses) {
  std::unique_ptr<ClientThread> thread(new ClientThread(options, security, routes));
  RETURN_IF_ERROR(thread->nodes_.AddListedAddresses(options.addresses));
  if (options.discover_nodes && reports_addresses) {
    thread->StartReportingAddresses(options.addresses,
                                    write_security != security ? write_security : nullptr);
  } else if (options.discover_nodes) {
    thread->nodes_.StartDiscovery(/*on_change=*/nullptr);
  }
  // The timers of the channels keep the context running.
  thread->thread_ = std::jthread([&context = thread->context_] { context.run(); });
  return thread;
}

void ClientThread::StartReportingAddresses(const std::vector<std::string>& addresses,
                                           std::shared_ptr<const Security> write_security) {
  const NodeSet::AddressCallback report_addresses =
      std::bind_front(&RouteDirectory::SetDiscoveredAddresses, &routes_);
  nodes_.StartDiscovery(
      report_addresses, [this, addresses, report_addresses, security = std::move(write_security)] {
        if (security == nullptr) return;
        write_token_nodes_.emplace(loop_, write_token_dispatcher_, BindChannelFactory(security));
        if (write_token_nodes_->AddListedAddresses(addresses).ok()) {
          write_token_nodes_->StartDiscovery(report_addresses);
        }
      });
}

void ClientThread::CancelQueries() {
  std::packaged_task<void()> cancel([this] {
    is_cancelled_ = true;
    queries_.CancelAll();
  });
  asio::post(context_, std::move(cancel)).wait();
}

bool ClientThread::CheckAllNodes(const std::function<bool(NodeIndex)>& predicate) {
  std::packaged_task<bool()> check(
      [&] { return std::ranges::all_of(*nodes_.GetNodes(), predicate); });
  return asio::post(context_, std::move(check)).get();
}

bool ClientThread::IsFullyConnected() {
  return CheckAllNodes(
      [this](NodeIndex node) { return dispatcher_.GetHealth(node) != Health::kDisconnected; });
}

bool ClientThread::AreNodesIdentified() {
  return CheckAllNodes([this](NodeIndex node) {
    return !nodes_.IsDiscovering() &&
           (nodes_.GetKey(node) || dispatcher_.GetHealth(node) == Health::kDisconnected);
  });
}

absl::Status ClientThread::AdmitRequest(const absl::Status& validity) const {
  if (is_cancelled_) return CreateCancelledError();
  if (!validity.ok() || queries_.GetRunningCount() < max_pending_query_count_) return validity;
  return absl::ResourceExhaustedError("the client has reached its max_pending_query_count");
}

void ClientThread::Search(v1::SearchRequest request, Route route, TimePoint deadline,
                          ResultCallback on_result) {
  asio::post(context_, [this, request = std::move(request), route = std::move(route), deadline,
                        on_result = std::move(on_result)]() mutable {
    if (const absl::Status status = AdmitRequest(ValidateRequestSize(request)); !status.ok()) {
      return on_result(CreateErrorResult(status));
    }
    queries_.AddTask(
        RunQuery(std::move(request), std::move(route), deadline, std::move(on_result)));
  });
}

Task<> ClientThread::RunQuery(v1::SearchRequest request, Route route, TimePoint deadline,
                              ResultCallback on_result) {
  const auto all_nodes = nodes_.GetNodes();
  absl::InlinedVector<NodeIndex, 8> replicas;
  for (const NodeIndex node : *all_nodes) {
    if (absl::c_contains(route.replicas, nodes_.GetKey(node))) replicas.push_back(node);
  }
  absl::Cleanup report_cancellation = [&] { on_result(CreateErrorResult(CreateCancelledError())); };
  v1::SearchResponse response;
  const CallOptions options{.method = pb::NODE_METHOD_SEARCH,
                            .replicas = replicas,
                            .fallback_nodes = *all_nodes,
                            .deadline = GetExpiryTime(loop_.GetTime(), deadline),
                            .waits_for_failover = true};
  const CallResult call = co_await backend_failover_.Call(options, request, response);
  std::move(report_cancellation).Cancel();
  SearchResult result =
      call.status.ok() ? AcceptAnswer(request, route, response) : CreateErrorResult(call.status);
  // AcceptAnswer may have waited for the lock of `routes_`.
  if (result.ok() && loop_.GetTime() > deadline) {
    result = CreateErrorResult(absl::DeadlineExceededError("no answer before the deadline"));
  }
  result.attempt_count = call.attempt_count;
  on_result(std::move(result));
}

void ClientThread::Get(v1::GetRequest request, TimePoint deadline,
                       std::function<void(GetResult)> on_result) {
  asio::post(context_, [this, request = std::move(request), deadline,
                        on_result = std::move(on_result)]() mutable {
    if (const absl::Status status = AdmitRequest(ValidateWriteSize(request.ids_size(), 0));
        !status.ok()) {
      return on_result(CreateErrorResult<GetResult>(status));
    }
    queries_.AddTask(RunGet(std::move(request), deadline, std::move(on_result)));
  });
}

Task<> ClientThread::RunGet(v1::GetRequest request, TimePoint deadline,
                            std::function<void(GetResult)> on_result) {
  absl::Cleanup report_cancellation = [&] {
    on_result(CreateErrorResult<GetResult>(CreateCancelledError()));
  };
  const auto [epoch, revision] = routes_.GetEpochAndRevision(request.index());
  request.set_min_epoch(std::max(request.min_epoch(), epoch));
  request.set_min_revision(std::max(request.min_revision(), revision));
  const TimePoint expiry_time = GetExpiryTime(loop_.GetTime(), deadline);
  int page_row_count = std::max(request.ids_size(), 1);
  absl::StatusOr<v1::GetResponse> response =
      co_await FetchRows(request, expiry_time, &page_row_count);
  while (absl::IsAborted(response.status())) {
    response = co_await FetchRowsConcurrently(request, expiry_time, page_row_count);
    // A node may refuse that many requests at once.
    if (absl::IsAborted(response.status()) || absl::IsResourceExhausted(response.status())) {
      response = co_await FetchRows(request, expiry_time, &page_row_count);
    }
  }
  std::move(report_cancellation).Cancel();
  if (!response.ok()) co_return on_result(CreateErrorResult<GetResult>(response.status()));
  routes_.RecordEpoch(request.index(), response->epoch());
  routes_.RecordRevision(request.index(), response->revision());
  on_result(CreateGetResult(*std::move(response)));
}

Task<absl::StatusOr<v1::GetResponse>> ClientThread::FetchRows(v1::GetRequest request,
                                                              TimePoint deadline,
                                                              int* page_row_count) {
  const auto all_nodes = nodes_.GetNodes();
  const CallOptions options{.method = pb::NODE_METHOD_GET,
                            .fallback_nodes = *all_nodes,
                            .deadline = deadline,
                            .waits_for_failover = true};
  v1::GetResponse response;
  do {
    v1::GetResponse page;
    CO_RETURN_IF_ERROR((co_await backend_failover_.Call(options, request, page)).status);
    const int row_count = page.found_size();
    CO_RETURN_IF_ERROR(AppendPage(request, std::move(page), response));
    request.mutable_ids()->ExtractSubrange(0, row_count, /*elements=*/nullptr);
    if (page_row_count != nullptr && !request.ids().empty()) {
      *page_row_count = std::min(*page_row_count, row_count);
    }
    PinVersionAndRevision(response, request);
  } while (!request.ids().empty());
  co_return response;
}

Task<absl::StatusOr<v1::GetResponse>> ClientThread::FetchRowsConcurrently(v1::GetRequest request,
                                                                          TimePoint deadline,
                                                                          int page_row_count) {
  v1::GetRequest page_request = request;
  page_request.clear_ids();
  CO_ASSIGN_OR_RETURN(v1::GetResponse response, co_await FetchRows(page_request, deadline));
  PinVersionAndRevision(response, page_request);
  // Leaves a margin for rows with larger attributes.
  const int stride = std::max(page_row_count * 3 / 4, 1);
  std::vector<Task<absl::StatusOr<v1::GetResponse>>> pages;
  for (int offset = 0; offset < request.ids_size(); offset += stride) {
    const auto ids = request.ids().begin() + offset;
    page_request.mutable_ids()->Assign(ids, ids + std::min(stride, request.ids_size() - offset));
    pages.push_back(FetchRows(page_request, deadline));
  }
  for (auto& task : pages) {
    CO_ASSIGN_OR_RETURN(v1::GetResponse page, co_await std::move(task));
    CO_RETURN_IF_ERROR(AppendPage(request, std::move(page), response));
  }
  co_return response;
}

SearchResult ClientThread::AcceptAnswer(const v1::SearchRequest& request, const Route& route,
                                        const v1::SearchResponse& response) {
  if (const absl::Status status = ValidateAnswer(request, response); !status.ok()) {
    return CreateErrorResult(status);
  }
  routes_.RecordAnswer(request, route, response);
  return CreateSearchResult(response);
}

}  // namespace flashvec
