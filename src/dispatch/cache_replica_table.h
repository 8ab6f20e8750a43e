#pragma once

#include <cstdint>
#include <mutex>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "util/clock.h"

namespace flashvec {

// Identifies a node, whatever address a client reaches it by.
using NodeKey = uint64_t;
using NodeKeys = absl::InlinedVector<NodeKey, 4>;

// The nodes that recent answers have named as cache replicas of hot regions. Thread-safe.
class CacheReplicaTable {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  // Adds to the nodes of `region`, because each replica of its home names its own.
  void RecordReplicas(uint64_t region, std::span<const NodeKey> node_keys, TimePoint now);

  // Appends the nodes that were recorded within kLifetime and are not yet in `node_keys`.
  void AppendReplicas(uint64_t region, TimePoint now, NodeKeys& node_keys) const;

 private:
  mutable std::mutex mutex_;
  // The expiry time of each node of each region.
  absl::flat_hash_map<uint64_t, absl::flat_hash_map<NodeKey, TimePoint>> regions_;
};

}  // namespace flashvec
