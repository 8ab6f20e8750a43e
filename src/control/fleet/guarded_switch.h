// Extends the checks of missing_upserts.h up to the switch to a version: the edit that begins the
// switch also sets a pb::WriteGuard, and no write is committed between the check and that edit.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "control/fleet/background_calls.h"
#include "control/fleet/catalog_editor.h"
#include "writelog/write_guard.h"

namespace flashvec {

// For one attempt of a command. Not thread-safe.
class GuardedSwitch {
 public:
  // The references must outlive the object, and `store` also `store_calls`.
  GuardedSwitch(ObjectStore& store, BackgroundCalls& store_calls, CatalogEditor& editor,
                CommitMutexes& commit_mutexes)
      : store_(store), store_calls_(store_calls), editor_(editor), mutexes_(commit_mutexes) {}

  // Precedes the check of the log. Without this call, the switch has no guard.
  absl::Status BeginCheck(const pb::IndexRecord& index, const pb::WriteGuard& guard);
  // For a check that has refused the switch.
  void CancelCheck() { guard_.reset(); }

  // Calls `commit`, whose edit ends with SetGuard. Returns UNAVAILABLE instead if the guard would
  // have refused a write since BeginCheck, so that a repeated check counts it.
  absl::StatusOr<IndexEntry> CommitEdit(absl::FunctionRef<absl::StatusOr<IndexEntry>()> commit);

  // Replaces the guard of the tag that is switching, or has switched, to `version`.
  void SetGuard(pb::IndexRecord& index, uint64_t version) const;

 private:
  absl::Status CheckNewWrites();

  ObjectStore& store_;
  BackgroundCalls& store_calls_;
  CatalogEditor& editor_;
  CommitMutexes& mutexes_;
  std::string index_;
  std::optional<pb::WriteGuard> guard_;
  uint64_t checked_revision_ = 0;
};

}  // namespace flashvec
