// A write or a command is committed, not committed, or has an unknown outcome. Between processes
// the status code carries the difference, so every layer that fails after an attempt, or that
// repeats one, must pass its error through this file. See journal/write-outcomes.md.
#pragma once

#include <absl/status/status.h>
#include <absl/strings/str_cat.h>

namespace flashvec {

// Whether a change that has failed with `error` may be committed, now or later.
inline bool IsOutcomeUnknown(const absl::Status& error) {
  return absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) ||
         absl::IsCancelled(error) || absl::IsUnknown(error);
}

// Returns `status` if it is OK or satisfies IsOutcomeUnknown, and otherwise UNKNOWN.
inline absl::Status MarkOutcomeUnknown(const absl::Status& status) {
  if (status.ok() || IsOutcomeUnknown(status)) return status;
  return absl::UnknownError(
      absl::StrCat("an attempt had no result, and a later step failed (", status.message(), ")"));
}

}  // namespace flashvec
