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
// A query that crashes nodes must not reach all of them.
constexpr size_t kMaxDeliveredAttemptCount = 3;
// Hedges and retries after a refusal add at most 10% to the load. The reserve covers the queries
// that are pending on a node when it stops.
constexpr double kRetriesPerQuery = 0.1;
constexpr double kMaxRetryBudget = 256;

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
    size_t max_pending_query_count, EpochTable& epochs) {
  std::unique_ptr<ClientThread> thread(new ClientThread(max_pending_query_count, epochs));
  std::vector<std::unique_ptr<RpcChannel>> channels;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(channels.emplace_back(), RpcChannel::Create(thread->context_, address,
                                                                 security, {.role = Role::kQuery}));
  }
  thread->nodes_ = std::make_unique<NodeSelector>(std::move(channels), std::random_device()());
  thread->thread_ = std::thread([&context = thread->context_] { context.run(); });
  return thread;
}

ClientThread::ClientThread(size_t max_pending_query_count, EpochTable& epochs)
    : max_pending_query_count_(max_pending_query_count),
      epochs_(epochs),
      work_guard_(context_.get_executor()),
      retry_budget_(kMaxRetryBudget),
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
    for (size_t node = 0; node < nodes_->node_count(); ++node) {
      if (!nodes_->GetChannel(node).IsConnected()) return false;
    }
    return true;
  });
  return asio::post(context_, std::move(check)).get();
}

void ClientThread::Search(v1::SearchRequest request, TimePoint deadline, ResultCallback on_result) {
  asio::post(context_, [this, request = std::move(request), deadline,
                        on_result = std::move(on_result)]() mutable {
    StartQuery(std::move(request), deadline, std::move(on_result));
  });
}

void ClientThread::StartQuery(v1::SearchRequest request, TimePoint deadline,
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
  const uint64_t id = ++last_query_id_;
  Query& query = *(queries_[id] = std::make_unique<Query>(
                       id, std::move(request), std::move(on_result),
                       asio::steady_timer(context_, GetExpiryTime(Clock::now(), deadline))));
  retry_budget_ = std::min(retry_budget_ + kRetriesPerQuery, kMaxRetryBudget);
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

bool ClientThread::StartAttempt(Query& query) {
  const TimePoint now = Clock::now();
  const int64_t timeout_us = (query.timer.expiry() - now) / std::chrono::microseconds(1);
  if (timeout_us <= 0 || query.delivered_attempt_count == kMaxDeliveredAttemptCount) return false;
  const std::optional<size_t> node = nodes_->SelectNode(query.tried_nodes, now);
  if (!node) return false;

  RpcChannel& channel = nodes_->GetChannel(*node);
  if (channel.IsConnected()) ++query.delivered_attempt_count;
  query.request.set_timeout_us(std::min<int64_t>(timeout_us, std::numeric_limits<uint32_t>::max()));
  const CallId call_id =
      channel.Call(pb::NODE_METHOD_SEARCH, query.request,
                   [this, &query, node = *node](const absl::StatusOr<std::string_view>& reply) {
                     HandleReply(query, node, reply);
                   });
  query.tried_nodes.push_back(*node);
  query.pending_attempts.push_back({*node, call_id});
  return true;
}

bool ClientThread::StartBudgetedAttempt(Query& query) {
  if (retry_budget_ < 1 || !StartAttempt(query)) return false;
  retry_budget_ -= 1;
  return true;
}

void ClientThread::HandleReply(Query& query, size_t node,
                               const absl::StatusOr<std::string_view>& reply) {
  query.pending_attempts.erase(std::ranges::find(query.pending_attempts, node, &Attempt::node));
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
  if (absl::IsUnavailable(error)) {
    // A query whose connection failed no longer loads that node, so repeating it needs no budget.
    const bool was_refused = nodes_->GetChannel(node).IsConnected();
    if (was_refused) nodes_->ReportUnavailable(node, Clock::now());
    if (was_refused ? StartBudgetedAttempt(query) : StartAttempt(query)) return;
  }
  // RESOURCE_EXHAUSTED is never retried, but an attempt that is already pending may still succeed.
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
  query.on_result(std::move(result));
  for (const auto& [node, call_id] : query.pending_attempts) {
    nodes_->GetChannel(node).Cancel(call_id);
  }
}

void ClientThread::ScheduleMonitor() {
  // With one node there is nowhere to fail over to.
  if (nodes_->node_count() == 1 || std::exchange(is_monitor_scheduled_, true)) return;
  monitor_timer_.expires_after(kMonitorInterval);
  monitor_timer_.async_wait([this](const asio::error_code&) {
    is_monitor_scheduled_ = false;
    if (queries_.empty()) return;
    HedgeQueriesOfSilentNodes();
    ScheduleMonitor();
  });
}

void ClientThread::HedgeQueriesOfSilentNodes() {
  const TimePoint now = Clock::now();
  bool has_silent_calls = false;
  for (size_t node = 0; node < nodes_->node_count(); ++node) {
    nodes_->DetectSilence(node, now);
    has_silent_calls |=
        nodes_->IsSilent(node) && nodes_->GetChannel(node).GetPendingCallCount() > 0;
  }
  if (!has_silent_calls) return;
  const auto is_silent = [&](const Attempt& attempt) { return nodes_->IsSilent(attempt.node); };
  for (const auto& [id, query] : queries_) {
    if (retry_budget_ < 1) return;
    if (std::ranges::all_of(query->pending_attempts, is_silent) &&
        nodes_->HasResponsiveNode(query->tried_nodes)) {
      StartBudgetedAttempt(*query);
    }
  }
}

}  // namespace flashvec
