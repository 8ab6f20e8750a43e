#include "client/client_thread.h"

#include <algorithm>
#include <future>
#include <limits>
#include <random>
#include <utility>

#include <absl/strings/str_cat.h>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "flashvec/internal/peer.pb.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMonitorInterval = milliseconds(1);
// The monitor visits every pending query, so it runs less often with more than this many.
constexpr size_t kQueriesPerMonitorInterval = 1024;
// A hedge may go to a node whose mean latency is this multiple of the remaining time, because most
// answers are faster than the mean.
constexpr int kHedgeLatencyMultiple = 2;
// A query that crashes nodes must not reach all of them.
constexpr size_t kMaxDeliveredAttemptCount = 3;

// A timer fires late, so it is set early enough for the error to arrive by the deadline.
TimePoint GetExpiryTime(TimePoint now, TimePoint deadline) {
  return deadline - std::clamp<Duration>((deadline - now) / 64, Duration::zero(), milliseconds(5));
}

ErrorCode ToErrorCode(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kCancelled:
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kNotFound:
    case absl::StatusCode::kPermissionDenied:
    case absl::StatusCode::kResourceExhausted:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kUnavailable:
    case absl::StatusCode::kUnauthenticated:
      return static_cast<ErrorCode>(code);
    default:
      return ErrorCode::kInternal;
  }
}

SearchResult CreateCancelledResult() {
  return CreateErrorResult(absl::CancelledError("the client was destroyed"));
}

}  // namespace

SearchResult CreateErrorResult(const absl::Status& error) {
  return {.code = ToErrorCode(error.code()), .error_message = std::string(error.message())};
}

absl::StatusOr<std::unique_ptr<ClientThread>> ClientThread::Start(
    const std::vector<std::string>& addresses, const std::shared_ptr<const Security>& security,
    size_t max_pending_query_count, EpochTable& epochs, RouteDirectory& routes) {
  std::unique_ptr<ClientThread> thread(new ClientThread(max_pending_query_count, epochs, routes));
  std::vector<std::unique_ptr<RpcChannel>> channels;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(channels.emplace_back(), RpcChannel::Create(thread->context_, address,
                                                                 security, {.role = Role::kQuery}));
  }
  thread->nodes_ = std::make_unique<NodeSelector>(std::move(channels), std::random_device()());
  thread->thread_ = std::thread([&context = thread->context_] { context.run(); });
  return thread;
}

ClientThread::ClientThread(size_t max_pending_query_count, EpochTable& epochs,
                           RouteDirectory& routes)
    : max_pending_query_count_(max_pending_query_count),
      epochs_(epochs),
      routes_(routes),
      work_guard_(context_.get_executor()),
      monitor_timer_(context_) {}

ClientThread::~ClientThread() {
  work_guard_.reset();
  if (thread_.joinable()) thread_.join();
}

void ClientThread::CancelQueries() {
  std::packaged_task<void()> cancel([this] {
    while (!queries_.empty()) FinishQuery(*queries_.begin()->second, CreateCancelledResult());
    nodes_.reset();
  });
  asio::post(context_, std::move(cancel)).wait();
}

bool ClientThread::IsFullyConnected() {
  std::packaged_task<bool()> check([this] {
    return std::ranges::all_of(nodes_->links(),
                               [](const NodeLink& link) { return link.channel().IsConnected(); });
  });
  return asio::post(context_, std::move(check)).get();
}

bool ClientThread::IdentifyNodes() {
  std::packaged_task<bool()> identify([this] {
    nodes_->MonitorNodes(Clock::now());
    return std::ranges::all_of(nodes_->links(), [](const NodeLink& link) {
      return link.node_key() || !link.channel().IsConnected();
    });
  });
  return asio::post(context_, std::move(identify)).get();
}

void ClientThread::Search(v1::SearchRequest request, Route route, TimePoint deadline,
                          ResultCallback on_result) {
  asio::post(context_, [this, request = std::move(request), route = std::move(route), deadline,
                        on_result = std::move(on_result)]() mutable {
    StartQuery(std::move(request), std::move(route), deadline, std::move(on_result));
  });
}

