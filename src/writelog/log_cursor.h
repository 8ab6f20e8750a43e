#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "writelog/stored_log.h"

namespace flashvec {

// How far a reader has consumed a log. Not thread-safe.
class LogCursor {
 public:
  explicit LogCursor(uint64_t after_revision) : revision_(after_revision) {}

  uint64_t revision() const { return revision_; }

  // Returns one or more segments to pass to Advance, in order. The log is known to reach
  // `head_revision`, which is above `revision()`. Blocks, and returns the errors of log_reader.h.
  absl::StatusOr<std::vector<Segment>> ReadNextSegments(const StoredLog& log,
                                                        uint64_t head_revision);

  // Moves to the end of `segment`, which has the record after `revision()`, and returns the records
  // that it passes. Returns ABORTED if `segment` follows another one than the last passed.
  absl::StatusOr<std::vector<const pb::WriteRecord*>> Advance(const Segment& segment);

 private:
  uint64_t revision_;
  // Of the segment that ends at `revision_`.
  std::optional<uint64_t> checksum_;
  // Listed and not yet read, newest first.
  std::vector<SegmentObject> listed_objects_;
};

}  // namespace flashvec
