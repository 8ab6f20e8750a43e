#include "writelog/log_repair.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>

#include "util/status_macros.h"
#include "writelog/request_history.h"

namespace flashvec {
namespace {

// A segment has up to 32 MiB.
constexpr size_t kScanBatchSize = 16;

// The request ids before it are those of the preceding segment.
pb::LogSegment CreateEmptySegment(uint64_t previous_revision, uint64_t last_revision,
                                  uint64_t term) {
  pb::LogSegment segment;
  segment.set_previous_revision(previous_revision);
  segment.set_requests_after_revision(previous_revision);
  segment.set_term(term);
  segment.add_records()->set_revision(last_revision);
  return segment;
}

std::string EncodeGap(uint64_t previous_revision, uint64_t last_revision, uint64_t term) {
  pb::LogSegment segment = CreateEmptySegment(previous_revision, last_revision, term);
  segment.set_is_gap(true);
  return EncodeSegment(segment).bytes;
}

absl::Status RetryIfExtended(const absl::Status& status) {
  return absl::IsAlreadyExists(status) ? absl::UnavailableError(status.message()) : status;
}

// Makes the log start at or below `revision`.
absl::Status RestoreStart(const StoredLog& log, uint64_t revision) {
  const absl::StatusOr<uint64_t> start_revision = log.FindStartRevision();
  if (!absl::IsDataLoss(start_revision.status())) RETURN_IF_ERROR(start_revision.status());
  if (start_revision.ok() && *start_revision <= revision) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto objects, log.ListSegments(revision, 1));
  return log.ResetStart(objects.empty() ? revision : objects.front().previous_revision);
}

absl::StatusOr<bool> HasSegmentEndingAt(const StoredLog& log, uint64_t revision) {
  ASSIGN_OR_RETURN(const auto objects, log.ListSegments(revision - 1, 1));
  if (objects.empty()) return false;
  const absl::StatusOr<Segment> segment = log.ReadObject(objects.front());
  if (!absl::IsDataLoss(segment.status())) RETURN_IF_ERROR(segment.status());
  return segment.ok() && segment->end.revision == revision;
}

// Visits a log from its head to its start.
class GapFiller {
 public:
  GapFiller(const StoredLog& log, uint64_t head_revision, uint64_t term)
      : log_(log), term_(term), next_revision_(head_revision) {}

  // Where the visited part of the log begins.
  uint64_t next_revision() const { return next_revision_; }

  absl::Status VisitSegment(uint64_t previous_revision, const absl::StatusOr<Segment>& segment) {
    if (!absl::IsDataLoss(segment.status())) RETURN_IF_ERROR(segment.status());
    if (!segment.ok() || !MayPrecedeNext(*segment)) return FillGap(previous_revision);
    RETURN_IF_ERROR(FillGap(segment->end.revision));
    const pb::LogSegment& message = segment->message;
    announced_revision_ = std::max(announced_revision_, message.last_lost_revision());
    if (message.is_gap() && segment->end.revision > announced_revision_) {
      gaps_.unannounced[segment->end.revision] = previous_revision;
    }
    next_revision_ = previous_revision;
    next_checksum_ = message.is_gap() ? std::nullopt : std::optional(message.previous_checksum());
    return absl::OkStatus();
  }

  // The contents depend only on the neighbors, so a late write of a former leader changes nothing.
  absl::Status FillGap(uint64_t previous_revision) {
    if (previous_revision >= next_revision_) return absl::OkStatus();
    RETURN_IF_ERROR(log_.ReplaceSegment(previous_revision,
                                        EncodeGap(previous_revision, next_revision_, term_)));
    if (gaps_.ranges.empty() || gaps_.ranges.back().first_revision() != next_revision_ + 1) {
      gaps_.ranges.emplace_back().set_last_revision(next_revision_);
    }
    gaps_.ranges.back().set_first_revision(previous_revision + 1);
    gaps_.unannounced[next_revision_] = previous_revision;
    next_revision_ = previous_revision;
    next_checksum_.reset();
    return absl::OkStatus();
  }

  FilledGaps TakeGaps() {
    std::ranges::reverse(gaps_.ranges);
    return std::move(gaps_);
  }

 private:
  // A segment that was copied from a backup can be of another history.
  bool MayPrecedeNext(const Segment& segment) const {
    if (segment.end.revision != next_revision_) return segment.end.revision < next_revision_;
    return segment.message.is_gap() || !next_checksum_ || *next_checksum_ == segment.end.checksum;
  }

  const StoredLog& log_;
  const uint64_t term_;
  uint64_t next_revision_;
  std::optional<uint64_t> next_checksum_;
  uint64_t announced_revision_ = 0;
  FilledGaps gaps_;
};

}  // namespace

