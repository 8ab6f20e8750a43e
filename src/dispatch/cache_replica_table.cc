#include "dispatch/cache_replica_table.h"

#include <algorithm>

#include <absl/algorithm/container.h>

namespace flashvec {

void CacheReplicaTable::RecordReplicas(uint64_t region, std::span<const NodeKey> node_keys,
                                       TimePoint now) {
  if (node_keys.empty()) return;
  const std::lock_guard lock(mutex_);
  if (!regions_.contains(region)) {
    absl::erase_if(regions_, [now](const auto& entry) {
      return std::ranges::all_of(entry.second,
                                 [now](const auto& node) { return node.second <= now; });
    });
  }
  auto& expiry_times = regions_[region];
  for (const NodeKey node_key : node_keys) expiry_times[node_key] = now + kLifetime;
}

void CacheReplicaTable::AppendReplicas(uint64_t region, TimePoint now, NodeKeys& node_keys) const {
  const std::lock_guard lock(mutex_);
  const auto entry = regions_.find(region);
  if (entry == regions_.end()) return;
  for (const auto& [node_key, expiry_time] : entry->second) {
    if (now < expiry_time && !absl::c_contains(node_keys, node_key)) node_keys.push_back(node_key);
  }
}

}  // namespace flashvec
