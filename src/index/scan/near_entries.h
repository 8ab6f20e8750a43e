#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace flashvec {

// All entries of some lists up to `max_distance`, before their copies are averaged. A selection
// that imports them has the same result as one that scanned those lists, unless its threshold
// exceeds `max_distance`.
struct NearEntries {
  float max_distance = 0;
  // The packed ids of the lists that have such entries, and the number of them in each.
  std::vector<uint64_t> list_ids;
  std::vector<uint32_t> entry_counts;
  // List by list. The packed ids of each list start at a byte boundary.
  std::vector<float> distances;
  std::string packed_ids;
  // Those of `distances` from which the threshold is estimated, in any order.
  std::vector<float> sample;
};

}  // namespace flashvec
