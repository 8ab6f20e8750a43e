#include "writelog/log_cursor.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kMaxListedCount = 1000;
constexpr size_t kMaxBatchCount = 64;
constexpr uint64_t kMaxBatchBytes = uint64_t{16} << 20;

}  // namespace

absl::StatusOr<std::vector<Segment>> LogCursor::ReadNextSegments(const StoredLog& log,
                                                                 uint64_t head_revision) {
  const auto is_reached = [&](const SegmentObject& object) {
    return object.previous_revision <= revision_;
  };
  if (listed_objects_.empty() || listed_objects_.back().previous_revision != revision_) {
    // Each segment takes at least one revision, so the listing extends to the one that is needed.
    const uint64_t count = std::min(head_revision - revision_, kMaxListedCount);
    ASSIGN_OR_RETURN(listed_objects_, log.ListSegments(revision_ + count - 1, count));
    const auto next = std::ranges::find_if(listed_objects_, is_reached);
    if (next == listed_objects_.end()) return log.CreateMissingRecordError(revision_);
    listed_objects_.erase(next + 1, listed_objects_.end());
  }
  std::vector<SegmentObject> batch;
  for (uint64_t byte_count = 0;
       !listed_objects_.empty() && batch.size() < kMaxBatchCount && byte_count < kMaxBatchBytes;
       listed_objects_.pop_back()) {
    byte_count += batch.emplace_back(std::move(listed_objects_.back())).info.size;
  }
  ASSIGN_OR_RETURN(std::vector<Segment> segments, log.ReadSegments(batch));
  if (segments.front().end.revision <= revision_) return log.CreateMissingRecordError(revision_);
  const auto before_gap =
      std::ranges::adjacent_find(segments, [](const auto& left, const auto& right) {
        return left.end.revision != right.message.previous_revision();
      });
  if (before_gap != segments.end()) segments.erase(before_gap + 1, segments.end());
  return segments;
}

absl::StatusOr<std::vector<const pb::WriteRecord*>> LogCursor::Advance(const Segment& segment) {
  const bool is_gap = segment.message.is_gap();
  if (checksum_ && (segment.message.previous_revision() != revision_ ||
                    (!is_gap && segment.message.previous_checksum() != *checksum_))) {
    return absl::AbortedError(absl::StrCat(
        "the write log does not continue the segment that ended at revision ", revision_));
  }
  std::vector<const pb::WriteRecord*> records;
  for (const pb::WriteRecord& record : segment.message.records()) {
    if (record.revision() > revision_) records.push_back(&record);
  }
  revision_ = segment.end.revision;
  checksum_ = is_gap ? std::nullopt : std::optional(segment.end.checksum);
  return records;
}

}  // namespace flashvec
