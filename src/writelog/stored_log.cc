#include "writelog/stored_log.h"

#include <algorithm>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>

#include "util/parallel.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kSegments = "segments";
constexpr std::string_view kMarkers = "start";
constexpr size_t kParallelRequestCount = 16;
constexpr size_t kDeletionBatchSize = 1000;

}  // namespace

std::string StoredLog::GetPrefix(std::string_view kind) const {
  return absl::StrCat("log/", index_, "/", kind);
}

// Stores list in ascending order, so the complement puts the newest object first. A directory of
// segments has at most 256 entries.
std::string StoredLog::GetKey(std::string_view kind, uint64_t revision) const {
  std::string name = absl::StrFormat("%016x", ~revision);
  if (kind == kSegments) name.insert(14, "/").insert(12, "/");
  return absl::StrCat(GetPrefix(kind), "/", name);
}

absl::StatusOr<std::vector<SegmentObject>> StoredLog::ListObjects(std::string_view kind,
                                                                  uint64_t revision,
                                                                  size_t max_count) const {
  const std::string prefix = GetPrefix(kind);
  const std::string after_key = revision == UINT64_MAX ? "" : GetKey(kind, revision + 1);
  ASSIGN_OR_RETURN(std::vector<ObjectInfo> infos, store_.ListAfter(prefix, after_key, max_count));
  std::vector<SegmentObject> objects;
  for (ObjectInfo& info : infos) {
    uint64_t complement = 0;
    if (!absl::SimpleHexAtoi(absl::StrReplaceAll(info.key.substr(prefix.size()), {{"/", ""}}),
                             &complement) ||
        GetKey(kind, ~complement) != info.key) {
      return absl::DataLossError(
          absl::StrCat("object ", info.key, " is not part of a write log; delete it"));
    }
    objects.push_back({~complement, std::move(info)});
  }
  return objects;
}

absl::StatusOr<std::vector<SegmentObject>> StoredLog::ListSegments(uint64_t revision,
                                                                   size_t max_count) const {
  return ListObjects(kSegments, revision, max_count);
}

absl::StatusOr<SegmentObject> StoredLog::FindStartMarker() const {
  ASSIGN_OR_RETURN(const auto markers, ListObjects(kMarkers, UINT64_MAX, 1));
  if (!markers.empty()) return markers.front();
  return CreateLossError("is missing: the store has no object below " + GetPrefix(kMarkers));
}

absl::StatusOr<uint64_t> StoredLog::FindStartRevision() const {
  ASSIGN_OR_RETURN(const SegmentObject marker, FindStartMarker());
  return marker.previous_revision;
}

absl::StatusOr<std::vector<uint64_t>> StoredLog::ListStartRevisions() const {
  ASSIGN_OR_RETURN(const auto markers, ListObjects(kMarkers, UINT64_MAX, kDeletionBatchSize));
  std::vector<uint64_t> revisions;
  revisions.reserve(markers.size());
  for (const SegmentObject& marker : markers) revisions.push_back(marker.previous_revision);
  return revisions;
}

absl::Status StoredLog::CreateLossError(std::string_view predicate) const {
  return absl::DataLossError(
      absl::StrCat("the write log of index ", index_, " ", predicate,
                   "; restore its objects, build a current export with --as-of-revision, or give "
                   "up the lost writes with `flashvec repair-log ",
                   index_, "`"));
}

absl::Status StoredLog::CreateDamageError(const SegmentObject& object,
                                          const absl::Status& cause) const {
  return CreateLossError(
      absl::StrCat("has the damaged object ", object.info.key, ": ", cause.message()));
}

absl::Status StoredLog::CheckNotTrimmed(uint64_t revision) const {
  ASSIGN_OR_RETURN(const SegmentObject marker, FindStartMarker());
  if (revision >= marker.previous_revision) return absl::OkStatus();
  return absl::OutOfRangeError(absl::StrCat("the write log of index ", index_,
                                            " is trimmed up to revision ", marker.previous_revision,
                                            ", and so lacks the writes after revision ", revision));
}

absl::Status StoredLog::CreateMissingRecordError(uint64_t revision) const {
  RETURN_IF_ERROR(CheckNotTrimmed(revision));
  return CreateLossError(absl::StrCat("lacks the segment after revision ", revision, ", such as ",
                                      GetKey(kSegments, revision)));
}

absl::StatusOr<std::string> StoredLog::ReadBytes(const SegmentObject& object, uint64_t size) const {
  absl::StatusOr<std::string> bytes = store_.ReadRange(object.info.key, 0, size);
  if (absl::IsDataLoss(bytes.status())) return CreateDamageError(object, bytes.status());
  if (!absl::IsNotFound(bytes.status())) return bytes;
  return absl::UnavailableError(absl::StrCat("object ", object.info.key, " has just been deleted"));
}

absl::StatusOr<Segment> StoredLog::ReadObject(const SegmentObject& object) const {
  ASSIGN_OR_RETURN(const std::string bytes, ReadBytes(object, object.info.size));
  absl::StatusOr<Segment> segment = DecodeSegment(bytes);
  if (segment.ok() && segment->message.previous_revision() != object.previous_revision) {
    segment = absl::DataLossError("the segment belongs to another key");
  }
  if (!segment.ok()) return CreateDamageError(object, segment.status());
  return segment;
}

std::vector<absl::StatusOr<Segment>> StoredLog::ReadObjects(
    std::span<const SegmentObject> objects) const {
  std::vector<absl::StatusOr<Segment>> results(objects.size());
  RunInParallel(objects.size(), store_.is_remote() ? kParallelRequestCount : 1,
                [&](size_t i) { results[i] = ReadObject(objects[i]); });
  return results;
}

