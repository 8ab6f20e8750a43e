#include "control/fleet/request_log.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include "util/status_macros.h"

#include "util/name.h"

namespace flashvec {

std::string_view GetCommandSuffix(const v1::UpdateDenylistRequest& request) {
  return request.allow_ids().empty() ? " (deny)" : " (allow)";
}

std::string_view GetCommandSuffix(const v1::PublishRequest& request) {
  if (request.mode() == v1::PUBLISH_MODE_SERVE) return "";
  return request.mode() == v1::PUBLISH_MODE_LOAD ? " (load)" : " (unload)";
}

std::string_view GetCommandSuffix(const v1::DrainNodeRequest& request) {
  return request.cancel() ? " (cancel)" : "";
}

absl::StatusOr<bool> RequestKey::IsRecorded(const pb::RequestLog& log) const {
  RETURN_IF_ERROR(ValidateRequestId(request_id_));
  for (const auto& [type_name, entries] : log.entries()) {
    const auto id_hash = std::ranges::find(entries.id_hashes(), HashBytes(request_id_));
    if (id_hash == entries.id_hashes().end()) continue;
    if (entries.request_hashes(id_hash - entries.id_hashes().begin()) == GetRequestHash(log)) {
      return true;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "request_id \"%s\" was used for a %s with other arguments%s", absl::CHexEscape(request_id_),
        type_name, log.salt() == 0 ? "" : ", or before the index was dropped; use a new one"));
  }
  return false;
}

void RequestKey::AppendToLog(pb::RequestLog& log) const {
  pb::RequestLog::Entries& entries = (*log.mutable_entries())[GetCommandName()];
  if (entries.id_hashes_size() >= kRequestLogCapacity) {
    entries.mutable_id_hashes()->erase(entries.id_hashes().begin());
    entries.mutable_request_hashes()->erase(entries.request_hashes().begin());
  }
  entries.add_id_hashes(HashBytes(request_id_));
  entries.add_request_hashes(GetRequestHash(log));
}

}  // namespace flashvec
