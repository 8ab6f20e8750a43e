#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/audit_service.pb.h"
#include "util/clock.h"

namespace flashvec {

// The most recently seen distinct query vectors of one index and model tag. They are distinct
// because a popular query would otherwise appear in both the fit and the gate of a build. Holds at
// most `max_query_count` queries and 12 MiB. Not thread-safe.
class QueryReservoir {
 public:
  explicit QueryReservoir(size_t max_query_count) : max_query_count_(max_query_count) {}

  // Returns the hash that identifies `query`. A new dimension replaces all queries.
  uint64_t AddQuery(std::span<const float> query, TimePoint now);

  // The newest queries among those last seen at or after `min_time`.
  pb::LiveQueries GetNewestQueries(size_t max_query_count, TimePoint min_time) const;

 private:
  struct Entry {
    uint64_t hash;
    TimePoint last_seen_time;
    std::vector<float> values;
  };

  size_t max_query_count_;
  std::list<Entry> entries_;  // Newest first.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entry_by_hash_;
};

}  // namespace flashvec
