// Reduces a list to the entries that meet a filter, for a ShardScanner.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "index/encoding/codec.h"
#include "util/concurrent_id_map.h"

namespace flashvec {

class CodeFilter;
struct ColumnFilter;
struct FilterNode;

// Not thread-safe. Allocates only while its buffers grow.
class EntryFilter {
 public:
  // Returns the number of eligible entries among the `entry_count` of `list`.
  size_t FindEntries(const Codec& codec, const CodeFilter& filter, const char* list,
                     size_t entry_count);

  // Moves the `distances` of those entries to the front, and returns their packed ids, which are
  // valid until the next call.
  const char* CompactEntries(const Codec& codec, const char* list, float* distances);

  // The indices of those entries, ascending.
  const std::vector<uint32_t>& positions() const { return positions_; }
  // The entries for which an update has made a condition false, and true. They may repeat.
  const std::vector<uint32_t>& lost_positions() const { return lost_positions_; }
  const std::vector<uint32_t>& gained_positions() const { return gained_positions_; }

 private:
  struct Scan {
    const Codec& codec;
    const CodeFilter& filter;
    const char* list;
  };

  // These reduce `positions` to the entries for which the outcome is `kept_outcome`.
  void ApplyNode(const Scan& scan, const FilterNode& node, bool kept_outcome, size_t depth,
                 std::vector<uint32_t>& positions);
  void ApplyUpdatedCondition(const Scan& scan, const ColumnFilter& condition, bool kept_outcome,
                             std::vector<uint32_t>& positions);

  std::vector<uint32_t> positions_;
  std::vector<uint32_t> lost_positions_;
  std::vector<uint32_t> gained_positions_;
  // By depth. References to a deque's elements survive its growth.
  std::deque<std::vector<uint32_t>> undecided_positions_;
  // The buffers of ApplyUpdatedCondition.
  std::vector<uint64_t> ids_;
  std::vector<uint32_t> is_accepted_;
  std::vector<ConcurrentIdMap::Match> updates_;
  std::vector<uint64_t> packed_ids_;
  size_t entry_count_ = 0;
};

}  // namespace flashvec
