#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/audit_service.pb.h"
#include "util/clock.h"
#include "util/random.h"

namespace flashvec {

// A weighted sample of the query vectors of one index and model tag, in which a request counts half
// as much after each `half_life`. The vectors are distinct, because a popular query would otherwise
// fill the sample, and appear in both the fit and the gate of a build. Holds at most
// `max_query_count` queries and 12 MiB. Not thread-safe.
//
// Each request draws a priority: the logarithm of its weight plus Gumbel noise. A query has the
// highest priority of its requests, so the highest queries are a sample in proportion to their
// total weights. Instead of decaying old weights, new ones grow, hence the logarithms.
class QueryReservoir {
 public:
  QueryReservoir(size_t max_query_count, Duration half_life)
      : max_query_count_(max_query_count), half_life_(half_life) {}

  // A new dimension replaces all queries.
  void AddQuery(std::span<const float> query, double request_count, TimePoint now, Random& random);

  // The weights estimate decayed request counts, so those of several nodes can be added.
  pb::LiveQueries GetQueries(size_t max_query_count, TimePoint now) const;

  void Clear() { *this = {max_query_count_, half_life_}; }

 private:
  struct Entry {
    double priority;
    // Of the requests since the query entered the sample.
    double log_weight;
    std::vector<float> values;
  };
  // A priority and the hash of a query.
  using Rank = std::pair<double, uint64_t>;

  // Of one request at `time`.
  double GetLogWeight(TimePoint time) const;
  // Returns the lowest priority, which is then first in `heap_`.
  double FindLowestPriority();

  size_t max_query_count_;
  Duration half_life_;
  // When full, the lowest entry is not part of the sample, and only marks its threshold.
  absl::flat_hash_map<uint64_t, Entry> entry_by_hash_;
  // A min-heap with one element for each entry, whose priority may since have risen. A tree would
  // miss the CPU cache at each level, for every request.
  std::vector<Rank> heap_;
  size_t dimension_ = 0;
};

}  // namespace flashvec
