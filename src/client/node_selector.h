// One client thread's connections, and what it knows about the health and load of each node.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "rpc/native/rpc_channel.h"
#include "util/clock.h"
#include "util/random.h"

namespace flashvec {

// Confined to the thread of its channels. Nodes are named by their index.
class NodeSelector {
 public:
  NodeSelector(std::vector<std::unique_ptr<RpcChannel>> channels, uint64_t seed);

  size_t node_count() const { return nodes_.size(); }
  RpcChannel& GetChannel(size_t node) const { return *nodes_[node].channel; }

  // Returns the less loaded of two random nodes among the healthiest that are not in `excluded`,
  // or std::nullopt if all are.
  std::optional<size_t> SelectNode(std::span<const size_t> excluded, TimePoint now);

  // Avoids `node` for a short time.
  void ReportUnavailable(size_t node, TimePoint now);

  // Returns whether a node outside `excluded` is connected and not silent.
  bool HasResponsiveNode(std::span<const size_t> excluded) const;

  // To be called about once a millisecond while calls are pending. Pings a node that owes an answer
  // and has sent nothing. If the ping becomes overdue, the node is silent until it sends a byte.
  void DetectSilence(size_t node, TimePoint now);
  bool IsSilent(size_t node) const;

 private:
  // Best first.
  enum class Health { kHealthy, kRefusing, kSilent, kDisconnected };

  struct NodeRecord {
    std::unique_ptr<RpcChannel> channel;
    TimePoint refusing_until;
    // Set while DetectSilence waits for a ping's answer.
    std::optional<TimePoint> ping_time;
    bool is_ping_overdue = false;
    Duration mean_ping_latency{0};
  };

  Health GetHealth(size_t node, TimePoint now) const;
  uint64_t EstimateCost(size_t node, TimePoint now) const;

  std::vector<NodeRecord> nodes_;
  Random random_;
  // Scratch space of SelectNode.
  std::vector<size_t> candidates_;
};

}  // namespace flashvec
