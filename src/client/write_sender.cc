#include "client/write_sender.h"

#include <algorithm>
#include <future>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_format.h>
#include <asio/executor_work_guard.hpp>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "client/cluster_check.h"
#include "client/error_result.h"
#include "client/request_size.h"
#include "flashvec/internal/peer.pb.h"
#include "flashvec/v1/row_service.pb.h"
#include "rpc/native/rpc_channel.h"
#include "rpc/outcome.h"
#include "rpc/write_limits.h"
#include "util/backoff.h"
#include "util/request_id.h"

namespace flashvec {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);
// A larger request may still be uploading when it is overdue.
constexpr size_t kMaxHedgedRequestBytes = size_t{256} << 10;
// A node applies fewer rows in about 2 ms, for which a search can wait.
constexpr int kMinAwaitedRowCount = 256;
// A node waits for a revision for a quarter of this.
constexpr Duration kApplyTimeout = std::chrono::seconds(2);

RpcChannelOptions CreateChannelOptions() {
  return {.role = Role::kQuery,
          .limits = {.max_message_bytes = kMaxWriteRequestBytes,
                     .max_pending_output_bytes = 2 * kMaxWriteRequestBytes}};
}

MethodNumber GetMethod(WriteOperation operation) {
  if (operation == WriteOperation::kUpsert) return pb::NODE_METHOD_UPSERT;
  return operation == WriteOperation::kDelete ? pb::NODE_METHOD_DELETE : pb::NODE_METHOD_UPDATE;
}

bool IsTransient(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

bool HasRows(const v1::WriteRequest& request) {
  return !request.ids().empty() || !request.vectors().empty();
}

// The refusal of one attempt does not keep an earlier one from taking effect.
WriteResult CreateUnknownOutcomeResult(const absl::Status& cause, const v1::WriteRequest& request) {
  if (!HasRows(request)) return CreateErrorResult<WriteResult>(cause);
  auto result = CreateErrorResult<WriteResult>(
      {MarkOutcomeUnknown(cause).code(),
       absl::StrFormat("the outcome of request_id '%s' is unknown: %s", request.request_id(),
                       cause.message())});
  result.is_outcome_unknown = true;
  return result;
}

absl::Status CreateCancelledError() { return absl::CancelledError("the client was destroyed"); }

}  // namespace

WriteSender::WriteSender(const ClientOptions& options, std::shared_ptr<const Security> security,
                         RouteDirectory& routes)
    : max_pending_count_(options.max_pending_query_count),
      listed_address_count_(options.addresses.size()),
      security_(std::move(security)),
      routes_(routes),
      backend_failover_(loop_, dispatcher_, listed_address_count_,
                        [this](const std::string& address) {
                          return RpcChannel::Create(context_, address, security_,
                                                    CreateChannelOptions());
                        }),
      thread_([this, work_guard = asio::make_work_guard(context_)] { context_.run(); }) {}

void WriteSender::CancelWrites() {
  std::packaged_task<void()> cancel([this] {
    is_cancelled_ = true;
    writes_.CancelAll();
  });
  asio::post(context_, std::move(cancel)).wait();
}

void WriteSender::SendWrite(WriteOperation operation, v1::WriteRequest request, TimePoint deadline,
                            ResultCallback on_result) {
  if (request.request_id().empty()) request.set_request_id(GenerateRequestId());
  asio::post(context_, [this, write = PendingWrite{operation, std::move(request), deadline},
                        on_result = std::move(on_result)]() mutable {
    absl::Status status =
        is_cancelled_ ? CreateCancelledError()
                      : ValidateWriteSize(write.request.ids_size(), write.request.ByteSizeLong());
    if (writes_.GetRunningCount() >= max_pending_count_) {
      status.Update(
          absl::ResourceExhaustedError("the client has max_pending_query_count pending writes"));
    }
    if (!status.ok()) return on_result(CreateErrorResult<WriteResult>(status));
    writes_.AddTask(RunWrite(std::move(write), std::move(on_result)));
  });
}

std::vector<NodeIndex> WriteSender::ConnectToNodes() {
  std::map<std::string, NodeIndex> unused_nodes = std::exchange(discovered_nodes_, {});
  std::vector<NodeIndex> nodes;
  for (const std::string& address : routes_.ListAddresses()) {
    const bool is_listed = nodes.size() < listed_address_count_;
    NodeIndex node = nodes.size();
    if (!is_listed) {
      discovered_nodes_.insert(unused_nodes.extract(address));
      const auto [entry, is_new] = discovered_nodes_.try_emplace(address, next_node_);
      next_node_ += is_new;
      node = entry->second;
    }
    nodes.push_back(node);
    if (dispatcher_.FindChannel(node) != nullptr) continue;
    RpcChannelOptions options = CreateChannelOptions();
    if (!is_listed) {
      options = RequireCluster(std::move(options), [this] { return routes_.GetClusterId(); });
    }
    dispatcher_.SetChannel(node, RpcChannel::Create(context_, address, security_, options).value());
  }
  for (const auto& [address, node] : unused_nodes) dispatcher_.SetChannel(node, nullptr);
  return nodes;
}

