#include "client/node_selector.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include <absl/algorithm/container.h>

namespace flashvec {
namespace {

constexpr int kMaxLatencyMultiple = 16;
constexpr int kTypicalLatencySampleCount = 64;

// Lower is better.
using Rank = std::tuple<NodeHealth, bool, NodeHealth>;

// A late replica is better than a healthy node that would have to ask that same replica.
Rank RankNode(NodeHealth health, bool needs_peers) {
  return {std::max(health, NodeHealth::kLate), needs_peers, health};
}

}  // namespace

NodeSelector::NodeSelector(std::vector<std::unique_ptr<RpcChannel>> channels, uint64_t seed)
    : random_(seed) {
  for (auto& channel : channels) links_.emplace_back(std::move(channel));
}

std::optional<size_t> NodeSelector::SelectNode(const NodeRequirements& requirements,
                                               TimePoint now) {
  candidates_.clear();
  std::optional<Rank> best_rank;
  for (size_t node = 0; node < links_.size(); ++node) {
    const NodeLink& link = links_[node];
    const bool needs_peers =
        !requirements.replicas.empty() && !absl::c_contains(requirements.replicas, link.node_key());
    const NodeHealth health = link.GetHealth(now);
    const Rank rank = RankNode(health, needs_peers);
    if (health > requirements.worst_health || (best_rank && rank > *best_rank) ||
        absl::c_contains(requirements.excluded_nodes, node)) {
      continue;
    }
    if (requirements.max_latency &&
        (needs_peers || !link.CanAnswerWithin(*requirements.max_latency, typical_latency_, now))) {
      continue;
    }
    if (rank != best_rank) candidates_.clear();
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
  // Without the cap, the answers after a long pause would dominate the averages for seconds.
  latency = std::min(latency, kMaxLatencyMultiple * typical_latency_);
  links_[node].RecordLatency(latency, is_lower_bound, typical_latency_, now);
  if (is_lower_bound) return;
  latency_sample_count_ = std::min(latency_sample_count_ + 1, kTypicalLatencySampleCount);
  typical_latency_ += (latency - typical_latency_) / latency_sample_count_;
}

void NodeSelector::MonitorNodes(TimePoint now) {
  for (NodeLink& link : links_) {
    link.RefreshNodeKey(now);
    link.DetectSilence(typical_latency_, now);
  }
}

}  // namespace flashvec
