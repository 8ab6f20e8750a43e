#include "control/startup_check.h"

#include <chrono>

#include "catalog/catalog.h"
#include "util/periodic_thread.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kRetryInterval(1);

// The probe needs no token, so its messages have no addresses. The log has the errors.
absl::Status CheckDependencies(EtcdClient& etcd, ObjectStore& store) {
  const absl::StatusOr<Catalog> catalog = ReadCatalog(etcd);
  if (!catalog.ok()) return absl::UnavailableError("this controller cannot read etcd");
  const absl::StatusOr<uint64_t> cluster_id = store.ReadClusterId();
  if (!cluster_id.ok()) return absl::UnavailableError("this controller cannot read store.uri");
  if (*cluster_id == catalog->cluster->cluster_id()) return absl::OkStatus();
  return absl::UnavailableError("etcd and store.uri do not belong to the same cluster");
}

}  // namespace

StartupCheck::StartupCheck(EtcdClient& etcd, ObjectStore& store)
    : thread_([this, &etcd, &store](const std::stop_token& stop_token) {
        do {
          const absl::Status status = CheckDependencies(etcd, store);
          const std::lock_guard lock(mutex_);
          status_ = status;
          if (status.ok()) return;
        } while (SleepUnlessStopped(kRetryInterval, stop_token));
      }) {}

absl::Status StartupCheck::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

}  // namespace flashvec