Task<> WriteSender::RunWrite(PendingWrite write, ResultCallback on_result) {
  absl::Cleanup report_cancellation = [&] {
    on_result(CreateUnknownOutcomeResult(CreateCancelledError(), write.request));
  };
  absl::Status status = co_await DispatchWrite(write);
  for (uint64_t retry_count = 0; IsTransient(status); ++retry_count) {
    const Duration delay = ComputeBackoff(kMinRetryDelay, kMaxRetryDelay, retry_count);
    if (loop_.GetTime() + delay >= write.deadline) break;
    co_await loop_.SleepFor(delay);
    const absl::Status retry_status = co_await DispatchWrite(write);
    // A retry that the deadline interrupts says nothing about the cause.
    if (!absl::IsDeadlineExceeded(retry_status)) status = retry_status;
  }
  if (status.ok() && write.request.ids_size() >= kMinAwaitedRowCount) {
    co_await WaitUntilApplied(write);
  }
  std::move(report_cancellation).Cancel();

  WriteResult result{.revision = write.revision};
  if (status.ok()) {
    routes_.RecordRevision(write.request.index(), write.revision);
  } else {
    result = write.may_take_effect ? CreateUnknownOutcomeResult(status, write.request)
                                   : CreateErrorResult<WriteResult>(status);
  }
  result.attempt_count = write.attempt_count;
  on_result(std::move(result));
}

Task<> WriteSender::WaitUntilApplied(const PendingWrite& write) {
  const TimePoint now = loop_.GetTime();
  const TimePoint deadline = now + std::min(kApplyTimeout, (write.deadline - now) / 2);
  std::vector<Task<>> calls;
  for (const VersionSelector& selector : routes_.ListSelectors(write.request.index())) {
    for (const NodeIndex node : ConnectToNodes()) {
      if (dispatcher_.GetHealth(node) >= Health::kSilent) continue;
      calls.push_back(WaitForRevision(node, selector, write.revision, deadline));
    }
  }
  for (Task<>& call : calls) co_await std::move(call);
}

Task<> WriteSender::WaitForRevision(NodeIndex node, VersionSelector selector, uint64_t revision,
                                    TimePoint deadline) {
  v1::GetRequest request;
  request.set_index(selector.index);
  request.set_model_tag(selector.model_tag);
  request.set_version(selector.version);
  request.set_min_revision(revision);
  v1::GetResponse response;
  co_await dispatcher_.Call(
      {.method = pb::NODE_METHOD_GET, .replicas = {&node, 1}, .deadline = deadline}, request,
      response);
}

Task<absl::Status> WriteSender::DispatchWrite(PendingWrite& write) {
  const std::vector<NodeIndex> all_nodes = ConnectToNodes();
  // Without `replicas`, RESOURCE_EXHAUSTED is not retried: it concerns the index, not the node.
  // A node can answer pings while it is cut off from the leader or the store.
  CallOptions options{.fallback_nodes = all_nodes,
                      .deadline = write.deadline,
                      .allows_hedging = write.request.ByteSizeLong() <= kMaxHedgedRequestBytes,
                      .hedges_only_if_overdue = true};
  const auto is_disconnected = [this](NodeIndex node) {
    return dispatcher_.GetHealth(node) == Health::kDisconnected;
  };
  // A request without effects waits for the connection, so a failure leaves no unknown outcome.
  if (std::ranges::all_of(all_nodes, is_disconnected)) {
    pb::GetNodeKeyRequest request;
    pb::GetNodeKeyResponse response;
    options.method = pb::NODE_METHOD_GET_NODE_KEY;
    const CallResult call = co_await dispatcher_.Call(options, request, response);
    if (!call.status.ok()) co_return call.status;
  }
  CallResult call;
  if (HasRows(write.request)) {
    v1::WriteResponse response;
    options.method = GetMethod(write.operation);
    call = co_await dispatcher_.Call(options, write.request, response);
    write.revision = response.revision();
  } else {
    v1::GetRevisionRequest request;
    request.set_index(write.request.index());
    v1::GetRevisionResponse response;
    options.method = pb::NODE_METHOD_GET_REVISION;
    call = co_await dispatcher_.Call(options, request, response);
    write.revision = response.revision();
  }
  if (absl::IsUnavailable(call.status)) backend_failover_.StartReplacement(options.method);
  write.attempt_count += call.attempt_count;
  write.may_take_effect |= call.may_take_effect;
  co_return call.status;
}

}  // namespace flashvec
