// Reduces a list to the entries that meet a filter, for a ShardScanner.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "index/encoding/codec.h"
#include "util/concurrent_id_map.h"

namespace flashvec {

class CodeFilter;
struct ColumnFilter;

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

 private:
  void ApplyUpdatedColumn(const Codec& codec, const ColumnFilter& column, uint64_t revision,
                          const char* list);

  std::vector<uint32_t> positions_;
  // The buffers of ApplyUpdatedColumn.
  std::vector<uint64_t> ids_;
  std::vector<uint32_t> is_accepted_;
  std::vector<ConcurrentIdMap::Match> updates_;
  std::vector<uint64_t> packed_ids_;
  size_t entry_count_ = 0;
};

}  // namespace flashvec