void ClientThread::StartQuery(v1::SearchRequest request, Route route, TimePoint deadline,
                              ResultCallback on_result) {
  if (nodes_ == nullptr) {
    on_result(CreateCancelledResult());
    return;
  }
  if (queries_.size() >= max_pending_query_count_) {
    on_result(CreateErrorResult(
        absl::ResourceExhaustedError("the client has reached its max_pending_query_count")));
    return;
  }
  const TimePoint now = Clock::now();
  const uint64_t id = ++last_query_id_;
  Query& query = *(queries_[id] = std::make_unique<Query>(
                       id, std::move(request), std::move(route), std::move(on_result), now,
                       asio::steady_timer(context_, GetExpiryTime(now, deadline))));
  if (!StartAttempt(query)) {
    FailAtDeadline(query);
    return;
  }
  ScheduleMonitor();
  query.timer.async_wait([this, id](const asio::error_code&) {
    if (const auto entry = queries_.find(id); entry != queries_.end()) {
      FailAtDeadline(*entry->second);
    }
  });
}

bool ClientThread::StartAttempt(Query& query, NodeRequirements requirements) {
  const TimePoint now = Clock::now();
  const int64_t timeout_us = (query.timer.expiry() - now) / std::chrono::microseconds(1);
  if (timeout_us <= 0 || query.delivered_attempt_count == kMaxDeliveredAttemptCount) return false;
  requirements.replicas = query.route.replicas;
  requirements.excluded_nodes = query.tried_nodes;
  const std::optional<size_t> node = nodes_->SelectNode(requirements, now);
  if (!node) return false;

  NodeLink& link = nodes_->links()[*node];
  if (link.channel().IsConnected()) ++query.delivered_attempt_count;
  query.request.set_timeout_us(std::min<int64_t>(timeout_us, std::numeric_limits<uint32_t>::max()));
  const CallId call_id = link.channel().Call(
      pb::NODE_METHOD_SEARCH, query.request,
      [this, &query, node = *node](const absl::StatusOr<std::string_view>& reply) {
        HandleReply(query, node, reply);
      });
  query.tried_nodes.push_back(*node);
  query.pending_attempts.push_back({*node, call_id, now});
  return true;
}

bool ClientThread::StartBudgetedAttempt(Query& query, const NodeRequirements& requirements) {
  if (!hedge_policy_.HasBudget() || !StartAttempt(query, requirements)) return false;
  hedge_policy_.SpendBudget();
  return true;
}

bool ClientThread::StartAttemptOnIdleReplica(Query& query, Duration max_latency) {
  return StartBudgetedAttempt(query,
                              {.max_latency = max_latency, .worst_health = NodeHealth::kHealthy});
}

void ClientThread::HandleReply(Query& query, size_t node,
                               const absl::StatusOr<std::string_view>& reply) {
  const TimePoint now = Clock::now();
  const auto* attempt = std::ranges::find(query.pending_attempts, node, &Attempt::node);
  if (reply.ok() || absl::IsDeadlineExceeded(reply.status())) {
    nodes_->RecordLatency(node, now - attempt->send_time, /*is_lower_bound=*/!reply.ok(), now);
  }
  query.pending_attempts.erase(attempt);
  absl::StatusOr<SearchResult> result = reply.ok() ? ParseAnswer(query, *reply) : reply.status();
  if (!result.ok()) {
    HandleError(query, node, result.status());
  } else if (Clock::now() >= query.timer.expiry()) {
    FailAtDeadline(query);
  } else {
    FinishQuery(query, *std::move(result));
  }
}

absl::StatusOr<SearchResult> ClientThread::ParseAnswer(const Query& query, std::string_view reply) {
  if (!response_.ParseFromString(reply) || response_.ids_size() != response_.distances_size()) {
    return absl::InternalError("the node sent a malformed response");
  }
  if (response_.epoch() < query.request.min_epoch()) {
    return absl::UnavailableError(absl::StrCat("the node answered from epoch ", response_.epoch(),
                                               ", but this client has seen epoch ",
                                               query.request.min_epoch()));
  }
  if (response_.epoch() > query.request.min_epoch()) {
    epochs_.RecordEpoch(query.request.index(), response_.epoch());
  }
  if (response_.version() != query.route.version) {
    routes_.RequestRefresh(query.request.index(), query.request.model_tag(),
                           query.request.version());
  }
  if (query.route.region && !response_.cache_replica_keys().empty()) {
    routes_.cache_replicas().RecordReplicas(*query.route.region, response_.cache_replica_keys(),
                                            Clock::now());
  }
  const v1::SearchCost& cost = response_.cost();
  return SearchResult{.ids = {response_.ids().begin(), response_.ids().end()},
                      .distances = {response_.distances().begin(), response_.distances().end()},
                      .version = response_.version(),
                      .epoch = response_.epoch(),
                      .denylist_revision = response_.denylist_revision(),
                      .lists_scanned = cost.lists_scanned(),
                      .drive_reads = cost.drive_reads(),
                      .drive_bytes_read = cost.drive_bytes_read(),
                      .node_count = cost.node_count()};
}

