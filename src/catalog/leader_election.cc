#include "catalog/leader_election.h"

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr char kLeaderKey[] = "election/controller";

}  // namespace

absl::StatusOr<std::unique_ptr<Leadership>> Leadership::TryAcquire(
    EtcdClient& client, const std::string& candidate_name, std::chrono::seconds ttl) {
  // Reading first keeps a follower's polling out of etcd's log.
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> leader, client.Get(kLeaderKey));
  if (leader) return absl::AbortedError("the leader is " + leader->value);

  const uint64_t regression_count = client.GetRegressionCount();
  auto leadership = std::make_unique<Leadership>();
  ASSIGN_OR_RETURN(leadership->lease_, EtcdLease::Grant(client, ttl));
  ASSIGN_OR_RETURN(const EtcdRevision revision,
                   client.Commit(EtcdTransaction()
                                     .IfAbsent(kLeaderKey)
                                     .Put(kLeaderKey, candidate_name, leadership->lease_->id())));
  leadership->fence_ = {kLeaderKey, revision, regression_count};
  return leadership;
}

}  // namespace flashvec
