// What builds and their garbage collection need of the write logs.
#pragma once

#include <cstdint>
#include <string_view>

#include <absl/status/statusor.h>

#include "writelog/compaction_state.h"
#include "writelog/log_reader.h"

namespace flashvec {

// Exists for one term of leadership. Calls block on the object store, and return the errors of
// log_reader.h. Thread-safe.
class WriteLogs {
 public:
  virtual ~WriteLogs() = default;

  // The head includes every acknowledged write. An index without writes has the empty range at
  // IndexRecord.min_revision.
  virtual absl::StatusOr<LogRange> GetRange(std::string_view index) = 0;

  // Deletes the segments that have no record above `revision`. No version that may still be loaded
  // and no running build may have a lower base revision.
  virtual absl::Status TrimLog(std::string_view index, uint64_t revision) = 0;

  // If `index` is dropped, deletes all of its writes, also from a damaged log, so that the range is
  // empty and above every earlier revision. Must succeed before a build creates the index again.
  virtual absl::Status DiscardWritesIfDropped(std::string_view index) = 0;

  // Replaces the earlier one. Does not block.
  virtual void SetCompactionState(CompactionState state) = 0;
};

}  // namespace flashvec
