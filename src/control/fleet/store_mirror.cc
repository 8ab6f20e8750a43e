#include "control/fleet/store_mirror.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kRetryInterval(1);

}  // namespace

StoreMirror::StoreMirror(CatalogSync& sync, ObjectStore& store)
    : sync_(sync), store_(store), thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          const absl::Status status = MirrorNextChange(stop_token);
          {
            const std::lock_guard lock(mutex_);
            last_status_ = status;
            version_stored_.NotifyAll();
          }
          if (!status.ok() && SleepUnlessStopped(kRetryInterval, stop_token)) {
            spdlog::warn("cannot copy the catalog to the object store: {}", status.message());
          }
        }
      }) {}

absl::Status StoreMirror::MirrorNextChange(const std::stop_token& stop_token) {
  CatalogRecords records;
  if (stored_version_) {
    const auto has_changed = [this](const CatalogReplica& replica, LeaseTime) {
      return replica.version() != stored_version_;
    };
    if (!sync_.WaitUntil(has_changed, kRetryInterval, stop_token)) return absl::OkStatus();
    records = sync_.GetRecords();
    RETURN_IF_ERROR(WriteStoredCatalog(store_, records, *stored_version_));
  } else {
    ASSIGN_OR_RETURN(const StoredCatalog catalog, ReadStoredCatalog(store_));
    sync_.Update([&](CatalogReplica& replica, LeaseTime) { replica.MergeStoredCatalog(catalog); });
    records = catalog.records;
  }
  const std::lock_guard lock(mutex_);
  stored_version_ = GetCatalogVersion(records);
  return absl::OkStatus();
}

absl::Status StoreMirror::WaitUntilStored(const CatalogVersion& version, TimePoint deadline,
                                          const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto is_stored = [&] {
    return stored_version_ && CoversVersion(*stored_version_, version);
  };
  if (version_stored_.WaitUntil(lock, stop_token, deadline, is_stored)) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("the controller cannot copy the catalog to the object store: ",
                   last_status_.ok() ? "the request has timed out" : last_status_.message()));
}

}  // namespace flashvec
