#include "control/fleet/evicted_requests.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_format.h>
#include <absl/time/clock.h>

#include "util/request_id.h"

namespace flashvec {
namespace {

// A lease takes new keys for this long.
constexpr std::chrono::seconds kLeaseUseDuration(30);

std::string GetRequestKey(std::string_view index, uint64_t id_hash) {
  return absl::StrFormat("requests/%s/%016x", index, id_hash);
}

bool IsFull(const pb::RequestLog::Entries& entries) {
  return entries.id_hashes_size() >= kRequestLogCapacity;
}

}  // namespace

// One write of a record logs at most one request.
absl::Status EvictedRequests::AddWrites(std::string_view index, const pb::RequestLog& old_log,
                                        const pb::RequestLog& log, EtcdTransaction& transaction) {
  for (const auto& [command, entries] : old_log.entries()) {
    const auto new_entries = log.entries().find(command);
    if (!IsFull(entries) || new_entries == log.entries().end() ||
        new_entries->second.id_hashes(0) == entries.id_hashes(0)) {
      continue;
    }
    pb::RequestLog evicted_log;
    pb::RequestLog::Entries& evicted = (*evicted_log.mutable_entries())[command];
    evicted.add_id_hashes(entries.id_hashes(0));
    evicted.add_request_hashes(entries.request_hashes(0));
    ASSIGN_OR_RETURN(const EtcdLeaseId lease, GetLease());
    transaction.Put(GetRequestKey(index, entries.id_hashes(0)), evicted_log.SerializeAsString(),
                    lease);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> EvictedRequests::IsRecorded(std::string_view index, const pb::RequestLog& log,
                                                 const RequestKey& request) {
  ASSIGN_OR_RETURN(const bool is_recorded, request.IsRecorded(log));
  const auto& commands = log.entries();
  if (is_recorded || request.request_id().empty() ||
      std::none_of(commands.begin(), commands.end(),
                   [](const auto& command) { return IsFull(command.second); })) {
    return is_recorded;
  }
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry,
                   etcd_.Get(GetRequestKey(index, HashBytes(request.request_id()))));
  if (entry) {
    ASSIGN_OR_RETURN(auto evicted_log, ParseEtcdValue<pb::RequestLog>(*entry));
    evicted_log.set_salt(log.salt());
    return request.IsRecorded(evicted_log);
  }
  if (const auto entries = commands.find(request.GetCommandName());
      entries != commands.end() && IsFull(entries->second)) {
    RETURN_IF_ERROR(
        CheckRequestIdAge(ParseRequestIdTime(request.request_id()),
                          absl::ToUnixSeconds(absl::Now()) - kRequestIdRetention.count()));
  }
  return false;
}

absl::StatusOr<EtcdLeaseId> EvictedRequests::GetLease() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  if (lease_ == 0 || now - lease_time_ >= kLeaseUseDuration) {
    ASSIGN_OR_RETURN(lease_, etcd_.GrantLease(kRequestIdRetention + kLeaseUseDuration));
    lease_time_ = now;
  }
  return lease_;
}

}  // namespace flashvec
