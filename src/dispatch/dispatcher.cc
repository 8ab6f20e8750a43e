#include "dispatch/dispatcher.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <tuple>

#include <absl/container/inlined_vector.h>

#include "rpc/outcome.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// A request that crashes nodes must not reach all of them.
constexpr size_t kMaxDeliveredAttemptCount = 3;
// Covers several reconnections of a channel, of which a load balancer may send some to a dead node.
constexpr Duration kReconnectionTimeout = std::chrono::seconds(1);
// A channel replaces a connection that is silent for this long, unless its process was paused.
constexpr Duration kStaleConnectionAge = std::chrono::seconds(10);
// A slow attempt is checked again after an eighth of its age, and at least after this.
constexpr Duration kMinCheckInterval = microseconds(500);

// A node that still responds is probably working on a hard query, which would take as long on any
// other. It keeps this share of the timeout before a hedge; a later one could not finish.
constexpr double kHedgeDelayShare = 0.55;
// The part of the retry budget that is left to calls whose node has failed or refused, and again
// to those whose node is suspected.
constexpr double kReservedRetryBudget = 64;

// A request is not sent again until its node has been silent for as long as the transfer would take
// at this rate, or for this share of the timeout. An upload pauses after every lost packet.
constexpr double kResendBytesPerSecond = 10e6;
constexpr double kMaxResendDelayShare = 0.25;

// Faster nodes count as equal, or the ones in use could keep an idle node from ever being chosen.
constexpr double kMinSignificantSlowdown = 1.25;

// A timeout is no evidence of congestion if a timer of the call was late by more than this share of
// the timeout: this process stalled, and may not have read the reply.
constexpr double kMaxLocalDelayShare = 0.1;

// Whether another node may answer a request that failed with `error`.
bool IsNodeSpecific(const absl::Status& error) {
  return absl::IsUnavailable(error) || absl::IsResourceExhausted(error) ||
         absl::IsDataLoss(error) || absl::IsUnimplemented(error);
}

// Timeouts within a power of four share a class.
int GetTimeoutClass(Duration timeout) {
  return (std::bit_width(static_cast<uint64_t>(timeout / milliseconds(1)))) / 2;
}

}  // namespace

// The attempts of one call. Destruction cancels those that are pending.
class Dispatcher::PendingCall {
 public:
  PendingCall(Dispatcher& dispatcher, const CallOptions& options, CallClass& call_class,
              const RequestSource& prepare_request, Message& response, TimePoint now)
      : dispatcher_(dispatcher),
        options_(options),
        class_(call_class),
        prepare_request_(prepare_request),
        response_(response),
        timeout_(options.deadline - now),
        now_(now),
        reply_received_(dispatcher.loop_) {}

  ~PendingCall() {
    now_ = dispatcher_.loop_.GetTime();
    bool has_failed_node = false;
    for (const Attempt& attempt : attempts_) {
      if (!attempt.is_pending) continue;
      Endpoint& endpoint = *attempt.endpoint;
      endpoint.channel().Cancel(attempt.call_id);
      // A congested link still delivers bytes.
      has_failed_node |= endpoint.GetHealth(now_) >= Health::kDegraded ||
                         (endpoint.GetHealth(now_) == Health::kSuspected &&
                          endpoint.channel().GetLastReceiveTime() < attempt.send_time);
      // The attempt's age is a lower bound of its latency.
      const double slowdown = class_.ComputeSlowdown(now_ - attempt.send_time);
      if (slowdown > endpoint.GetSlowdown(now_)) endpoint.RecordSlowdown(slowdown, now_);
    }
    using enum CallClass::Outcome;
    CallClass::Outcome outcome = answering_node_ ? kAnswered : kOther;
    if (now_ >= options_.deadline && !has_failed_node) outcome = kTimedOut;
    if (has_process_stalled_) outcome = kDelayedLocally;
    class_.FinishCall(std::min(timeout_, timeout_ - GetRemainingTime()), timeout_, outcome, now_);
  }

