// The latest calls of one log, by which a repetition is recognized: those of the last
// kRequestIdRetention, and at least kMinRequestHistorySize.
//
// Segments store them like the nodes of a Fenwick tree: one that reaches a multiple of 2^n has the
// calls of the last 2^n revisions, up to kMinRequestHistorySize. A call is then stored about 10
// times, and a new leader reads 19 segments, and one for each further kMinRequestHistorySize calls,
// instead of every recent one.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/log_service.pb.h"
#include "writelog/stored_log.h"

namespace flashvec {

inline constexpr size_t kMinRequestHistorySize = size_t{1} << 18;
// An entry takes about 70 bytes.
inline constexpr size_t kMaxRequestHistorySize = size_t{1} << 24;

// See pb::RequestEntries.
struct RequestEntry {
  // Whether `call`, which has the same id, repeats the call of this entry.
  bool HasContentsOf(const pb::AppendRequest& call) const;

  uint64_t revision = 0;
  uint64_t id_hash = 0;
  uint64_t content_hash = 0;
  uint64_t encoding_hash = 0;
  int64_t unix_seconds = 0;
};

// Not thread-safe. Each `unix_seconds` is the current time.
class RequestHistory {
 public:
  RequestHistory() = default;
  RequestHistory(const RequestHistory&) = delete;

  // Replaces the entries with the calls up to `revision`, which is the end of a segment, and
  // returns that segment's term. After an error, the latest of those calls may be present. Skips
  // the calls of missing and damaged segments.
  absl::StatusOr<uint64_t> LoadEntries(const StoredLog& log, uint64_t revision,
                                       int64_t unix_seconds);

  bool HasSkippedSegments() const { return !skipped_revisions_.empty(); }
  // Whether LoadEntries would now read one of them, or no longer needs it.
  absl::StatusOr<bool> IsSkippedSegmentRestored(const StoredLog& log) const;

  // Returns null for an id that is unknown, or was last used before a drop.
  const RequestEntry* FindEntry(uint64_t id_hash) const;
  // For such an id. Returns FAILED_PRECONDITION if `call` may repeat one that is forgotten or
  // skipped, or repeats one from before a drop, and RESOURCE_EXHAUSTED if it cannot be remembered.
  absl::Status AdmitCall(const pb::AppendRequest& call) const;
  void AddEntry(const RequestEntry& entry);
  // Precedes StoreEntries for each call. `id_unix_seconds` is that of its pb::AppendRequest.
  void AddIdTime(int64_t id_unix_seconds) {
    max_id_unix_seconds_ = std::max(max_id_unix_seconds_, id_unix_seconds);
  }
  // Skipped calls expire after kRequestIdRetention if they end at or below `replaced_revision`, or
  // below a gap.
  void EraseExpiredEntries(int64_t unix_seconds, uint64_t replaced_revision = 0);
  // Records that a drop of the index has undone all calls.
  void MarkEntriesAsDropped();

  // Returns entries with `revision` that make the ids of the lost calls unknown again, although
  // intact segments have copies of their entries.
  std::vector<RequestEntry> CreateRetractions(absl::FunctionRef<bool(uint64_t revision)> is_lost,
                                              uint64_t revision, int64_t unix_seconds) const;

  // Sets the request fields of `segment`, whose own calls are `new_entries`.
  void StoreEntries(std::span<const RequestEntry> new_entries, pb::LogSegment& segment) const;

 private:
  // By ascending revision.
  std::deque<RequestEntry> entries_;
  absl::flat_hash_map<uint64_t, const RequestEntry*> entries_by_id_;
  // The latest time of an erased entry.
  int64_t forgotten_unix_seconds_ = 0;
  // See pb::RequestEntries.
  int64_t max_id_unix_seconds_ = 0;
  // The last revision of each range of skipped calls, descending.
  std::vector<uint64_t> skipped_revisions_;
  // No skipped call was committed later, or has an id that states a later time.
  int64_t skipped_unix_seconds_ = 0;
  // Whether the log has continued after the last skipped call with a gap.
  bool is_skipped_before_gap_ = false;
};

}  // namespace flashvec
