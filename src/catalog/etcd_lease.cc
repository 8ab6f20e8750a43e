#include "catalog/etcd_lease.h"

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr int kRefreshesPerTtl = 6;
// etcd's default election timeout.
constexpr Duration kKeepaliveTimeout = std::chrono::seconds(1);

}  // namespace

absl::StatusOr<std::unique_ptr<EtcdLease>> EtcdLease::Grant(EtcdClient& client,
                                                            std::chrono::seconds ttl) {
  const TimePoint request_time = Clock::now();
  ASSIGN_OR_RETURN(const EtcdLeaseId id, client.GrantLease(ttl));
  return std::unique_ptr<EtcdLease>(new EtcdLease(client, id, ttl, request_time));
}

EtcdLease::EtcdLease(EtcdClient& client, EtcdLeaseId id, Duration ttl, TimePoint request_time)
    : client_(client),
      id_(id),
      ttl_(ttl),
      confirmed_until_(request_time + ttl),
      refresh_thread_(ttl / kRefreshesPerTtl, [this] { RefreshLease(); }) {}

EtcdLease::~EtcdLease() {
  // A lease that cannot be revoked ends by itself after its TTL.
  if (IsConfirmed()) client_.RevokeLease(id_).IgnoreError();
}

void EtcdLease::RefreshLease() {
  if (has_expired_) return;
  // Every member forwards a keepalive to etcd's leader. While that one hangs, they all do, and only
  // a request sent after the election succeeds. So requests time out early and follow one another.
  bool has_timed_out = false;
  do {
    const TimePoint request_time = Clock::now();
    const absl::Status status = client_.RefreshLease(id_, IsConfirmed() ? kKeepaliveTimeout : ttl_);
    if (status.ok()) confirmed_until_ = request_time + ttl_;
    if (absl::IsNotFound(status)) has_expired_ = true;
    has_timed_out = !status.ok() && Clock::now() - request_time >= kKeepaliveTimeout;
  } while (has_timed_out && IsConfirmed());
}

}  // namespace flashvec
