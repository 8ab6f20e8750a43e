#include "control/fleet/command_tracker.h"

#include <absl/strings/str_format.h>

namespace flashvec {

absl::Status CommandTracker::RunWithKey(const std::string& key,
                                        absl::FunctionRef<absl::Status()> handler) {
  std::unique_lock lock(mutex_);
  if (running_keys_.size() >= max_call_count_) {
    return absl::UnavailableError(absl::StrFormat(
        "%d calls of this command are running, which is the limit; check the object store",
        max_call_count_));
  }
  bool has_concurrent_call = running_keys_.contains(key);
  const auto entry = running_keys_.insert(key);
  lock.unlock();
  absl::Status status = handler();
  lock.lock();
  running_keys_.erase(entry);
  has_concurrent_call |= running_keys_.contains(key);
  if (key.empty() || !has_concurrent_call || status.ok() || absl::IsUnavailable(status) ||
      absl::IsUnknown(status)) {
    return status;
  }
  return absl::UnknownError(
      absl::StrFormat("the outcome is unknown: another call with this request_id was running, and "
                      "this one failed (%s)",
                      status.message()));
}

}  // namespace flashvec
