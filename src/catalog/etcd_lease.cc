#include "catalog/etcd_lease.h"

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr int kRefreshesPerTtl = 6;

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
  const TimePoint request_time = Clock::now();
  const absl::Status status = client_.RefreshLease(id_);
  if (status.ok()) confirmed_until_ = request_time + ttl_;
  if (absl::IsNotFound(status)) has_expired_ = true;
}

}  // namespace flashvec
