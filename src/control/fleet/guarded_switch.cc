#include "control/fleet/guarded_switch.h"

#include <algorithm>
#include <memory>
#include <mutex>

#include <absl/strings/str_cat.h>

#include "build/space/space_change.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

// Of each step, since writes wait for the last one, and a rollback must not wait for the store.
constexpr std::chrono::seconds kStoreTimeout(5);

}  // namespace

absl::Status GuardedSwitch::BeginCheck(const pb::IndexRecord& index, const pb::WriteGuard& guard) {
  index_ = index.name();
  guard_ = guard;
  if (!index.has_writes()) return absl::OkStatus();
  const auto head_revision = std::make_shared<uint64_t>();
  const absl::Status status =
      store_calls_.CallWithTimeout(kStoreTimeout, [&store = store_, name = index_, head_revision] {
        const absl::StatusOr<LogRange> log = ReadLogRange(store, name);
        if (log.ok()) *head_revision = log->head_revision;
        return log.status();
      });
  // The check reports a damaged log.
  if (IsMissingOrDamaged(status)) return absl::OkStatus();
  if (!status.ok()) return absl::UnavailableError(status.message());
  checked_revision_ = *head_revision;
  return absl::OkStatus();
}

absl::Status GuardedSwitch::CheckNewWrites() {
  ASSIGN_OR_RETURN(CatalogRecords catalog, editor_.ReadIndex(index_));
  const IndexEntry index = catalog.indexes[index_];
  if (!index->has_writes() || !index->versions().contains(guard_->version())) {
    return absl::OkStatus();
  }
  const auto revision = std::make_shared<uint64_t>(checked_revision_);
  const auto check_records = [&store = store_, index, guard = *guard_, revision]() -> absl::Status {
    ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(store, index->name()));
    const uint64_t first_revision = std::max(*revision, log.start_revision);
    *revision = std::max(first_revision, log.head_revision);
    return ReadLogRecords(
        store, index->name(), first_revision, *revision,
        [&](const pb::WriteRecord& record) { return CheckWriteGuard(*index, guard, record); });
  };
  const absl::Status status = store_calls_.CallWithTimeout(kStoreTimeout, check_records);
  if (!status.ok()) {
    return absl::UnavailableError(absl::StrCat("the writes during the check of version ",
                                               guard_->version(),
                                               " need another check: ", status.message()));
  }
  checked_revision_ = *revision;
  return absl::OkStatus();
}

absl::StatusOr<IndexEntry> GuardedSwitch::CommitEdit(
    absl::FunctionRef<absl::StatusOr<IndexEntry>()> commit) {
  if (!guard_) return commit();
  // Writes wait only for the second call, which has few records to read.
  RETURN_IF_ERROR(CheckNewWrites());
  const std::unique_lock lock(mutexes_.GetMutex(index_), kStoreTimeout);
  if (!lock) return absl::UnavailableError("a write of the index is waiting for the object store");
  RETURN_IF_ERROR(CheckNewWrites());
  return commit();
}

void GuardedSwitch::SetGuard(pb::IndexRecord& index, uint64_t version) const {
  for (auto& [model_tag, tag] : *index.mutable_tags()) {
    if (version == 0 || (tag.pending_version() != version && tag.current_version() != version)) {
      continue;
    }
    tag.clear_write_guard();
    if (!guard_) continue;
    *tag.mutable_write_guard() = *guard_;
    // A compaction may have replaced the checked version.
    tag.mutable_write_guard()->set_version(version);
  }
}

}  // namespace flashvec
