#include "control/fleet/catalog_backup.h"

#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "util/hash.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kBackupPrefix = "catalog/indexes";
constexpr absl::Duration kRestoreTimeout = absl::Seconds(10);
constexpr std::chrono::seconds kRetryInterval(1);
// The older copies are the fallback if the newest is corrupt.
constexpr size_t kKeptBackupCount = 3;

// Every record has its own key, so a former leader's late write cannot replace a newer backup.
// The keys of an index sort by change_count.
std::string GetBackupKey(const pb::IndexRecord& index, std::string_view bytes) {
  return absl::StrFormat("%s/%s/%020d-%016x", kBackupPrefix, index.name(), index.change_count(),
                         HashBytes(bytes));
}

// Returns the newest intact backup of each index, by name.
absl::StatusOr<std::map<std::string, pb::IndexRecord>> ReadBackups(ObjectStore& store) {
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(kBackupPrefix));
  std::map<std::string, pb::IndexRecord> backups;
  for (auto object = objects.rbegin(); object != objects.rend(); ++object) {
    const std::vector<std::string> components = absl::StrSplit(object->key, '/');
    if (components.size() != 4 || backups.contains(components[2])) continue;
    ASSIGN_OR_RETURN(const std::string bytes, store.Read(object->key));
    pb::IndexRecord index;
    if (index.ParseFromString(bytes) && GetBackupKey(index, bytes) == object->key) {
      backups[components[2]] = std::move(index);
    } else {
      spdlog::warn("skipping the incomplete or corrupt catalog backup {}", object->key);
    }
  }
  return backups;
}

void AdvanceCounters(pb::IndexRecord& index) {
  constexpr uint64_t kGap = CatalogBackup::kRestoreGap;
  if (IsDropped(index)) index.set_last_dropped_version(index.last_dropped_version() + kGap);
  index.set_last_reserved_version(index.last_reserved_version() + kGap);
  index.set_last_restored_version(index.last_reserved_version());
  index.set_change_count(index.change_count() + kGap);
  index.set_epoch(index.epoch() + kGap);
  index.set_denylist_revision(index.denylist_revision() + kGap);
}

}  // namespace

CatalogBackup::CatalogBackup(CatalogEditor& editor, ObjectStore& store)
    : editor_(editor),
      store_(store),
      thread_([this](const std::stop_token& stop_token) { RunUntilStopped(stop_token); }) {}

absl::Status CatalogBackup::WaitForRestore() {
  if (restored_.WaitForNotificationWithTimeout(kRestoreTimeout)) return absl::OkStatus();
  return absl::UnavailableError(
      "the controller cannot read the catalog backup in the object store");
}

bool CatalogBackup::WaitForFirstAttempt() {
  first_attempt_ended_.WaitForNotificationWithTimeout(kRestoreTimeout -
                                                      absl::FromChrono(Clock::now() - start_time_));
  return restored_.HasBeenNotified();
}

absl::Status CatalogBackup::SaveIndex(const pb::IndexRecord& index) {
  const std::lock_guard lock(save_mutex_);
  uint64_t& saved_change_count = saved_change_counts_[index.name()];
  if (index.change_count() <= saved_change_count) return absl::OkStatus();
  const std::string bytes = index.SerializeAsString();
  const std::string key = GetBackupKey(index, bytes);
  RETURN_IF_ERROR(store_.Write(key, bytes));
  saved_change_count = index.change_count();

  ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                   store_.List(absl::StrCat(kBackupPrefix, "/", index.name())));
  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key > key; });
  for (size_t position = 0; position + kKeptBackupCount < objects.size(); ++position) {
    RETURN_IF_ERROR(store_.Delete(objects[position].key));
  }
  return absl::OkStatus();
}

void CatalogBackup::RunUntilStopped(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const bool is_restored = restored_.HasBeenNotified();
    const absl::Status status = is_restored ? SaveChanges(stop_token) : RestoreCatalog();
    if (!first_attempt_ended_.HasBeenNotified()) first_attempt_ended_.Notify();
    if (!status.ok() && SleepUnlessStopped(kRetryInterval, stop_token)) {
      spdlog::warn("cannot {} the catalog: {}", is_restored ? "back up" : "restore",
                   status.message());
    }
  }
}

absl::Status CatalogBackup::RestoreCatalog() {
  ASSIGN_OR_RETURN(auto backups, ReadBackups(store_));
  // A record cannot be behind its backup in a read that starts after the backup was read.
  ASSIGN_OR_RETURN(Catalog catalog, editor_.ReadUnchecked());
  for (auto& [name, backup] : backups) {
    const CatalogEntry<pb::IndexRecord>& entry = catalog.indexes[name];
    if (entry->change_count() >= backup.change_count()) continue;
    spdlog::warn("restoring index {} at epoch {} from the object store", name, backup.epoch());
    AdvanceCounters(backup);
    ASSIGN_OR_RETURN(const auto restored, editor_.WriteIndex(entry, std::move(backup)));
    RETURN_IF_ERROR(SaveIndex(*restored));
  }
  if (!catalog.IsInitialized()) {
    RETURN_IF_ERROR(
        editor_.Commit(EtcdTransaction().IfAbsent(kClusterKey).Put(kClusterKey, "")).status());
  }
  restored_.Notify();
  return absl::OkStatus();
}

absl::Status CatalogBackup::SaveChanges(const std::stop_token& stop_token) {
  const auto has_changed = [&](const Catalog& copy) { return copy.revision > saved_revision_; };
  ASSIGN_OR_RETURN(const Catalog catalog,
                   editor_.WaitUntil(has_changed, TimePoint::max(), stop_token));
  for (const auto& [name, index] : catalog.indexes) RETURN_IF_ERROR(SaveIndex(*index));
  saved_revision_ = catalog.revision;
  return absl::OkStatus();
}

}  // namespace flashvec
