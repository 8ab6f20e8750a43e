// The nodes that one thread of a client sends requests to. See journal/node-discovery.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/backend_failover.h"
#include "dispatch/async/task_group.h"
#include "flashvec/internal/client_routing.pb.h"

namespace flashvec {

// Keeps a channel of `dispatcher` for each listed address and, with discovery, for each node that
// none of them leads to. Listed address i has the index i. The next index is left to
// BackendFailover, and no later one is used twice. Confined to the thread of `loop`.
class NodeSet {
 public:
  using Nodes = std::vector<NodeIndex>;
  using AddressCallback = std::function<void(uint64_t cluster_id, std::vector<std::string>)>;

  // See RequireCluster.
  using ChannelFactory = std::function<absl::StatusOr<std::unique_ptr<Channel>>(
      const std::string& address, std::function<uint64_t()> get_cluster_id)>;

  // `create_channel` must refuse an address that may not receive the token.
  NodeSet(EventLoop& loop, Dispatcher& dispatcher, ChannelFactory create_channel)
      : loop_(loop), dispatcher_(dispatcher), create_channel_(std::move(create_channel)) {}

  // Must be called once, before any other method.
  absl::Status AddListedAddresses(const std::vector<std::string>& addresses);
  // `on_change` receives all discovered addresses that are in use. `on_token_refused` is called
  // once, when a node first refuses the token of a request for the node list.
  void StartDiscovery(AddressCallback on_change, std::function<void()> on_token_refused = nullptr);

  // A call must keep the result until it ends.
  std::shared_ptr<const Nodes> GetNodes() const { return nodes_; }
  // That of the node that last answered at the address of `node`.
  std::optional<NodeKey> GetKey(NodeIndex node) const { return keys_[node]; }

  // Whether the first attempt to reach some listed address is still running. Thread-safe.
  bool IsConnecting() const { return connecting_count_ > 0; }
  // Whether the first request for the node list, or the first attempt to reach a node, is running.
  bool IsDiscovering() const;

 private:
  struct DiscoveredNode {
    NodeIndex index = 0;
    bool has_attempted_connection = false;
    // It has shown that it belongs to the cluster of the listed addresses.
    bool is_in_use = false;
    Task<> tracker;
  };

  Task<> TrackListedNode(NodeIndex node);
  Task<> TrackDiscoveredNode(std::string address, DiscoveredNode& node);
  Task<> PollNodeList();
  void ApplyNodeList(const pb::ListNodesResponse& list);
  bool IsListed(const pb::ListNodesResponse::Node& node) const;
  bool IsConnected(NodeIndex node) const;
  void PublishNodes();

  EventLoop& loop_;
  Dispatcher& dispatcher_;
  const ChannelFactory create_channel_;
  AddressCallback on_change_;
  std::function<void()> on_token_refused_;

  std::vector<std::string> listed_addresses_;
  std::atomic<size_t> connecting_count_ = 0;
  // The last one that a listed address has reported.
  uint64_t cluster_id_ = 0;
  bool awaits_first_list_ = false;
  std::shared_ptr<const Nodes> nodes_;
  // By NodeIndex.
  std::vector<std::optional<NodeKey>> keys_;
  // By address.
  std::map<std::string, DiscoveredNode> discovered_nodes_;
  TaskGroup tasks_;
};

}  // namespace flashvec