  Task<absl::Status> Run() {
    if (options_.fails_fast && AreAllNodesSilent()) {
      co_return absl::UnavailableError("none of them responds to this node");
    }
    if (!StartAttempt(ChooseNode(Health::kDisconnected))) {
      co_return absl::UnavailableError("there is no node to ask");
    }
    TimePoint check_time = now_ + class_.GetPingDelay(timeout_);
    while (true) {
      const TimePoint wakeup_time = std::min(check_time, options_.deadline);
      co_await reply_received_.WaitUntil(wakeup_time);
      now_ = dispatcher_.loop_.GetTime();
      has_process_stalled_ |= now_ - wakeup_time > kMaxLocalDelayShare * timeout_;
      if (now_ >= options_.deadline) {
        co_return absl::DeadlineExceededError("no answer before the deadline");
      }
      if (answering_node_) co_return absl::OkStatus();
      for (const auto& [endpoint, error] : std::exchange(failures_, {})) {
        if (!IsNodeSpecific(error)) co_return error;
        RetryAfterError(*endpoint, error);
      }
      const auto latest =
          std::ranges::find(attempts_.rbegin(), attempts_.rend(), true, &Attempt::is_pending);
      if (latest == attempts_.rend()) {
        if (!ContinueFailover()) co_return error_;
        const Duration elapsed = timeout_ - GetRemainingTime();
        check_time =
            now_ + (attempts_.back().is_pending ? class_.GetPingDelay(timeout_)
                                                : std::max(kMinCheckInterval, elapsed / 8));
        if (now_ < GetHalfTimeoutTime()) check_time = std::min(check_time, GetHalfTimeoutTime());
        continue;
      }
      const Duration age = now_ - latest->send_time;
      HedgeIfSlow(*latest->endpoint, age);
      check_time = now_ + std::max(kMinCheckInterval, age / 8);
    }
  }

  CallResult Finish(absl::Status status) const {
    return {std::move(status), answering_node_.value_or(0), static_cast<uint32_t>(attempts_.size()),
            std::ranges::any_of(attempts_, &Attempt::may_take_effect)};
  }

 private:
  struct Attempt {
    NodeIndex node = 0;
    std::shared_ptr<Endpoint> endpoint;
    CallId call_id = kNoCallId;
    TimePoint send_time;
    // Sent on an established connection, so it may have cost the node work.
    bool is_delivered = false;
    bool is_pending = true;
    bool has_connection_failed = false;
    bool has_unavailable_reply = false;
    bool may_take_effect = true;
  };
  struct Choice {
    Health health = Health::kHealthy;
    double cost = 0;
    NodeIndex node = 0;
  };

  Duration GetRemainingTime() const { return options_.deadline - now_; }
  TimePoint GetHalfTimeoutTime() const { return options_.deadline - timeout_ / 2; }

  // Only a first attempt probes an open circuit, because it has the time for a failover.
  Health GetHealthForCall(const Endpoint& endpoint) const {
    const bool is_refusing = attempts_.empty() ? endpoint.IsBackingOff(options_.method, now_)
                                               : endpoint.IsCircuitOpen(options_.method);
    const Health health = endpoint.GetHealth(now_);
    return is_refusing ? std::max(health, Health::kDegraded) : health;
  }

