#include "control/fleet/evicted_requests.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

// A lease takes new keys for this long.
constexpr std::chrono::seconds kLeaseUseDuration(30);

std::string GetRequestKey(const pb::IndexRecord& index, uint64_t id_hash) {
  return absl::StrFormat("requests/%s/%016x", index.name(), id_hash);
}

bool IsFull(const pb::RequestLog::Entries& entries) {
  return entries.id_hashes_size() >= kRequestLogCapacity;
}

}  // namespace

// One write of a record logs at most one request.
absl::Status EvictedRequests::AddWrites(const pb::IndexRecord& old_index,
                                        const pb::IndexRecord& index,
                                        EtcdTransaction& transaction) {
  for (const auto& [command, entries] : old_index.request_log().entries()) {
    const auto new_entries = index.request_log().entries().find(command);
    if (!IsFull(entries) || new_entries == index.request_log().entries().end() ||
        new_entries->second.id_hashes(0) == entries.id_hashes(0)) {
      continue;
    }
    pb::RequestLog log;
    pb::RequestLog::Entries& evicted = (*log.mutable_entries())[command];
    evicted.add_id_hashes(entries.id_hashes(0));
    evicted.add_request_hashes(entries.request_hashes(0));
    ASSIGN_OR_RETURN(const EtcdLeaseId lease, GetLease());
    transaction.Put(GetRequestKey(index, entries.id_hashes(0)), log.SerializeAsString(), lease);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> EvictedRequests::Contains(const pb::IndexRecord& index,
                                               const RequestKey& request) {
  const auto& commands = index.request_log().entries();
  if (request.request_id().empty() ||
      std::none_of(commands.begin(), commands.end(),
                   [](const auto& command) { return IsFull(command.second); })) {
    return false;
  }
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry,
                   etcd_.Get(GetRequestKey(index, HashBytes(request.request_id()))));
  if (!entry) return false;
  ASSIGN_OR_RETURN(const auto log, ParseEtcdValue<pb::RequestLog>(*entry));
  return request.IsRecorded(log);
}

absl::StatusOr<EtcdLeaseId> EvictedRequests::GetLease() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  if (lease_ == 0 || now - lease_time_ >= kLeaseUseDuration) {
    ASSIGN_OR_RETURN(lease_, etcd_.GrantLease(kRetention + kLeaseUseDuration));
    lease_time_ = now;
  }
  return lease_;
}

}  // namespace flashvec
