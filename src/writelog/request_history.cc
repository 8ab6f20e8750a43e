#include "writelog/request_history.h"

#include <algorithm>
#include <bit>
#include <utility>

#include <absl/strings/str_format.h>

#include "util/request_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The content hash of an entry that retracts the earlier ones with its id.
constexpr uint64_t kRetractionHash = UINT64_MAX;
// The encoding hash of an entry whose call a drop has undone.
constexpr uint64_t kDroppedHash = UINT64_MAX;

// Returns the segment that contains `revision`, or the start marker if that is trimmed. In place of
// a lost object it returns the last intact one before it, so that only the lost calls are
// forgotten.
absl::StatusOr<Segment> ReadCoveringSegment(const StoredLog& log, uint64_t revision) {
  while (revision > 0) {
    ASSIGN_OR_RETURN(const auto objects, log.ListSegments(revision - 1, 1));
    if (objects.empty()) break;
    absl::StatusOr<std::vector<Segment>> segments = log.ReadSegments(objects);
    if (absl::IsOutOfRange(segments.status())) break;
    if (segments.ok()) return std::move(segments->front());
    if (!absl::IsDataLoss(segments.status())) return segments.status();
    revision = objects.front().previous_revision;
  }
  absl::StatusOr<Segment> marker = log.ReadStartMarker();
  return absl::IsDataLoss(marker.status()) ? Segment() : marker;
}

// `segment` is the result of ReadCoveringSegment. No repair restores the ids of a damaged marker.
bool PrecedesLostSegment(const Segment& segment, uint64_t revision) {
  return segment.end != LogPosition() && segment.end.revision < revision;
}

RequestEntry ReadEntry(const pb::RequestEntries& requests, int index) {
  return {requests.revisions(index), requests.id_hashes(index), requests.content_hashes(index),
          index < requests.encoding_hashes_size() ? requests.encoding_hashes(index) : 0,
          index < requests.unix_seconds_size() ? requests.unix_seconds(index) : 0};
}

bool IsExpired(const RequestEntry& entry, size_t later_entry_count, int64_t unix_seconds) {
  return later_entry_count >= kMinRequestHistorySize &&
         entry.unix_seconds < unix_seconds - kRequestIdRetention.count();
}

}  // namespace

bool RequestEntry::HasContentsOf(const pb::AppendRequest& call) const {
  return (encoding_hash != 0 && encoding_hash == call.encoding_hash()) ||
         (!call.is_lookup() && content_hash == call.content_hash());
}

absl::StatusOr<uint64_t> RequestHistory::LoadEntries(const StoredLog& log, uint64_t revision,
                                                     int64_t unix_seconds) {
  entries_.clear();
  entries_by_id_.clear();
  forgotten_unix_seconds_ = 0;
  max_id_unix_seconds_ = 0;
  skipped_revisions_.clear();
  uint64_t term = 0;
  // These two are of the segment that was read last. The first is 0 unless that is a gap.
  uint64_t gap_revision = 0;
  int64_t later_id_unix_seconds = 0;
  do {
    ASSIGN_OR_RETURN(const Segment segment, ReadCoveringSegment(log, revision));
    if (PrecedesLostSegment(segment, revision)) {
      if (!HasSkippedSegments()) {
        is_skipped_before_gap_ = gap_revision != 0;
        // The gap after a lost end ends at its Unix time in microseconds.
        skipped_unix_seconds_ =
            is_skipped_before_gap_
                ? static_cast<int64_t>(gap_revision / 1'000'000)
                : std::max(later_id_unix_seconds,
                           entries_.empty() ? unix_seconds : entries_.front().unix_seconds);
      }
      skipped_revisions_.push_back(revision);
    }
    gap_revision = segment.message.is_gap() ? segment.end.revision : 0;
    term = std::max(term, segment.message.term());
    const pb::RequestEntries& requests = segment.message.requests();
    // The newest value covers the earlier ones, and may have corrected them.
    if (forgotten_unix_seconds_ == 0) forgotten_unix_seconds_ = requests.forgotten_unix_seconds();
    later_id_unix_seconds = requests.max_id_unix_seconds();
    max_id_unix_seconds_ = std::max(max_id_unix_seconds_, later_id_unix_seconds);
    for (int i = requests.revisions_size() - 1; i >= 0; --i) {
      const RequestEntry entry = ReadEntry(requests, i);
      if (entry.revision > revision) continue;
      if (IsExpired(entry, entries_.size(), unix_seconds)) {
        forgotten_unix_seconds_ = std::max(forgotten_unix_seconds_, entry.unix_seconds);
        return term;
      }
      entries_by_id_.try_emplace(entry.id_hash, &entries_.emplace_front(entry));
    }
    revision = segment.message.records().empty() ? 0 : segment.message.requests_after_revision();
  } while (revision > 0);
  return term;
}

absl::StatusOr<bool> RequestHistory::IsSkippedSegmentRestored(const StoredLog& log) const {
  for (const uint64_t revision : skipped_revisions_) {
    ASSIGN_OR_RETURN(const Segment segment, ReadCoveringSegment(log, revision));
    if (!PrecedesLostSegment(segment, revision)) return true;
  }
  return false;
}