  // A new connection may lead to a restarted node or, through a load balancer, to another one.
  bool HasTried(NodeIndex node, const Endpoint& endpoint) const {
    return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
      return attempt.node == node &&
             !(attempt.has_connection_failed && endpoint.channel().IsConnected());
    });
  }

  // Whether the attempt's node replied UNAVAILABLE, and has given no other reply since.
  bool IsStillRefusing(const Attempt& attempt) const {
    return !attempt.is_pending && !attempt.has_connection_failed &&
           attempt.endpoint->IsCircuitOpen(options_.method);
  }

  bool HasAttemptsLeft() const {
    size_t total_count = 0;
    size_t exempt_count = 0;
    for (const Attempt& attempt : attempts_) {
      if (!attempt.is_delivered) continue;
      ++total_count;
      const Health health = attempt.endpoint->GetHealth(now_);
      exempt_count += attempt.is_pending ? health == Health::kSuspected || health == Health::kSilent
                                         : options_.waits_for_failover && IsStillRefusing(attempt);
    }
    return total_count < kMaxTotalAttemptCount &&
           total_count - exempt_count < kMaxDeliveredAttemptCount;
  }

  double EstimateLatencySeconds(const Endpoint& endpoint, double min_slowdown) const {
    return ToSeconds(class_.mean_latency()) * std::max(endpoint.GetSlowdown(now_), min_slowdown) +
           ToSeconds(endpoint.GetLoad(now_));
  }

  // Returns the healthiest and then cheapest of `nodes` that is eligible and has not been tried.
  // It compares only a few healthy ones, so that callers do not all move to the same node.
  std::optional<Choice> ChooseAmong(std::span<const NodeIndex> nodes, Health worst_health,
                                    bool must_meet_deadline = false) const {
    constexpr int kMaxComparedCount = 8;
    std::optional<Choice> best;
    const size_t offset = dispatcher_.random_.NextBelow(nodes.size());
    int healthy_count = 0;
    for (size_t i = 0; i < nodes.size() && healthy_count < kMaxComparedCount; ++i) {
      const NodeIndex node = nodes[(offset + i) % nodes.size()];
      const Endpoint* endpoint = dispatcher_.FindEndpoint(node);
      if (endpoint == nullptr || HasTried(node, *endpoint)) continue;
      // The latency reflects all callers, but lags; the pending calls are immediate.
      const double cost = EstimateLatencySeconds(*endpoint, kMinSignificantSlowdown) *
                          (1.0 + endpoint->channel().GetPendingCallCount());
      const Choice choice{GetHealthForCall(*endpoint), cost, node};
      if (choice.health > worst_health) continue;
      if (must_meet_deadline &&
          EstimateLatencySeconds(*endpoint, 0) > ToSeconds(GetRemainingTime())) {
        continue;
      }
      if (choice.health == Health::kHealthy) ++healthy_count;
      if (!best || std::tie(choice.health, choice.cost) < std::tie(best->health, best->cost)) {
        best = choice;
      }
    }
    return best;
  }

  // A suspected replica is better than a fallback node, which may have to ask that same replica.
  std::optional<Choice> ChooseNode(Health worst_health) const {
    const std::optional<Choice> replica = ChooseAmong(options_.replicas, worst_health);
    if (replica && replica->health <= Health::kSuspected) return replica;
    const std::optional<Choice> fallback = ChooseAmong(options_.fallback_nodes, worst_health);
    return fallback && (!replica || fallback->health < replica->health) ? fallback : replica;
  }

  bool AreAllNodesSilent() const {
    const auto is_silent = [this](NodeIndex node) {
      const Endpoint* endpoint = dispatcher_.FindEndpoint(node);
      return endpoint == nullptr || (endpoint->GetHealth(now_) >= Health::kSilent &&
                                     endpoint->channel().GetSilenceDuration(now_) > timeout_);
    };
    return std::ranges::all_of(options_.replicas, is_silent) &&
           std::ranges::all_of(options_.fallback_nodes, is_silent);
  }

  bool StartAttempt(std::optional<Choice> choice) {
    if (!choice || !HasAttemptsLeft()) return false;
    const std::shared_ptr<Endpoint>& endpoint = dispatcher_.endpoints_[choice->node];
    const auto timeout_us =
        std::clamp<int64_t>(GetRemainingTime() / microseconds(1), 1, UINT32_MAX);
    const Message& request = prepare_request_(timeout_us);
    const CallId call_id = endpoint->channel().Call(
        options_.method, request, [this, index = attempts_.size()](const auto& reply) {
          RecordReply(attempts_[index], reply);
        });
    request_bytes_ = request.GetCachedSize();
    const TimePoint receive_time = endpoint->channel().GetLastReceiveTime();
    const bool is_stale = receive_time != TimePoint() && now_ - receive_time > kStaleConnectionAge;
    attempts_.push_back({choice->node, endpoint, call_id, now_,
                         /*is_delivered=*/choice->health != Health::kDisconnected && !is_stale});
    endpoint->RecordRequest(options_.method, now_);
    return true;
  }

  // `cost` is taken from the retry budget.
  void StartFurtherAttempt(std::optional<Choice> choice, DispatchEvent event, double cost) {
    if (class_.retry_budget() < cost || !StartAttempt(choice)) return;
    class_.SpendRetryBudget(cost);
    dispatcher_.on_event_(event);
  }

  void RecordReply(Attempt& attempt, const absl::StatusOr<std::string_view>& reply) {
    attempt.is_pending = false;
    attempt.may_take_effect = reply.ok() || IsOutcomeUnknown(reply.status());
    if (answering_node_) return;
    reply_received_.Notify();
    Endpoint& endpoint = *attempt.endpoint;
    const TimePoint now = dispatcher_.loop_.GetTime();
    attempt.has_connection_failed = !reply.ok() && !endpoint.channel().IsConnected();
    if (attempt.has_connection_failed) {
      reconnection_deadline_ = std::max(
          reconnection_deadline_, endpoint.RecordConnectionFailure(now) + kReconnectionTimeout);
    } else {
      attempt.has_unavailable_reply = absl::IsUnavailable(reply.status());
      endpoint.RecordReply(options_.method, reply.status(), now);
    }
    if (reply.ok() && response_.ParseFromString(*reply)) {
      answering_node_ = attempt.node;
      class_.RecordAnswerLatency(now - attempt.send_time);
    } else {
      failures_.emplace_back(&endpoint,
                             reply.ok() ? absl::DataLossError("malformed reply") : reply.status());
    }
    if (answering_node_ || absl::IsDeadlineExceeded(reply.status())) {
      endpoint.RecordSlowdown(class_.ComputeSlowdown(now - attempt.send_time), now);
    }
  }

  void RetryAfterError(Endpoint& endpoint, const absl::Status& error) {
    if (absl::IsResourceExhausted(error)) {
      error_ = error;
      // A fallback node would probably need the overloaded one.
      return StartFurtherAttempt(
          ChooseAmong(options_.replicas, Health::kHealthy, /*must_meet_deadline=*/true),
          DispatchEvent::kFailover, /*cost=*/1);
    }
    if (!absl::IsResourceExhausted(error_)) error_ = absl::UnavailableError(error.message());
    const bool is_connected = endpoint.channel().IsConnected();
    StartFurtherAttempt(ChooseNode(Health::kDisconnected), DispatchEvent::kFailover,
                        /*cost=*/is_connected ? 1 : 0);
  }

  // For a call without a pending attempt: starts one if that has become possible. Returns false if
  // the call must fail.
  bool ContinueFailover() {
    if (!options_.waits_for_failover || !absl::IsUnavailable(error_) || !HasAttemptsLeft() ||
        has_used_free_failover_) {
      return false;
    }
    const bool is_first_half = now_ < GetHalfTimeoutTime();
    const std::optional<Choice> choice = ChooseNode(Health::kSuspected);
    if (attempts_.back().has_connection_failed) {
      StartFurtherAttempt(ChooseNode(Health::kDegraded), DispatchEvent::kFailover, /*cost=*/0);
    } else if (choice && attempts_.back().has_unavailable_reply) {
      // As for a silent node, an empty budget only delays the failover, even if the node answers
      // for other indexes. If all nodes have recently refused, there is no `choice`.
      StartFurtherAttempt(choice, DispatchEvent::kFailover, /*cost=*/is_first_half ? 1 : 0);
      has_used_free_failover_ = !is_first_half;
      return true;
    }
    return attempts_.back().is_pending || (is_first_half && now_ < reconnection_deadline_);
  }

  bool MayBeReceivingRequest(const Endpoint& endpoint) const {
    const Duration resend_time = FromSeconds(request_bytes_ / kResendBytesPerSecond);
    const Duration silence = endpoint.channel().GetSilenceDuration(now_);
    return resend_time > kFailureTimeout && endpoint.channel().IsConnected() &&
           silence < resend_time && silence < kMaxResendDelayShare * timeout_;
  }

  // `endpoint` has had the latest pending attempt for `age`.
  void HedgeIfSlow(Endpoint& endpoint, Duration age) {
    endpoint.PingIfSilent(class_.GetPingDelay(timeout_), now_);
    const Health health =
        MayBeReceivingRequest(endpoint) ? Health::kHealthy : endpoint.GetHealth(now_);
    if (health >= Health::kSilent || (health == Health::kDegraded && age >= kFailureTimeout)) {
      const Health better_health =
          health == Health::kDegraded ? Health::kSuspected : Health::kDegraded;
      // An empty budget may delay this, but must not leave the call on a failed node for good.
      return StartFurtherAttempt(ChooseNode(better_health), DispatchEvent::kHedge,
                                 /*cost=*/age < timeout_ / 2 ? 1 : 0);
    }
    if (!options_.allows_hedging || class_.IsCongested()) return;
    const bool is_overdue = age >= kHedgeDelayShare * timeout_;
    if (options_.hedges_only_if_overdue && !is_overdue) return;
    // A node's estimate follows the sizes of its last few queries, so some node always seems fast.
    const bool may_hedge_finish = class_.mean_latency() <= GetRemainingTime();
    if (health == Health::kHealthy && !(is_overdue && may_hedge_finish)) return;
    if (class_.retry_budget() < kReservedRetryBudget * (health == Health::kHealthy ? 2 : 1)) return;
    // Of two suspected nodes, either may be the first to resume.
    StartFurtherAttempt(
        ChooseAmong(options_.replicas.empty() ? options_.fallback_nodes : options_.replicas,
                    is_overdue ? Health::kSuspected : Health::kHealthy,
                    /*must_meet_deadline=*/health == Health::kHealthy),
        DispatchEvent::kHedge, /*cost=*/1);
  }

  Dispatcher& dispatcher_;
  const CallOptions& options_;
  CallClass& class_;
  const RequestSource& prepare_request_;
  Message& response_;
  const Duration timeout_;
  // When the call last resumed.
  TimePoint now_;
  bool has_process_stalled_ = false;
  int request_bytes_ = 0;

  absl::InlinedVector<Attempt, 2> attempts_;
  TimePoint reconnection_deadline_;
  bool has_used_free_failover_ = false;
  Signal reply_received_;
  std::optional<NodeIndex> answering_node_;
  // The errors that Run has not yet seen, and what it returns if no attempt is left.
  std::vector<std::pair<Endpoint*, absl::Status>> failures_;
  absl::Status error_;
};

