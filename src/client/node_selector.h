// Chooses the node for each attempt of one client thread.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/node_link.h"
#include "util/clock.h"
#include "util/random.h"

namespace flashvec {

struct NodeRequirements {
  // The replicas of the query's home shard, if they are known.
  std::span<const NodeKey> replicas;
  std::span<const size_t> excluded_nodes;
  // Set for an attempt that adds to the load. It goes only to a node that can answer within this
  // time, and only to a replica if those are known.
  std::optional<Duration> max_latency;
  NodeHealth worst_health = NodeHealth::kDisconnected;
};

// Confined to the thread of its channels. Nodes are named by their index.
class NodeSelector {
 public:
  NodeSelector(std::vector<std::unique_ptr<RpcChannel>> channels, uint64_t seed);

  std::span<NodeLink> links() { return links_; }
  // A moving average over all nodes.
  Duration typical_latency() const { return typical_latency_; }

  // Returns the cheaper of two random nodes among the healthiest that qualify, replicas before
  // others of the same health, or std::nullopt if none qualifies.
  std::optional<size_t> SelectNode(const NodeRequirements& requirements, TimePoint now);

  // See NodeLink::RecordLatency.
  void RecordLatency(size_t node, Duration latency, bool is_lower_bound, TimePoint now);

  // To be called about once a millisecond while calls are pending.
  void MonitorNodes(TimePoint now);

 private:
  // Never resized, because the callbacks of a link point to it.
  std::vector<NodeLink> links_;
  Random random_;
  Duration typical_latency_ = std::chrono::milliseconds(2);
  int latency_sample_count_ = 0;
  // Scratch space of SelectNode.
  std::vector<size_t> candidates_;
};

}  // namespace flashvec