const RequestEntry* RequestHistory::FindEntry(uint64_t id_hash) const {
  const auto entry = entries_by_id_.find(id_hash);
  if (entry == entries_by_id_.end() || entry->second->encoding_hash == kDroppedHash) return nullptr;
  return entry->second->content_hash == kRetractionHash ? nullptr : entry->second;
}

absl::Status RequestHistory::AdmitCall(const pb::AppendRequest& call) const {
  RETURN_IF_ERROR(CheckRequestIdAge(call.id_unix_seconds(), forgotten_unix_seconds_));
  if (const auto entry = entries_by_id_.find(call.id_hash());
      entry != entries_by_id_.end() && entry->second->HasContentsOf(call)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a write with this request_id took effect at revision %d, before index %s was dropped; use "
        "a new request_id to write to the new index",
        entry->second->revision, call.index()));
  }
  // An id that states no time has the value 0.
  if (HasSkippedSegments() && call.id_unix_seconds() <= skipped_unix_seconds_) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "this request_id may be that of a write up to revision %d, whose object in the write log "
        "is missing or damaged; restore the object, give up its writes with `flashvec repair-log "
        "%s`, or use a newly generated request_id if the call is no repetition",
        skipped_revisions_.front(), call.index()));
  }
  if (entries_.size() < kMaxRequestHistorySize) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "index %s has had %d write calls in %d s, which is the limit; send more rows in each call",
      call.index(), entries_.size(), kRequestIdRetention.count()));
}

void RequestHistory::AddEntry(const RequestEntry& entry) {
  entries_by_id_[entry.id_hash] = &entries_.emplace_back(entry);
}

void RequestHistory::EraseExpiredEntries(int64_t unix_seconds, uint64_t replaced_revision) {
  if (HasSkippedSegments() && skipped_unix_seconds_ < unix_seconds - kRequestIdRetention.count() &&
      (is_skipped_before_gap_ || skipped_revisions_.front() <= replaced_revision)) {
    forgotten_unix_seconds_ = std::max(forgotten_unix_seconds_, skipped_unix_seconds_);
    skipped_revisions_.clear();
  }
  // Times in the future are those of a clock that has since been corrected.
  if (forgotten_unix_seconds_ > unix_seconds) {
    forgotten_unix_seconds_ = unix_seconds - kRequestIdRetention.count();
  }
  while (!entries_.empty()) {
    const RequestEntry& oldest = entries_.front();
    // An entry with such a time expires with a later one.
    auto dated = entries_.begin();
    for (ptrdiff_t index = 1; dated->unix_seconds > unix_seconds && index < std::ssize(entries_);
         index *= 2) {
      dated = entries_.begin() + index;
    }
    if (!IsExpired(*dated, entries_.end() - dated - 1, unix_seconds)) break;
    forgotten_unix_seconds_ = std::max(forgotten_unix_seconds_, dated->unix_seconds);
    if (entries_by_id_.at(oldest.id_hash) == &oldest) entries_by_id_.erase(oldest.id_hash);
    entries_.pop_front();
  }
}

void RequestHistory::MarkEntriesAsDropped() {
  for (RequestEntry& entry : entries_) entry.encoding_hash = kDroppedHash;
}

std::vector<RequestEntry> RequestHistory::CreateRetractions(
    absl::FunctionRef<bool(uint64_t revision)> is_lost, uint64_t revision,
    int64_t unix_seconds) const {
  std::vector<RequestEntry> retractions;
  for (const RequestEntry& entry : entries_) {
    if (!is_lost(entry.revision) || FindEntry(entry.id_hash) != &entry) continue;
    retractions.push_back({revision, entry.id_hash, kRetractionHash, 0, unix_seconds});
  }
  return retractions;
}

void RequestHistory::StoreEntries(std::span<const RequestEntry> new_entries,
                                  pb::LogSegment& segment) const {
  if (!segment.records().empty()) {
    const uint64_t last = segment.records().rbegin()->revision();
    // The revision of the segment that has the most trailing zero bits.
    const uint64_t aligned = last & ~(std::bit_floor(last ^ segment.previous_revision()) - 1);
    const uint64_t span = std::min<uint64_t>(aligned & -aligned, kMinRequestHistorySize);
    // A later leader must look for the skipped calls in their own segments.
    const uint64_t skipped_revision = HasSkippedSegments() ? skipped_revisions_.front() : 0;
    segment.set_requests_after_revision(
        std::min(std::max(aligned - span, skipped_revision), segment.previous_revision()));
  }
  pb::RequestEntries& requests = *segment.mutable_requests();
  requests.set_forgotten_unix_seconds(forgotten_unix_seconds_);
  requests.set_max_id_unix_seconds(max_id_unix_seconds_);
  const auto store_entry = [&](const RequestEntry& entry) {
    requests.add_revisions(entry.revision);
    requests.add_id_hashes(entry.id_hash);
    requests.add_content_hashes(entry.content_hash);
    requests.add_encoding_hashes(entry.encoding_hash);
    requests.add_unix_seconds(entry.unix_seconds);
  };
  std::for_each(std::ranges::upper_bound(entries_, segment.requests_after_revision(), {},
                                         &RequestEntry::revision),
                entries_.end(), store_entry);
  std::ranges::for_each(new_entries, store_entry);
}

}  // namespace flashvec