void Dispatcher::SetChannel(NodeIndex node, std::unique_ptr<Channel> channel) {
  if (node >= endpoints_.size()) endpoints_.resize(node + 1);
  endpoints_[node] = channel != nullptr ? std::make_shared<Endpoint>(std::move(channel)) : nullptr;
}

bool Dispatcher::IsRefusing(NodeIndex node, MethodNumber method) const {
  const Endpoint* endpoint = FindEndpoint(node);
  return endpoint != nullptr && endpoint->channel().IsConnected() &&
         endpoint->IsCircuitOpen(method);
}

const Channel* Dispatcher::FindChannel(NodeIndex node) const {
  const Endpoint* endpoint = FindEndpoint(node);
  return endpoint != nullptr ? &endpoint->channel() : nullptr;
}

Health Dispatcher::GetHealth(NodeIndex node) const {
  const Endpoint* endpoint = FindEndpoint(node);
  return endpoint != nullptr ? endpoint->GetHealth(loop_.GetTime()) : Health::kDisconnected;
}

std::optional<NodeIndex> Dispatcher::FindLeastLoadedNode(std::span<const NodeIndex> nodes,
                                                         Duration max_load,
                                                         Duration max_round_trip) {
  if (nodes.empty()) return std::nullopt;
  const TimePoint now = loop_.GetTime();
  std::optional<NodeIndex> best_node;
  // The report may be older than the pending calls.
  std::pair<size_t, Duration> best_cost;
  const size_t offset = random_.NextBelow(nodes.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    const NodeIndex node = nodes[(offset + i) % nodes.size()];
    const Endpoint* endpoint = FindEndpoint(node);
    if (endpoint == nullptr || endpoint->GetHealth(now) != Health::kHealthy) continue;
    if (endpoint->channel().GetRoundTripTime() > max_round_trip) continue;
    const std::pair cost(endpoint->channel().GetPendingCallCount(), endpoint->GetLoad(now));
    if (cost.second > max_load || (best_node && cost >= best_cost)) continue;
    best_node = node;
    best_cost = cost;
  }
  return best_node;
}

Task<CallResult> Dispatcher::RunCall(CallOptions options, RequestSource prepare_request,
                                     Message& response) {
  const TimePoint now = loop_.GetTime();
  if (now >= options.deadline) {
    co_return {.status = absl::DeadlineExceededError("the deadline passed before the request")};
  }
  CallClass& call_class = call_classes_[{options.method, GetTimeoutClass(options.deadline - now)}];
  if (!call_class.TryStartCall(now)) {
    co_return {.status = absl::ResourceExhaustedError(
                   "overloaded: many recent requests with a similar timeout timed out")};
  }
  PendingCall call(*this, options, call_class, prepare_request, response, now);
  co_return call.Finish(co_await call.Run());
}

}  // namespace flashvec
