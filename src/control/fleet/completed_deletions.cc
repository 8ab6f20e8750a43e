#include "control/fleet/completed_deletions.h"

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kKeyPrefix = "deletions/";

std::string GetKey(const std::string& scope) { return absl::StrCat(kKeyPrefix, scope); }

}  // namespace

std::string CompletedDeletions::CreateValue(std::string_view condition) const {
  const uint64_t restore_unix_ms = sync_.Read([](const CatalogReplica& replica, LeaseTime) {
    return replica.records().cluster->restore_unix_ms();
  });
  return absl::StrCat(absl::Hex(HashBytes(condition, restore_unix_ms)));
}

absl::StatusOr<bool> CompletedDeletions::ContainsDeletion(const std::string& scope,
                                                          std::string_view condition) {
  const std::string value = CreateValue(condition);
  std::unique_lock lock(mutex_);
  if (!is_loaded_) {
    lock.unlock();
    ASSIGN_OR_RETURN(const EtcdRange range, etcd_.GetPrefix(kKeyPrefix));
    lock.lock();
    for (const EtcdEntry& entry : range.entries) values_.try_emplace(entry.key, entry.value);
    is_loaded_ = true;
  }
  const auto entry = values_.find(GetKey(scope));
  return entry != values_.end() && entry->second == value;
}

void CompletedDeletions::AddDeletion(const std::string& scope, std::string_view condition) {
  const std::string value = CreateValue(condition);
  if (const std::lock_guard lock(mutex_); std::exchange(values_[GetKey(scope)], value) == value) {
    return;
  }
  etcd_.Commit(EtcdTransaction().IfLeader(fence_).Put(GetKey(scope), value)).IgnoreError();
}

absl::Status CompletedDeletions::EraseScope(const std::string& scope) {
  if (const std::lock_guard lock(mutex_); is_loaded_ && !values_.contains(GetKey(scope))) {
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(etcd_.Commit(EtcdTransaction().IfLeader(fence_).Delete(GetKey(scope))).status());
  const std::lock_guard lock(mutex_);
  values_.erase(GetKey(scope));
  return absl::OkStatus();
}

}  // namespace flashvec
