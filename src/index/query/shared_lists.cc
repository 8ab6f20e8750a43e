#include "index/query/shared_lists.h"

#include <algorithm>
#include <utility>

namespace flashvec {

SharedLists::SharedLists(std::span<ShardTask* const> scans) {
  if (scans.size() == 1) {
    ids_ = scans.front()->lists;
    return;
  }
  std::vector<std::pair<ListId, uint32_t>> uses;
  for (uint32_t i = 0; i < scans.size(); ++i) {
    for (const ListId id : scans[i]->lists) uses.emplace_back(id, i);
  }
  std::ranges::sort(uses);
  for (const auto& [id, scan_index] : uses) {
    if (merged_ids_.empty() || merged_ids_.back() != id) {
      merged_ids_.push_back(id);
      offsets_.push_back(scan_indices_.size());
    }
    scan_indices_.push_back(scan_index);
  }
  offsets_.push_back(scan_indices_.size());
  ids_ = merged_ids_;
}

std::span<const uint32_t> SharedLists::GetScanIndices(size_t list_index) const {
  static constexpr uint32_t kOnlyScan[] = {0};
  if (offsets_.empty()) return kOnlyScan;
  return {&scan_indices_[offsets_[list_index]], offsets_[list_index + 1] - offsets_[list_index]};
}

std::span<const uint32_t> SharedLists::FindScanIndices(ListId id) const {
  return GetScanIndices(std::ranges::lower_bound(merged_ids_, id) - merged_ids_.begin());
}

}  // namespace flashvec
