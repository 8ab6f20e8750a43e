#include "control/fleet/store_mirror.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "storage/objects/object_store.h"
#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kRetryInterval(1);
constexpr std::chrono::minutes kMaxRepairDelay(1);

}  // namespace

StoreMirror::StoreMirror(CatalogSync& sync, ObjectStore& store)
    : sync_(sync), store_(store), thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          const absl::Status status = MirrorNextChange(stop_token);
          {
            const std::lock_guard lock(mutex_);
            last_status_ = status;
            if (!status.ok()) stored_version_.reset();
            version_stored_.NotifyAll();
          }
          if (!status.ok() && SleepUnlessStopped(kRetryInterval, stop_token)) {
            spdlog::warn("cannot copy the catalog to the object store: {}", status.message());
          }
        }
      }) {}

absl::Status StoreMirror::MirrorNextChange(const std::stop_token& stop_token) {
  CatalogVersion version;
  if (stored_version_) {
    const uint64_t stored_digest = SharedVersion::Create(*stored_version_).digest;
    const auto has_changed = [&](const CatalogReplica& replica, LeaseTime) {
      return replica.is_established() && replica.shared_version().digest != stored_digest;
    };
    const bool is_idle = !sync_.WaitUntil(has_changed, kRetryInterval, stop_token);
    if (!GetRestoreError().ok()) repair_time_ = Clock::now();
    if (is_idle && (!repair_time_ || stop_token.stop_requested())) return absl::OkStatus();
    if (cluster_id_ == 0) RETURN_IF_ERROR(ClaimStore());
    const CatalogRecords records = sync_.GetRecords();
    version = GetCatalogVersion(records);
    const bool should_repair = is_idle || Clock::now() >= repair_time_.value_or(TimePoint::max());
    RETURN_IF_ERROR(WriteCatalog(records, should_repair));
  } else {
    if (store_.required_cluster_id() == 0 &&
        sync_.Read(
            [](const CatalogReplica& replica, LeaseTime) { return replica.IsNewCluster(); })) {
      RETURN_IF_ERROR(store_.CreateDirectory());
    }
    ASSIGN_OR_RETURN(version, sync_.MergeStore(store_, stop_token));
  }
  sync_.Update([&](CatalogReplica& replica, LeaseTime) {
    replica.MarkStored(SharedVersion::Create(version));
  });
  const std::lock_guard lock(mutex_);
  stored_version_ = std::move(version);
  return absl::OkStatus();
}

absl::Status StoreMirror::WriteCatalog(const CatalogRecords& records, bool should_repair) {
  const absl::Status status = should_repair ? RepairStoredCatalog(store_, records, *stored_version_)
                                            : WriteStoredCatalog(store_, records, *stored_version_);
  if (absl::IsFailedPrecondition(status) || (status.ok() && should_repair)) {
    const std::lock_guard lock(mutex_);
    restore_error_ = status;
  }
  RETURN_IF_ERROR(status);
  if (should_repair) {
    repair_time_.reset();
  } else if (!repair_time_) {
    repair_time_ = Clock::now() + kMaxRepairDelay;
  }
  return absl::OkStatus();
}

absl::Status StoreMirror::CheckIndexes(const CatalogRecords& records) {
  absl::Status status = CheckStoredIndexes(store_, records);
  const std::lock_guard lock(mutex_);
  if (absl::IsFailedPrecondition(status) && restore_error_.ok()) restore_error_ = status;
  return status;
}

absl::Status StoreMirror::GetRestoreError() {
  const std::lock_guard lock(mutex_);
  return restore_error_;
}

bool StoreMirror::HasStored(const CatalogVersion& version) {
  const std::lock_guard lock(mutex_);
  return stored_version_ && CoversVersion(*stored_version_, version);
}

absl::Status StoreMirror::ClaimStore() {
  ASSIGN_OR_RETURN(uint64_t cluster_id, store_.ReadClusterId());
  if (cluster_id == 0) {
    cluster_id = GenerateRandomId() | 1;
    RETURN_IF_ERROR(store_.WriteClusterId(cluster_id));
  }
  cluster_id_ = cluster_id;
  return absl::OkStatus();
}

absl::Status StoreMirror::GetLastStatus() {
  const std::lock_guard lock(mutex_);
  return last_status_;
}

absl::Status StoreMirror::WaitUntilStored(const CatalogVersion& version, TimePoint deadline,
                                          const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto is_stored = [&] {
    return stored_version_ && CoversVersion(*stored_version_, version);
  };
  if (version_stored_.WaitUntil(lock, stop_token, deadline, is_stored)) return absl::OkStatus();
  if (!restore_error_.ok()) return absl::UnavailableError(restore_error_.message());
  return absl::UnavailableError(
      absl::StrCat("the controller cannot copy the catalog to the object store: ",
                   last_status_.ok() ? "the request has timed out" : last_status_.message()));
}

}  // namespace flashvec
