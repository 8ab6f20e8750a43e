#include "catalog/leader_election.h"

#include <algorithm>
#include <thread>
#include <utility>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::seconds;

constexpr char kLeaderKey[] = "election/controller";
constexpr char kLivenessKey[] = "election/liveness";
constexpr char kRankKey[] = "election/rank";
constexpr std::chrono::milliseconds kExtensionInterval(100);

// The lease and the grace period add up to `ttl`.
seconds GetGracePeriod(seconds ttl) { return std::min(ttl * 2 / 5, seconds(2)); }

absl::StatusOr<std::unique_ptr<EtcdLease>> GrantLivenessLease(EtcdClient& client, seconds ttl) {
  return EtcdLease::Grant(client, ttl - GetGracePeriod(ttl));
}

// Returns ABORTED if there is a live leader. Reading first keeps polling out of etcd's log.
absl::Status EndAbandonedTerm(EtcdClient& client, seconds ttl) {
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> leader, client.Get(kLeaderKey));
  if (!leader) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> liveness, client.Get(kLivenessKey));
  if (liveness) return absl::AbortedError("the leader is " + leader->value);
  std::this_thread::sleep_for(GetGracePeriod(ttl));
  const auto deletion = EtcdTransaction()
                            .IfModRevision(kLeaderKey, leader->mod_revision)
                            .IfAbsent(kLivenessKey)
                            .Delete(kLeaderKey);
  return client.Commit(deletion).status();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Leadership>> Leadership::TryAcquire(
    EtcdClient& client, const std::string& candidate_name, seconds ttl) {
  RETURN_IF_ERROR(EndAbandonedTerm(client, ttl));
  const uint64_t regression_count = client.GetRegressionCount();
  ASSIGN_OR_RETURN(std::unique_ptr<EtcdLease> lease, GrantLivenessLease(client, ttl));
  ASSIGN_OR_RETURN(const EtcdRevision revision,
                   client.Commit(EtcdTransaction()
                                     .IfAbsent(kLeaderKey)
                                     .Put(kLeaderKey, candidate_name)
                                     .Delete(kRankKey)
                                     .Put(kLivenessKey, "", lease->id())));
  return std::unique_ptr<Leadership>(
      new Leadership(client, ttl, {kLeaderKey, revision, regression_count}, std::move(lease)));
}

absl::Status Leadership::EndTermOfLowerRank(EtcdClient& client,
                                            absl::FunctionRef<int()> measure_rank) {
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> report, client.Get(kRankKey));
  int rank = 0;
  if (!report || !absl::SimpleAtoi(report->value, &rank) || measure_rank() <= rank) {
    return absl::AbortedError("the leader has reported no lower rank");
  }
  const auto deletion = EtcdTransaction()
                            .IfModRevision(kRankKey, report->mod_revision)
                            .Delete(kRankKey)
                            .Delete(kLeaderKey);
  return client.Commit(deletion).status();
}

absl::Status Leadership::ReportRank(EtcdClient& client, const LeaderFence& fence,
                                    std::optional<int> rank) {
  EtcdTransaction transaction = rank ? EtcdTransaction().Put(kRankKey, std::to_string(*rank))
                                     : EtcdTransaction().Delete(kRankKey);
  return client.Commit(transaction.IfLeader(fence)).status();
}

Leadership::Leadership(EtcdClient& client, seconds ttl, LeaderFence fence,
                       std::unique_ptr<EtcdLease> lease)
    : client_(client),
      ttl_(ttl),
      fence_(std::move(fence)),
      lease_(std::move(lease)),
      held_until_(lease_->confirmed_until() + GetGracePeriod(ttl)),
      extension_thread_(kExtensionInterval, [this] { ExtendTerm(); }) {}

Leadership::~Leadership() {
  if (!IsHeld()) return;
  // IfLeader would leave the key in a restored snapshot. After a failure, a candidate deletes it.
  client_
      .Commit(
          EtcdTransaction().IfModRevision(kLeaderKey, fence_.create_revision).Delete(kLeaderKey))
      .IgnoreError();
}

void Leadership::ExtendTerm() {
  if (held_until_.load() == TimePoint::min()) return;
  const bool has_term_ended = lease_->HasExpired() && absl::IsPermissionDenied(ReplaceLease());
  held_until_ =
      has_term_ended ? TimePoint::min() : lease_->confirmed_until() + GetGracePeriod(ttl_);
}

absl::Status Leadership::ReplaceLease() {
  ASSIGN_OR_RETURN(std::unique_ptr<EtcdLease> lease, GrantLivenessLease(client_, ttl_));
  RETURN_IF_ERROR(
      client_.Commit(EtcdTransaction().IfLeader(fence_).Put(kLivenessKey, "", lease->id()))
          .status());
  spdlog::warn("etcd ended lease {} of the leader; the term continues with lease {}", lease_->id(),
               lease->id());
  lease_ = std::move(lease);
  return absl::OkStatus();
}

}  // namespace flashvec
