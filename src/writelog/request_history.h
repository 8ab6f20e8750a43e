// The latest calls of one log, by which a repetition is recognized.
//
// Segments store them like the nodes of a Fenwick tree: one that reaches a multiple of 2^n has the
// calls of the last 2^n revisions. A call is then stored about 10 times, and a new leader reads at
// most 19 segments instead of every recent one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "writelog/stored_log.h"

namespace flashvec {

inline constexpr size_t kRequestHistoryCapacity = size_t{1} << 18;

struct RequestEntry {
  uint64_t revision = 0;
  uint64_t id_hash = 0;
  uint64_t content_hash = 0;
};

// Not thread-safe.
class RequestHistory {
 public:
  RequestHistory() = default;
  RequestHistory(const RequestHistory&) = delete;

  // Replaces the entries with the calls up to `revision`, which is the end of a segment, and
  // returns that segment's term. After an error, the latest of those calls may be present.
  absl::StatusOr<uint64_t> LoadEntries(const StoredLog& log, uint64_t revision);

  // Returns null for an unknown id.
  const RequestEntry* FindEntry(uint64_t id_hash) const;
  void AddEntry(const RequestEntry& entry);

  // Sets the request fields of `segment`, whose own calls are `new_entries`.
  void StoreEntries(std::span<const RequestEntry> new_entries, pb::LogSegment& segment) const;

 private:
  // By ascending revision.
  std::deque<RequestEntry> entries_;
  absl::flat_hash_map<uint64_t, const RequestEntry*> entries_by_id_;
};

}  // namespace flashvec
