#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/query/shard_task.h"

namespace flashvec {

// The union of the lists of several scans, which must outlive it. For one scan it copies nothing.
class SharedLists {
 public:
  explicit SharedLists(std::span<ShardTask* const> scans);
  SharedLists(const SharedLists&) = delete;
  SharedLists& operator=(const SharedLists&) = delete;

  std::span<const ListId> ids() const { return ids_; }
  // The indices of the scans that have ids()[`list_index`].
  std::span<const uint32_t> GetScanIndices(size_t list_index) const;
  // The same for an element of ids().
  std::span<const uint32_t> FindScanIndices(ListId id) const;

 private:
  std::span<const ListId> ids_;
  std::vector<ListId> merged_ids_;
  std::vector<uint32_t> scan_indices_;
  // For each of `merged_ids_` and their end, the position in `scan_indices_`.
  std::vector<uint32_t> offsets_;
};

}  // namespace flashvec
