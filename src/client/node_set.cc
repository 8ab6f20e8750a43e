#include "client/node_set.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "flashvec/internal/peer.pb.h"
#include "util/backoff.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Another node may take over an address.
constexpr Duration kNodeKeyLifetime = seconds(5);
constexpr Duration kNodeKeyRetryDelay = milliseconds(100);
constexpr Duration kNodeListInterval = seconds(2);
constexpr Duration kConnectPollInterval = milliseconds(5);
// For a discovered address that is unreachable, or whose certificate is refused.
constexpr Duration kMinReconnectDelay = milliseconds(500);
constexpr Duration kMaxReconnectDelay = seconds(10);

}  // namespace

absl::Status NodeSet::AddListedAddresses(const std::vector<std::string>& addresses) {
  listed_addresses_ = addresses;
  keys_.resize(addresses.size() + 1);
  connecting_count_ = addresses.size();
  for (NodeIndex node = 0; node < addresses.size(); ++node) {
    ASSIGN_OR_RETURN(auto channel, create_channel_(addresses[node], /*get_cluster_id=*/nullptr));
    dispatcher_.SetChannel(node, std::move(channel));
    tasks_.AddTask(TrackListedNode(node));
  }
  PublishNodes();
  return absl::OkStatus();
}

void NodeSet::StartDiscovery(AddressCallback on_change, std::function<void()> on_token_refused) {
  on_token_refused_ = std::move(on_token_refused);
  on_change_ = std::move(on_change);
  awaits_first_list_ = true;
  tasks_.AddTask(PollNodeList());
}

bool NodeSet::IsDiscovering() const {
  return awaits_first_list_ || std::ranges::any_of(discovered_nodes_, [](const auto& entry) {
           return !entry.second.has_attempted_connection;
         });
}

Task<> NodeSet::TrackListedNode(NodeIndex node) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto identity =
        co_await FetchNodeIdentity(dispatcher_, node, loop_.GetTime() + kNodeKeyLifetime);
    if (identity) keys_[node] = identity->node_key();
    if (identity && identity->cluster_id() != 0) cluster_id_ = identity->cluster_id();
    if (is_first_attempt) --connecting_count_;
    co_await loop_.SleepFor(identity ? kNodeKeyLifetime : kNodeKeyRetryDelay);
  }
}

// Behind NAT or a tunnel, or after the node has stopped, the advertised address may lead to a node
// of another cluster. So every connection to it is checked.
Task<> NodeSet::TrackDiscoveredNode(std::string address, DiscoveredNode& node) {
  for (uint64_t failure_count = 0;;) {
    if (!node.is_in_use) {
      dispatcher_.SetChannel(
          node.index, create_channel_(address, [this] { return cluster_id_; }).value_or(nullptr));
    }
    const auto identity =
        co_await FetchNodeIdentity(dispatcher_, node.index, loop_.GetTime() + kNodeKeyLifetime);
    node.has_attempted_connection = true;
    if (identity && identity->cluster_id() != 0) {
      keys_[node.index] = identity->node_key();
      const bool is_member = identity->cluster_id() == cluster_id_;
      if (std::exchange(node.is_in_use, is_member) != is_member) PublishNodes();
    }
    if (node.is_in_use) {
      co_await loop_.SleepFor(identity ? kNodeKeyLifetime : kNodeKeyRetryDelay);
    } else {
      dispatcher_.SetChannel(node.index, nullptr);
      co_await loop_.SleepFor(
          ComputeBackoff(kMinReconnectDelay, kMaxReconnectDelay, failure_count++));
    }
  }
}

Task<> NodeSet::PollNodeList() {
  // Until then, it is unknown which nodes the listed addresses lead to.
  while (IsConnecting()) co_await loop_.SleepFor(kConnectPollInterval);
  while (true) {
    const std::shared_ptr<const Nodes> nodes = nodes_;
    pb::ListNodesRequest request;
    pb::ListNodesResponse list;
    const CallResult call =
        co_await dispatcher_.Call({.method = pb::NODE_METHOD_LIST_NODES,
                                   .fallback_nodes = *nodes,
                                   .deadline = loop_.GetTime() + kNodeListInterval,
                                   .allows_hedging = false},
                                  request, list);
    if (call.status.ok() && cluster_id_ != 0 && list.cluster_id() == cluster_id_) {
      ApplyNodeList(list);
    }
    if (absl::IsUnauthenticated(call.status) && on_token_refused_) {
      std::exchange(on_token_refused_, nullptr)();
    }
    awaits_first_list_ = false;
    co_await loop_.SleepFor(kNodeListInterval);
  }
}

bool NodeSet::IsConnected(NodeIndex node) const {
  return dispatcher_.GetHealth(node) != Health::kDisconnected;
}

bool NodeSet::IsListed(const pb::ListNodesResponse::Node& node) const {
  for (NodeIndex index = 0; index < listed_addresses_.size(); ++index) {
    if (listed_addresses_[index] == node.address()) return true;
    if (keys_[index] == node.key() && IsConnected(index)) return true;
  }
  return false;
}

void NodeSet::ApplyNodeList(const pb::ListNodesResponse& list) {
  std::set<std::string> needed_addresses;
  std::set<std::string> redundant_addresses;
  for (const pb::ListNodesResponse::Node& node : list.nodes()) {
    (IsListed(node) ? redundant_addresses : needed_addresses).insert(node.address());
  }
  const size_t removed_count = std::erase_if(discovered_nodes_, [&](const auto& entry) {
    const auto& [address, node] = entry;
    if (needed_addresses.contains(address)) return false;
    // The list of a node that is cut off may be stale.
    if (node.is_in_use && IsConnected(node.index) && !redundant_addresses.contains(address)) {
      return false;
    }
    dispatcher_.SetChannel(node.index, nullptr);
    return true;
  });
  if (removed_count > 0) PublishNodes();
  for (const std::string& address : needed_addresses) {
    const auto [entry, is_new] = discovered_nodes_.try_emplace(address);
    if (!is_new) continue;
    entry->second.index = keys_.size();
    keys_.emplace_back();
    entry->second.tracker = TrackDiscoveredNode(address, entry->second);
  }
}

void NodeSet::PublishNodes() {
  Nodes nodes(listed_addresses_.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::vector<std::string> addresses;
  for (const auto& [address, node] : discovered_nodes_) {
    if (!node.is_in_use) continue;
    nodes.push_back(node.index);
    addresses.push_back(address);
  }
  nodes_ = std::make_shared<const Nodes>(std::move(nodes));
  if (on_change_) on_change_(cluster_id_, std::move(addresses));
}

}  // namespace flashvec
