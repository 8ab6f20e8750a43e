// Finds, passes and gives up the lost objects of a write log; see docs/internals/write-log.md.
// Calls block, and return the errors of log_reader.h.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/admin_service.pb.h"
#include "writelog/log_reader.h"
#include "writelog/stored_log.h"

namespace flashvec {

// What is known of a log without its objects.
struct LogEvidence {
  // The highest revision that anything has shown to be committed.
  uint64_t known_revision = 0;
  // Whether a leader has followed the head up to that revision. It is otherwise a lower bound.
  bool is_head = false;
  // See pb::IndexRecord.
  uint64_t trimmed_revision = 0;
};

struct LogEnd {
  // Includes the lost revisions.
  LogRange range;
  // DATA_LOSS if the store lacks the end of the log, or its start marker.
  absl::Status loss;
  // False if further revisions may be lost.
  bool is_exact = true;
  // Whether the loss is only that of the start marker.
  bool has_newest_segment = false;
};

// `evidence` must precede the call.
absl::StatusOr<LogEnd> FindLogEnd(const StoredLog& log, const LogEvidence& evidence);

// Makes a log with `end.loss` writable. Its next revisions are above all that it can have had,
// given that no index takes a million calls a second. Readers that need a lost segment still fail.
absl::Status ContinueLog(const StoredLog& log, const LogEnd& end, uint64_t term);

// Empties the segments after `revision`, except the newest, so that FillGaps gives them up.
absl::Status DiscardSegmentsAfter(const StoredLog& log, uint64_t revision);

// For a log over which a backup was copied, whose index has since been dropped. Discards the
// segments that an index with the same name may have written later. They follow a start marker
// above `first_revision` at which no segment ends, because the segment of a drop is deleted before
// the next build.
absl::Status DiscardSegmentsAfterDrop(const StoredLog& log, uint64_t first_revision);

struct FilledGaps {
  // Ascending.
  std::vector<v1::RevisionRange> ranges;
  // Those without an announcement, also of an interrupted earlier call: by the last revision of
  // each, the revision that precedes it.
  std::map<uint64_t, uint64_t> unannounced;
};

// Reads the segments after `first_revision`, and replaces those that are missing or damaged by ones
// without writes. The log must have no LogEnd::loss. Writers may append meanwhile.
absl::StatusOr<FilledGaps> FillGaps(const StoredLog& log, uint64_t first_revision, uint64_t term);

// Appends a segment that makes the nodes discard the lost writes that they still hold, and that
// frees their request ids. `gaps.unannounced` is not empty.
absl::Status AnnounceLostWrites(const StoredLog& log, const FilledGaps& gaps, uint64_t term);

}  // namespace flashvec
