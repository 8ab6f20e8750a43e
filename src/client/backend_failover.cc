#include "client/backend_failover.h"

#include <algorithm>
#include <chrono>

#include "flashvec/internal/peer.pb.h"

namespace flashvec {
namespace {

// Bounds the handshakes during an outage in which every node refuses. It allows a load balancer
// to choose the refusing node again several times.
constexpr size_t kMaxConnectionsPerWindow = 8;
constexpr Duration kRateWindow = std::chrono::seconds(2);

constexpr Duration kReplacementTimeout = std::chrono::seconds(10);
constexpr Duration kReplacementPollInterval = std::chrono::milliseconds(1);

}  // namespace

Task<std::optional<pb::GetNodeKeyResponse>> FetchNodeIdentity(Dispatcher& dispatcher,
                                                              NodeIndex node, TimePoint deadline) {
  pb::GetNodeKeyRequest request;
  pb::GetNodeKeyResponse response;
  const CallResult result = co_await dispatcher.Call(
      {.method = pb::NODE_METHOD_GET_NODE_KEY, .replicas = {&node, 1}, .deadline = deadline},
      request, response);
  co_return result.status.ok() ? std::optional(response) : std::nullopt;
}

Task<CallResult> BackendFailover::RunCall(CallOptions options,
                                          Dispatcher::RequestSource prepare_request,
                                          Dispatcher::Message& response) {
  NodeIndex replaced_node = 0;
  for (uint32_t attempt_count = 0;;) {
    const uint64_t initial_replacement_count = replacement_count_;
    CallResult result = co_await dispatcher_.RunCall(options, prepare_request, response);
    attempt_count += result.attempt_count;
    result.attempt_count = attempt_count;
    if (!absl::IsUnavailable(result.status) || attempt_count >= kMaxTotalAttemptCount) {
      co_return result;
    }

    const auto is_replaced = [&] { return replacement_count_ != initial_replacement_count; };
    if (!is_replaced()) StartReplacement(options.method);
    const TimePoint wait_end_time = options.deadline - (options.deadline - loop_.GetTime()) / 2;
    while (!is_replaced() && replacement_task_.IsRunning() && loop_.GetTime() < wait_end_time) {
      co_await loop_.SleepFor(std::min(kReplacementPollInterval, wait_end_time - loop_.GetTime()));
    }
    if (!is_replaced()) co_return result;
    replaced_node = last_replaced_node_;
    options.replicas = {&replaced_node, 1};
    options.fallback_nodes = {};
  }
}

void BackendFailover::StartReplacement(MethodNumber method) {
  if (!replacement_task_.IsRunning()) replacement_task_ = ReplaceRefusingConnection(method);
}

bool BackendFailover::TryReserveConnection() {
  if (loop_.GetTime() >= rate_window_end_time_) {
    rate_window_end_time_ = loop_.GetTime() + kRateWindow;
    window_connection_count_ = 0;
  }
  return ++window_connection_count_ <= kMaxConnectionsPerWindow;
}

Task<> BackendFailover::ReplaceRefusingConnection(MethodNumber method) {
  const auto select_refusing_node = [this, method] {
    for (NodeIndex i = 0; i < node_count_; ++i) {
      probed_node_ = (probed_node_ + 1) % node_count_;
      if (dispatcher_.IsRefusing(probed_node_, method)) return true;
    }
    return false;
  };
  const NodeIndex candidate = node_count_;
  const TimePoint deadline = loop_.GetTime() + kReplacementTimeout;
  while (loop_.GetTime() < deadline && select_refusing_node() && TryReserveConnection()) {
    auto channel = create_channel_(dispatcher_.FindChannel(probed_node_)->address());
    if (!channel.ok()) break;
    dispatcher_.SetChannel(candidate, *std::move(channel));
    const auto refusing = co_await FetchNodeIdentity(dispatcher_, probed_node_, deadline);
    const auto other = co_await FetchNodeIdentity(dispatcher_, candidate, deadline);
    if (!other || (refusing && other->node_key() == refusing->node_key())) continue;
    dispatcher_.SwapChannels(probed_node_, candidate);
    last_replaced_node_ = probed_node_;
    ++replacement_count_;
    break;
  }
  dispatcher_.SetChannel(candidate, nullptr);
}

}  // namespace flashvec