absl::StatusOr<LogEnd> FindLogEnd(const StoredLog& log, const LogEvidence& evidence) {
  const uint64_t known_revision = evidence.known_revision;
  const absl::StatusOr<LogHead> head = log.ReadHead();
  if (head.ok() && head->end.revision >= known_revision) {
    return LogEnd{{head->start_revision, head->end.revision}};
  }
  if (head.ok()) {
    return LogEnd{{head->start_revision, known_revision},
                  log.CreateLossError(absl::StrCat("ends at revision ", head->end.revision,
                                                   ", but etcd, a version or a node has revision ",
                                                   known_revision)),
                  evidence.is_head};
  }
  if (!absl::IsDataLoss(head.status())) return head.status();

  const absl::StatusOr<uint64_t> marker_revision = log.FindStartRevision();
  if (!absl::IsDataLoss(marker_revision.status())) RETURN_IF_ERROR(marker_revision.status());
  const uint64_t start_revision = marker_revision.value_or(evidence.trimmed_revision);
  LogEnd end = {
      {start_revision, std::max(start_revision, known_revision)}, head.status(), evidence.is_head};
  ASSIGN_OR_RETURN(const auto newest, log.ListSegments(UINT64_MAX, 1));
  if (newest.empty() || newest.front().previous_revision < marker_revision.value_or(0)) return end;
  const absl::StatusOr<Segment> segment = log.ReadObject(newest.front());
  if (!absl::IsDataLoss(segment.status())) RETURN_IF_ERROR(segment.status());
  const uint64_t min_revision =
      segment.ok() ? segment->end.revision : newest.front().previous_revision + 1;
  end.has_newest_segment = segment.ok() && min_revision >= end.range.head_revision;
  end.is_exact = end.has_newest_segment || (evidence.is_head && known_revision >= min_revision);
  end.range.head_revision = std::max(end.range.head_revision, min_revision);
  return end;
}

absl::Status ContinueLog(const StoredLog& log, const LogEnd& end, uint64_t term) {
  RETURN_IF_ERROR(RestoreStart(log, end.range.start_revision));
  if (end.has_newest_segment) return absl::OkStatus();
  const uint64_t revision = end.range.head_revision;
  const uint64_t next_revision = std::max<uint64_t>(absl::ToUnixMicros(absl::Now()), revision + 1);
  return RetryIfExtended(log.CreateSegment(revision, EncodeGap(revision, next_revision, term)));
}

absl::Status DiscardSegmentsAfter(const StoredLog& log, uint64_t revision) {
  ASSIGN_OR_RETURN(auto objects, log.ListSegments(UINT64_MAX, 1));
  while (!objects.empty() && objects.back().previous_revision > revision) {
    ASSIGN_OR_RETURN(objects,
                     log.ListSegments(objects.back().previous_revision - 1, kScanBatchSize));
    for (const SegmentObject& object : objects) {
      if (object.previous_revision < revision) break;
      RETURN_IF_ERROR(log.ReplaceSegment(object.previous_revision, ""));
    }
  }
  return absl::OkStatus();
}

absl::Status DiscardSegmentsAfterDrop(const StoredLog& log, uint64_t first_revision) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> start_revisions, log.ListStartRevisions());
  for (const uint64_t revision : std::views::reverse(start_revisions)) {
    if (revision <= first_revision) continue;
    ASSIGN_OR_RETURN(const bool is_continuous, HasSegmentEndingAt(log, revision));
    if (!is_continuous) return DiscardSegmentsAfter(log, revision);
  }
  return absl::OkStatus();
}

absl::StatusOr<FilledGaps> FillGaps(const StoredLog& log, uint64_t first_revision, uint64_t term) {
  RETURN_IF_ERROR(RestoreStart(log, first_revision));
  ASSIGN_OR_RETURN(const LogHead head, log.ReadHead());
  GapFiller filler(log, head.end.revision, term);
  while (filler.next_revision() > first_revision) {
    ASSIGN_OR_RETURN(auto objects, log.ListSegments(filler.next_revision() - 1, kScanBatchSize));
    std::erase_if(objects, [&](const SegmentObject& object) {
      return object.previous_revision < head.start_revision;
    });
    if (objects.empty()) RETURN_IF_ERROR(filler.FillGap(head.start_revision));
    const std::vector<absl::StatusOr<Segment>> segments = log.ReadObjects(objects);
    for (size_t i = 0; i < objects.size() && filler.next_revision() > first_revision; ++i) {
      RETURN_IF_ERROR(filler.VisitSegment(objects[i].previous_revision, segments[i]));
    }
    if (filler.next_revision() <= head.start_revision) break;
  }
  return filler.TakeGaps();
}

absl::Status AnnounceLostWrites(const StoredLog& log, const FilledGaps& gaps, uint64_t term) {
  ASSIGN_OR_RETURN(const LogHead head, log.ReadHead());
  pb::LogSegment segment = CreateEmptySegment(head.end.revision, head.end.revision + 1, term);
  segment.set_previous_checksum(head.end.checksum);
  segment.set_last_lost_revision(gaps.unannounced.rbegin()->first);
  const auto is_lost = [&](uint64_t revision) {
    const auto gap = gaps.unannounced.lower_bound(revision);
    return gap != gaps.unannounced.end() && gap->second < revision;
  };
  const int64_t unix_seconds = absl::ToUnixSeconds(absl::Now());
  RequestHistory history;
  RETURN_IF_ERROR(history.LoadEntries(log, head.end.revision, unix_seconds).status());
  history.StoreEntries(history.CreateRetractions(is_lost, head.end.revision + 1, unix_seconds),
                       segment);
  return RetryIfExtended(log.CreateSegment(head.end.revision, EncodeSegment(segment).bytes));
}

}  // namespace flashvec