absl::StatusOr<std::vector<Segment>> StoredLog::ReadSegments(
    std::span<const SegmentObject> objects) const {
  std::vector<absl::StatusOr<Segment>> results = ReadObjects(objects);
  RETURN_IF_ERROR(CheckNotTrimmed(objects.front().previous_revision));
  RETURN_IF_ERROR(results.front().status());
  std::vector<Segment> segments;
  for (absl::StatusOr<Segment>& result : results) {
    if (!result.ok()) break;
    segments.push_back(*std::move(result));
  }
  return segments;
}

absl::StatusOr<Segment> StoredLog::ReadStartMarker() const {
  ASSIGN_OR_RETURN(const SegmentObject marker, FindStartMarker());
  return ReadObject(marker);
}

absl::StatusOr<LogHead> StoredLog::ReadHead() const {
  ASSIGN_OR_RETURN(const auto newest, ListSegments(UINT64_MAX, 1));
  absl::StatusOr<std::string> bytes;
  if (!newest.empty()) bytes = ReadBytes(newest.front(), kSegmentHeaderBytes);
  ASSIGN_OR_RETURN(const SegmentObject marker, FindStartMarker());
  if (newest.empty() || newest.front().previous_revision < marker.previous_revision) {
    ASSIGN_OR_RETURN(const Segment segment, ReadObject(marker));
    return LogHead{marker.previous_revision, segment.GetBegin()};
  }
  RETURN_IF_ERROR(bytes.status());
  const absl::StatusOr<SegmentHeader> header = DecodeSegmentHeader(*bytes);
  if (!header.ok()) return CreateDamageError(newest.front(), header.status());
  return LogHead{marker.previous_revision, header->end};
}

absl::Status StoredLog::CreateSegment(uint64_t previous_revision, std::string_view bytes) const {
  RETURN_IF_ERROR(store_.WriteIfAbsent(GetKey(kSegments, previous_revision), bytes));
  const absl::Status status = CheckNotTrimmed(previous_revision);
  return absl::IsOutOfRange(status) ? absl::AlreadyExistsError(status.message()) : status;
}

absl::Status StoredLog::CreateStartMarker(const pb::LogSegment& marker) const {
  const absl::Status status = store_.WriteIfAbsent(GetKey(kMarkers, marker.previous_revision()),
                                                   EncodeSegment(marker).bytes);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::Status StoredLog::ReplaceSegment(uint64_t previous_revision, std::string_view bytes) const {
  return store_.Write(GetKey(kSegments, previous_revision), bytes);
}

absl::Status StoredLog::ResetStart(uint64_t revision) const {
  pb::LogSegment marker;
  marker.set_previous_revision(revision);
  RETURN_IF_ERROR(CreateStartMarker(marker));
  ASSIGN_OR_RETURN(const auto markers, ListObjects(kMarkers, UINT64_MAX, kDeletionBatchSize));
  for (const SegmentObject& object : markers) {
    if (object.previous_revision > revision) RETURN_IF_ERROR(store_.Delete(object.info.key));
  }
  return absl::OkStatus();
}

absl::Status StoredLog::CreateLog() const { return CreateStartMarker({}); }

absl::Status StoredLog::CheckConditionalWrites() const {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const absl::Status status = store_.WriteIfAbsent(GetPrefix("probe"), "\n");
    if (absl::IsAlreadyExists(status)) return absl::OkStatus();
    RETURN_IF_ERROR(status);
  }
  return absl::FailedPreconditionError(
      "the object store ignores If-None-Match, so it could lose writes; use a service that "
      "supports conditional writes");
}

absl::Status StoredLog::VisitObjectsBelow(
    std::string_view kind, uint64_t revision,
    absl::FunctionRef<absl::Status(const ObjectInfo&)> visit) const {
  while (revision > 0) {
    ASSIGN_OR_RETURN(const auto objects, ListObjects(kind, revision - 1, kDeletionBatchSize));
    std::vector<absl::Status> results(objects.size());
    RunInParallel(objects.size(), store_.is_remote() ? kParallelRequestCount : 1,
                  [&](size_t i) { results[i] = visit(objects[i].info); });
    for (const absl::Status& result : results) RETURN_IF_ERROR(result);
    revision = objects.size() < kDeletionBatchSize ? 0 : objects.back().previous_revision;
  }
  return absl::OkStatus();
}

absl::Status StoredLog::DeleteObjectsBelow(std::string_view kind, uint64_t revision) const {
  if (revision == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto objects, ListObjects(kind, revision - 1, 1));
  if (objects.empty()) return absl::OkStatus();
  // The objects may be those of a backup that was restored after `revision` was read.
  ASSIGN_OR_RETURN(const uint64_t start_revision, FindStartRevision());
  return VisitObjectsBelow(kind, std::min(revision, start_revision),
                           [&](const ObjectInfo& object) { return store_.Delete(object.key); });
}

absl::Status StoredLog::TruncateSegmentsBelow(uint64_t revision) const {
  ASSIGN_OR_RETURN(const auto last, ListSegments(revision - 1, 1));
  if (last.empty()) return absl::OkStatus();
  return VisitObjectsBelow(
      kSegments, last.front().previous_revision, [&](const ObjectInfo& object) {
        return object.size == 0 ? absl::OkStatus() : store_.Write(object.key, "");
      });
}

// The previous marker stays, for a listing of a directory that began before the newest was created.
absl::Status StoredLog::DeleteTrimmedObjects() const {
  ASSIGN_OR_RETURN(const auto markers, ListObjects(kMarkers, UINT64_MAX, 2));
  if (markers.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(DeleteObjectsBelow(kSegments, markers.front().previous_revision));
  return DeleteObjectsBelow(kMarkers, markers.back().previous_revision);
}

}  // namespace flashvec
