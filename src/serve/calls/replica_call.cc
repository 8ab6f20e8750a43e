#include "serve/calls/replica_call.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/str_format.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Penalties are added to a replica's load to order the replicas. A remote call costs CPU
// time on both nodes, and its load estimate is stale. A node that answered this query's previous
// step is known to be alive.
constexpr Duration kPreferredPenalty = -std::chrono::seconds(1);
constexpr Duration kRemotePenalty = milliseconds(2);
constexpr Duration kUninvolvedPenalty = microseconds(500);
constexpr Duration kFallbackPenalty = std::chrono::minutes(1);
constexpr Duration kStalledPenalty = std::chrono::minutes(2);
constexpr Duration kUnresponsivePenalty = std::chrono::minutes(4);

// One choice in this many ignores a peer's round trip, or a peer that was slow once would never be
// measured again.
constexpr uint64_t kCallsPerExploration = 32;

// A call fails this early, which is about the time to merge and send an answer.
constexpr Duration kErrorMargin = microseconds(200);
constexpr Duration kHedgeMargin = milliseconds(1);
// A replica that is silent or stalled after this many hedge delays has failed, so no hedge budget
// is needed.
constexpr int kHedgeDelaysUntilFailure = 4;

bool IsTimeoutOrOverload(const absl::Status& status) {
  return absl::IsResourceExhausted(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace

pb::ShardRequest& ReplicaCall::Prepare(ShardScope scope, pb::NodeMethod method) {
  Cancel();
  scope_ = std::move(scope);
  method_ = method;
  request_.Clear();
  request_.set_index(scope_.pinned.index->name);
  request_.set_version(scope_.data().version());
  request_.set_list_set_id(scope_.data().list_set_id());
  request_.set_shard(scope_.shard);
  return request_;
}

absl::StatusOr<MemberIndex> ReplicaCall::ChooseReplica(
    LocalExecution local_execution, std::span<const MemberIndex> involved_members, TimePoint now) {
  const auto add_attempts = [&](std::span<const MemberIndex> members, Duration penalty) {
    for (const MemberIndex member : members) {
      if (member == kLocalMember && local_execution != LocalExecution::kIfReplica) continue;
      AddAttempt(member, penalty, involved_members, now);
    }
  };
  add_attempts(scope_.route().replicas, Duration::zero());
  add_attempts(scope_.route().fallback_replicas, kFallbackPenalty);
  if (local_execution == LocalExecution::kTakeOver) {
    AddAttempt(kLocalMember, Duration::zero(), involved_members, now);
  }
  if (scope_.preferred_member.value_or(kLocalMember) != kLocalMember) {
    AddAttempt(*scope_.preferred_member, kPreferredPenalty, involved_members, now);
  }
  if (attempts_.empty()) {
    return absl::UnavailableError(
        absl::StrFormat("no node holds shard %d of version %d of index \"%s\"", scope_.shard,
                        request_.version(), request_.index()));
  }
  std::ranges::sort(attempts_, {}, [](const Attempt& a) { return a.load + a.penalty; });

  // The fault may be in this node's own links, so the client must have time to try another node.
  const Duration remaining_time = scope_.deadline - now;
  if (remaining_time > Duration::zero() &&
      std::ranges::all_of(attempts_, [&](const Attempt& attempt) {
        return attempt.peer != nullptr && attempt.peer->IsSilentFor(remaining_time, now);
      })) {
    return absl::UnavailableError(
        absl::StrFormat("no replica of shard %d responds to this node", scope_.shard));
  }

  const Attempt& best = attempts_.front();
  if (method_ == pb::NODE_METHOD_SCAN_LISTS) {
    RETURN_IF_ERROR(CheckAdmission(best.load, EstimateServiceTime(), remaining_time));
  }
  return best.member;
}

void ReplicaCall::AddAttempt(MemberIndex member, Duration penalty,
                             std::span<const MemberIndex> involved_members, TimePoint now) {
  Attempt attempt{.member = member, .penalty = penalty};
  if (member == kLocalMember) {
    attempt.load = context_.backlog.GetReportedLoad(now);
  } else {
    attempt.peer = context_.peers[member];
    if (attempt.peer == nullptr) return;
    attempt.load = attempt.peer->EstimateLoad(now);
    // The random part spreads the requests over idle replicas.
    attempt.penalty += kRemotePenalty + microseconds(context_.random.NextBelow(100));
    if (context_.random.NextBelow(kCallsPerExploration) != 0) {
      attempt.penalty += attempt.peer->mean_round_trip();
    }
    if (!absl::c_linear_search(involved_members, member)) attempt.penalty += kUninvolvedPenalty;
    if (!attempt.peer->IsResponsive()) attempt.penalty += kUnresponsivePenalty;
  }
  if (ReadsLists() && AreDrivesStalled(attempt, now)) attempt.penalty += kStalledPenalty;
  attempts_.push_back(std::move(attempt));
}

bool ReplicaCall::AreDrivesStalled(const Attempt& attempt, TimePoint now) const {
  return attempt.peer != nullptr ? attempt.peer->AreDrivesStalled()
                                 : context_.AreDrivesStalled(now);
}

bool ReplicaCall::ReadsLists() const {
  return method_ == pb::NODE_METHOD_SCAN_LISTS || method_ == pb::NODE_METHOD_FETCH_LISTS;
}

// Assumes that other nodes are as fast as this one.
Duration ReplicaCall::EstimateServiceTime() const {
  if (!ReadsLists()) return {};
  return context_.backlog.EstimateServiceTime(request_.block_ids_size() *
                                              scope_.data().codec().list_bytes());
}

Duration ReplicaCall::ComputeHedgeDelay(TimePoint now) const {
  const Attempt& latest = attempts_[started_count_ - 1];
  const Duration min_delay =
      kHedgeMargin + (latest.peer != nullptr ? latest.peer->GetRoundTripBound() : Duration::zero());
  if (!ReadsLists()) return min_delay;
  const Duration service_time = EstimateServiceTime();
  const Duration work_time = latest.load + service_time;
  const Duration delay = min_delay + kHedgeMargin + work_time * 3 / 2;
  if (started_count_ == attempts_.size()) return delay;
  const Attempt& next = attempts_[started_count_];
  // A hedge that starts after this cannot finish before the deadline.
  const Duration last_useful_delay =
      scope_.deadline - now - kHedgeMargin - kTickInterval - next.load - service_time -
      (next.peer != nullptr ? next.peer->mean_round_trip() : Duration::zero());
  return std::clamp(last_useful_delay, min_delay + work_time, delay);
}

ShardEndpoint& ReplicaCall::GetEndpoint(const Attempt& attempt) const {
  return attempt.peer != nullptr ? *attempt.peer : *context_.local_endpoint;
}

void ReplicaCall::Start(Callback on_done) {
  on_done_ = std::move(on_done);
  error_ = absl::OkStatus();
  context_.hedge_budget.RecordCall();
  StartTicks();
  StartNextAttempt();
}

void ReplicaCall::StartNextAttempt() {
  const size_t index = started_count_++;
  Attempt& attempt = attempts_[index];
  attempt.start_time = Clock::now();
  attempt.is_running = true;
  hedge_delay_ = ComputeHedgeDelay(attempt.start_time);

  request_.set_timeout_us(
      std::max<int64_t>(0, (scope_.deadline - attempt.start_time) / microseconds(1)));
  attempt.request_id = GetEndpoint(attempt).Send(
      method_, request_, [this, index](absl::StatusOr<pb::ShardResponse*> response) {
        HandleResponse(index, std::move(response));
      });
}

void ReplicaCall::HandleResponse(size_t attempt_index,
                                 absl::StatusOr<pb::ShardResponse*> response) {
  attempts_[attempt_index].is_running = false;
  if (response.ok()) return Finish(std::move(response));
  if (IsTimeoutOrOverload(response.status())) {
    error_ = response.status();
  } else if (!IsTimeoutOrOverload(error_)) {
    error_ = absl::UnavailableError(absl::StrFormat("no replica of shard %d answered: %s",
                                                    scope_.shard, response.status().message()));
  }
  // After a refusal, an unresponsive replica would only turn a quick error into a late one.
  const bool has_useful_attempt =
      started_count_ < attempts_.size() &&
      !(IsTimeoutOrOverload(error_) && attempts_[started_count_].penalty >= kUnresponsivePenalty);
  if (has_useful_attempt) {
    context_.counters.RecordEvent(Event::kFailover);
    StartNextAttempt();
  } else if (std::ranges::none_of(attempts_, &Attempt::is_running)) {
    Finish(error_);
  }
}

void ReplicaCall::OnTick(TimePoint tick_time) {
  const TimePoint expiry_time = scope_.deadline - kErrorMargin;
  if (Clock::now() >= expiry_time) {
    return Finish(absl::DeadlineExceededError(
        absl::StrFormat("shard %d did not answer before the deadline", scope_.shard)));
  }
  RequestTickAt(expiry_time);
  const Attempt& latest = attempts_[started_count_ - 1];
  const Duration elapsed = tick_time - latest.start_time;
  const bool is_stalled = ReadsLists() && AreDrivesStalled(latest, Clock::now());
  const bool is_newly_stalled = is_stalled && latest.penalty < kStalledPenalty;
  if (elapsed < hedge_delay_ && !is_newly_stalled) return;

  const bool is_silent =
      latest.peer != nullptr && elapsed >= hedge_delay_ &&
      !latest.peer->HasSentSince(std::max(latest.start_time, tick_time - hedge_delay_));
  if (is_silent && latest.peer->IsResponsive()) {
    context_.counters.RecordEvent(Event::kPeerSuspected);
    latest.peer->Suspect(Clock::now());
  }
  if (started_count_ == attempts_.size()) return;
  const bool has_failed =
      (is_silent || is_stalled) && elapsed > kHedgeDelaysUntilFailure * hedge_delay_;
  // A hedged fetch would add its bytes to a network that is probably the cause of the delay.
  const bool is_fetch =
      method_ == pb::NODE_METHOD_FETCH_GROUPS || method_ == pb::NODE_METHOD_FETCH_LISTS;
  if (has_failed || (!is_fetch && context_.hedge_budget.TakeHedge())) {
    context_.counters.RecordEvent(Event::kHedge);
    StartNextAttempt();
  }
}

void ReplicaCall::Finish(absl::StatusOr<pb::ShardResponse*> response) {
  Callback on_done = std::move(on_done_);
  // The response may belong to a peer that only these attempts keep alive.
  absl::InlinedVector<std::shared_ptr<Peer>, 3> peers;
  for (const Attempt& attempt : attempts_) peers.push_back(attempt.peer);
  Cancel();
  on_done(std::move(response));
}

void ReplicaCall::Cancel() {
  StopTicks();
  for (const Attempt& attempt : attempts_) {
    if (attempt.is_running) GetEndpoint(attempt).Cancel(attempt.request_id);
  }
  attempts_.clear();
  started_count_ = 0;
  on_done_ = nullptr;
  scope_ = {};
}

}  // namespace flashvec
