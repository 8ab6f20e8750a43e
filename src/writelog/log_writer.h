// Appends to and trims one write log. Any number of writers may run at once, and any request may
// take effect after it has failed. Calls block, and return the errors of log_reader.h.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/log_service.pb.h"
#include "writelog/request_history.h"
#include "writelog/stored_log.h"

namespace flashvec {

int64_t GetUnixSeconds();

// Returns UNAVAILABLE once it finds a segment of a higher term. Not thread-safe.
class LogWriter {
 public:
  // Does no I/O.
  LogWriter(StoredLog log, uint64_t term,
            std::function<int64_t()> get_unix_seconds = GetUnixSeconds)
      : log_(std::move(log)), term_(term), get_unix_seconds_(std::move(get_unix_seconds)) {}

  // The highest revision that the writer has found committed.
  uint64_t head_revision() const { return head_.revision; }

  // Adopts what other writers and failed requests have committed.
  absl::Status RefreshHead();

  // Commits `calls` as one segment, and returns the revision of each. A repeated call gets that of
  // its first commit, or INVALID_ARGUMENT if its contents differ. If `refusal` is an error, every
  // other call gets that. An error after an attempt to commit satisfies IsOutcomeUnknown. The
  // records of `calls` are unspecified afterwards.
  std::vector<absl::StatusOr<uint64_t>> AppendCalls(std::span<pb::AppendRequest> calls,
                                                    const absl::Status& refusal = {});

  // An export has replaced the writes up to `revision`, so the ids of their lost segments expire.
  void SetReplacedRevision(uint64_t revision) { replaced_revision_ = revision; }

  // Commits a record without rows if the head is below `revision`.
  absl::Status AdvanceRevision(uint64_t revision);

  // Makes the log empty, after which a repetition of one of its calls is refused. No commit that
  // has already started can succeed afterwards. A damaged log restarts at `restart_revision`, which
  // is above all that it has had.
  absl::Status DiscardRecords(uint64_t restart_revision);

  // Returns the segment that ends at the head if this writer has committed it since the previous
  // call, and otherwise an empty string.
  std::string TakeNewestSegment() { return std::exchange(newest_segment_, {}); }

 private:
  // Repeats `commit` while another writer has extended the log.
  absl::Status CommitAtHead(absl::FunctionRef<absl::Status()> commit);
  absl::Status CommitCalls(std::span<pb::AppendRequest> calls, const absl::Status& refusal,
                           std::span<absl::StatusOr<uint64_t>> results);
  absl::Status CommitEmptyRecord(uint64_t revision);
  absl::Status CommitSegment(pb::LogSegment& segment, std::span<const RequestEntry> entries);

  const StoredLog log_;
  const uint64_t term_;
  const std::function<int64_t()> get_unix_seconds_;
  LogPosition head_;
  uint64_t replaced_revision_ = 0;
  uint64_t commit_attempt_count_ = 0;
  // Whether `history_` is that of `head_`.
  bool is_loaded_ = false;
  bool has_checked_store_ = false;
  RequestHistory history_;
  std::string newest_segment_;
};

// Deletes the segments that have no record above `revision`.
absl::Status TrimLog(const StoredLog& log, uint64_t revision);

}  // namespace flashvec
