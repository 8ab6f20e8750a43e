// Reads the write log of an index from the object store. Calls block. Errors:
//   OUT_OF_RANGE  the requested records have been trimmed
//   DATA_LOSS     the log or one of its segments is missing or damaged
//   UNAVAILABLE   the store has failed; the call may be repeated
//
// Only an index with IndexRecord.has_writes has a log.
#pragma once

#include <cstdint>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/write_log.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The log has the records above `start_revision`, up to `head_revision`.
struct LogRange {
  uint64_t start_revision = 0;
  uint64_t head_revision = 0;
};

// `head_revision` includes every write that was acknowledged before the call.
absl::StatusOr<LogRange> ReadLogRange(ObjectStore& store, std::string_view index);

// Passes every record above `after_revision` and up to `last_revision` to `consume`, in order, and
// stops at its first error. `last_revision` is at most the head. An empty range needs no log.
absl::Status ReadLogRecords(ObjectStore& store, std::string_view index, uint64_t after_revision,
                            uint64_t last_revision,
                            absl::FunctionRef<absl::Status(const pb::WriteRecord&)> consume);

}  // namespace flashvec
