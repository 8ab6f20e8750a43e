#include "client/node_selector.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

namespace flashvec {

NodeSelector::NodeSelector(std::vector<std::unique_ptr<RpcChannel>> channels, uint64_t seed)
    : random_(seed) {
  for (auto& channel : channels) links_.emplace_back(std::move(channel));
}

std::optional<size_t> NodeSelector::SelectNode(const NodeRequirements& requirements,
                                               TimePoint now) {
  candidates_.clear();
  // The health, and whether the node needs its peers. Lower is better.
  std::pair best_rank(requirements.worst_health, true);
  for (size_t node = 0; node < links_.size(); ++node) {
    const NodeLink& link = links_[node];
    const bool needs_peers =
        !requirements.replicas.empty() && !absl::c_contains(requirements.replicas, link.node_key());
    const std::pair rank(link.GetHealth(now), needs_peers);
    if (rank > best_rank || absl::c_contains(requirements.excluded_nodes, node)) continue;
    if (requirements.max_load && (needs_peers || link.IsOverloaded(*requirements.max_load, now))) {
      continue;
    }
    if (rank < best_rank) candidates_.clear();
    best_rank = rank;
    candidates_.push_back(node);
  }
  if (candidates_.empty()) return std::nullopt;
  if (candidates_.size() == 1) return candidates_.front();

  std::swap(candidates_[random_.NextBelow(candidates_.size())], candidates_.back());
  const size_t first = candidates_.back();
  const size_t second = candidates_[random_.NextBelow(candidates_.size() - 1)];
  const auto get_cost = [&](size_t node) {
    return links_[node].EstimateCost(typical_latency_, now);
  };
  return get_cost(second) < get_cost(first) ? second : first;
}

void NodeSelector::RecordLatency(size_t node, Duration latency, bool is_lower_bound,
                                 TimePoint now) {
  links_[node].RecordLatency(latency, is_lower_bound, typical_latency_, now);
  if (!is_lower_bound) typical_latency_ += (latency - typical_latency_) / 64;
}

void NodeSelector::MonitorNodes(TimePoint now) {
  for (NodeLink& link : links_) {
    link.RefreshNodeKey(now);
    link.DetectSilence(typical_latency_, now);
  }
}

}  // namespace flashvec
