// The objects of one write log; see docs/internals/format.md. Calls block, and return the errors of
// log_reader.h.
//
// A segment's key is the revision that precedes it, so only one writer can extend a given prefix.
// Trimming frees those keys, and a paused writer or a delayed request may then create one again. A
// start marker is therefore written before any deletion, and every read or creation of a segment is
// followed by a check that its key is not below the marker. No step depends on a clock.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "storage/objects/object_store.h"
#include "writelog/log_segment.h"

namespace flashvec {

struct SegmentObject {
  uint64_t previous_revision = 0;
  ObjectInfo info;
};

struct LogHead {
  uint64_t start_revision = 0;
  LogPosition end;
};

// Immutable, and so thread-safe.
class StoredLog {
 public:
  // `store` must outlive the object.
  StoredLog(ObjectStore& store, std::string_view index) : store_(store), index_(index) {}

  const std::string& index() const { return index_; }

  // Starts an empty log, unless there is one.
  absl::Status CreateLog() const;
  // Returns FAILED_PRECONDITION if the store ignores the condition of WriteIfAbsent.
  absl::Status CheckConditionalWrites() const;

  absl::StatusOr<LogHead> ReadHead() const;
  absl::StatusOr<Segment> ReadStartMarker() const;
  // Also succeeds if the marker is damaged.
  absl::StatusOr<uint64_t> FindStartRevision() const;
  // Those of all start markers, descending.
  absl::StatusOr<std::vector<uint64_t>> ListStartRevisions() const;

  // Up to `max_count` of the segments whose previous revision is at most `revision`, newest first.
  absl::StatusOr<std::vector<SegmentObject>> ListSegments(uint64_t revision,
                                                          size_t max_count) const;
  // Reads `objects`, which are ascending and not empty, in parallel. After a failure it returns
  // the segments before it, if there are any.
  absl::StatusOr<std::vector<Segment>> ReadSegments(std::span<const SegmentObject> objects) const;
  // These two do not check that the segments are above the start marker.
  absl::StatusOr<Segment> ReadObject(const SegmentObject& object) const;
  std::vector<absl::StatusOr<Segment>> ReadObjects(std::span<const SegmentObject> objects) const;
  // DATA_LOSS that names the log, `predicate` and the remedies.
  absl::Status CreateLossError(std::string_view predicate) const;
  // The error for a log that lacks the record after `revision`.
  absl::Status CreateMissingRecordError(uint64_t revision) const;

  // Returns ALREADY_EXISTS if the log has, or had, a segment after `previous_revision`.
  absl::Status CreateSegment(uint64_t previous_revision, std::string_view bytes) const;

  // Moves the start to the beginning of `marker`, unless it is higher.
  absl::Status CreateStartMarker(const pb::LogSegment& marker) const;
  absl::Status DeleteTrimmedObjects() const;
  // Frees space for a start marker at `revision`: replaces the segments below it, except the last,
  // by empty objects. Their keys stay taken.
  absl::Status TruncateSegmentsBelow(uint64_t revision) const;

  // Only for log_repair.h, since these two fence no writer. The second also lowers the start.
  absl::Status ReplaceSegment(uint64_t previous_revision, std::string_view bytes) const;
  absl::Status ResetStart(uint64_t revision) const;

 private:
  std::string GetPrefix(std::string_view kind) const;
  std::string GetKey(std::string_view kind, uint64_t revision) const;
  absl::StatusOr<std::vector<SegmentObject>> ListObjects(std::string_view kind, uint64_t revision,
                                                         size_t max_count) const;
  absl::StatusOr<SegmentObject> FindStartMarker() const;
  absl::Status CheckNotTrimmed(uint64_t revision) const;
  absl::StatusOr<std::string> ReadBytes(const SegmentObject& object, uint64_t size) const;
  absl::Status CreateDamageError(const SegmentObject& object, const absl::Status& cause) const;
  // Calls `visit` in parallel.
  absl::Status VisitObjectsBelow(std::string_view kind, uint64_t revision,
                                 absl::FunctionRef<absl::Status(const ObjectInfo&)> visit) const;
  absl::Status DeleteObjectsBelow(std::string_view kind, uint64_t revision) const;

  ObjectStore& store_;
  const std::string index_;
};

}  // namespace flashvec
