#include "writelog/request_history.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// Returns the segment that contains `revision`, or the start marker if that is trimmed.
absl::StatusOr<Segment> ReadCoveringSegment(const StoredLog& log, uint64_t revision) {
  if (revision == 0) return log.ReadStartMarker();
  ASSIGN_OR_RETURN(const auto objects, log.ListSegments(revision - 1, 1));
  absl::Status status;
  if (!objects.empty()) {
    absl::StatusOr<std::vector<Segment>> segments = log.ReadSegments(objects);
    if (segments.ok() && segments->front().end.revision >= revision) {
      return std::move(segments->front());
    }
    status = segments.status();
  }
  if (status.ok()) status = log.CreateMissingRecordError(revision - 1);
  if (absl::IsOutOfRange(status)) return log.ReadStartMarker();
  return status;
}

}  // namespace

absl::StatusOr<uint64_t> RequestHistory::LoadEntries(const StoredLog& log, uint64_t revision) {
  entries_.clear();
  entries_by_id_.clear();
  uint64_t term = 0;
  do {
    ASSIGN_OR_RETURN(const Segment segment, ReadCoveringSegment(log, revision));
    term = std::max(term, segment.message.term());
    const pb::RequestEntries& requests = segment.message.requests();
    for (int i = requests.revisions_size() - 1; i >= 0 && entries_.size() < kRequestHistoryCapacity;
         --i) {
      if (requests.revisions(i) > revision) continue;
      entries_.push_front(
          {requests.revisions(i), requests.id_hashes(i), requests.content_hashes(i)});
      entries_by_id_.try_emplace(requests.id_hashes(i), &entries_.front());
    }
    revision = segment.message.records().empty() ? 0 : segment.message.requests_after_revision();
  } while (revision > 0 && entries_.size() < kRequestHistoryCapacity);
  return term;
}

const RequestEntry* RequestHistory::FindEntry(uint64_t id_hash) const {
  const auto entry = entries_by_id_.find(id_hash);
  return entry == entries_by_id_.end() ? nullptr : entry->second;
}

void RequestHistory::AddEntry(const RequestEntry& entry) {
  entries_by_id_[entry.id_hash] = &entries_.emplace_back(entry);
  if (entries_.size() <= kRequestHistoryCapacity) return;
  const uint64_t oldest_id = entries_.front().id_hash;
  if (FindEntry(oldest_id) == &entries_.front()) entries_by_id_.erase(oldest_id);
  entries_.pop_front();
}

void RequestHistory::StoreEntries(std::span<const RequestEntry> new_entries,
                                  pb::LogSegment& segment) const {
  if (!segment.records().empty()) {
    const uint64_t last = segment.records().rbegin()->revision();
    // The revision of the segment that has the most trailing zero bits.
    const uint64_t aligned = last & ~(std::bit_floor(last ^ segment.previous_revision()) - 1);
    segment.set_requests_after_revision(aligned & (aligned - 1));
  }
  pb::RequestEntries& requests = *segment.mutable_requests();
  const auto store_entry = [&](const RequestEntry& entry) {
    requests.add_revisions(entry.revision);
    requests.add_id_hashes(entry.id_hash);
    requests.add_content_hashes(entry.content_hash);
  };
  std::for_each(std::ranges::upper_bound(entries_, segment.requests_after_revision(), {},
                                         &RequestEntry::revision),
                entries_.end(), store_entry);
  std::ranges::for_each(new_entries, store_entry);
}

}  // namespace flashvec