void ClientThread::HandleError(Query& query, size_t node, const absl::Status& error) {
  const TimePoint now = Clock::now();
  NodeLink& link = nodes_->links()[node];
  if (absl::IsUnavailable(error)) {
    // A query whose connection failed no longer loads that node, so repeating it needs no budget.
    const bool was_refused = link.channel().IsConnected();
    if (was_refused) link.RecordUnavailable(now);
    if (was_refused ? StartBudgetedAttempt(query, {}) : StartAttempt(query)) return;
  } else if (absl::IsResourceExhausted(error)) {
    link.RecordOverload(now);
    // Without a route, the overloaded node may be one that every coordinator needs.
    if (!query.route.replicas.empty() && query.pending_attempts.empty() &&
        StartAttemptOnIdleReplica(query, query.timer.expiry() - now)) {
      return;
    }
  }
  // An attempt that is already pending may still succeed.
  const bool is_node_specific = absl::IsUnavailable(error) || absl::IsResourceExhausted(error);
  if (!is_node_specific || query.pending_attempts.empty()) {
    FinishQuery(query, CreateErrorResult(error));
  }
}

void ClientThread::FailAtDeadline(Query& query) {
  FinishQuery(query,
              CreateErrorResult(absl::DeadlineExceededError("no answer within the timeout")));
}

void ClientThread::FinishQuery(Query& query, SearchResult result) {
  const auto entry = queries_.extract(query.id);
  result.attempt_count = query.tried_nodes.size();
  const TimePoint now = Clock::now();
  hedge_policy_.RecordQuery(now - query.start_time, query.timer.expiry() - query.start_time);
  query.on_result(std::move(result));
  for (const auto& [node, call_id, send_time] : query.pending_attempts) {
    nodes_->links()[node].channel().Cancel(call_id);
    nodes_->RecordLatency(node, now - send_time, /*is_lower_bound=*/true, now);
  }
}

void ClientThread::ScheduleMonitor() {
  // With one node there is nowhere to fail over to.
  if (nodes_->links().size() == 1 || std::exchange(is_monitor_scheduled_, true)) return;
  monitor_timer_.expires_after(kMonitorInterval *
                               (1 + queries_.size() / kQueriesPerMonitorInterval));
  monitor_timer_.async_wait([this](const asio::error_code&) {
    is_monitor_scheduled_ = false;
    if (nodes_ == nullptr) return;
    HedgeQueries();
    if (!queries_.empty()) ScheduleMonitor();
  });
}

void ClientThread::HedgeQueries() {
  const TimePoint now = Clock::now();
  nodes_->MonitorNodes(now);
  for (const auto& [id, query] : queries_) {
    if (!hedge_policy_.HasBudget()) return;
    HedgeQueryIfDue(*query, now);
  }
}

void ClientThread::HedgeQueryIfDue(Query& query, TimePoint now) {
  const Duration timeout = query.timer.expiry() - query.start_time;
  const Attempt& latest = query.pending_attempts.back();
  const NodeLink& link = nodes_->links()[latest.node];
  const Duration age = now - latest.send_time;
  const bool is_due =
      link.IsPingOverdue()
          ? age >= HedgePolicy::GetHedgeDelayOfLateNode(timeout, nodes_->typical_latency())
          : age >= hedge_policy_.GetHedgeDelay(timeout) && query.pending_attempts.size() == 1;
  if (!is_due ||
      StartAttemptOnIdleReplica(query, kHedgeLatencyMultiple * (query.timer.expiry() - now))) {
    return;
  }
  // Another node may reach a replica that this client cannot.
  if (link.GetHealth(now) >= NodeHealth::kSilent && link.IsPingOverdue()) {
    StartBudgetedAttempt(query, {.worst_health = NodeHealth::kRefusing});
  }
}

}  // namespace flashvec
