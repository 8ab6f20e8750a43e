#include "client/node_selector.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// Together these move a query off a paused node after about 6 ms, which leaves it two thirds of a
// 20 ms timeout. A slow network lengthens the second through the measured ping latency.
constexpr Duration kSilenceBeforePing = milliseconds(3);
constexpr Duration kMinPingTimeout = milliseconds(3);

constexpr Duration kRefusalAvoidanceTime = milliseconds(100);
// An older load word is ignored, or a node that reported a peak would never be asked again.
constexpr Duration kMaxLoadAge = milliseconds(20);
constexpr uint64_t kIdleServiceTimeUs = 4000;

}  // namespace

NodeSelector::NodeSelector(std::vector<std::unique_ptr<RpcChannel>> channels, uint64_t seed)
    : random_(seed) {
  for (auto& channel : channels) nodes_.push_back({.channel = std::move(channel)});
}

bool NodeSelector::IsSilent(size_t node) const {
  const NodeRecord& record = nodes_[node];
  return record.is_ping_overdue && record.channel->GetLastReceiveTime() < *record.ping_time;
}

NodeSelector::Health NodeSelector::GetHealth(size_t node, TimePoint now) const {
  if (!GetChannel(node).IsConnected()) return Health::kDisconnected;
  if (IsSilent(node)) return Health::kSilent;
  return now < nodes_[node].refusing_until ? Health::kRefusing : Health::kHealthy;
}

bool NodeSelector::HasResponsiveNode(std::span<const size_t> excluded) const {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (GetChannel(node).IsConnected() && !IsSilent(node) && !absl::c_contains(excluded, node)) {
      return true;
    }
  }
  return false;
}

// The load word is the node's backlog in microseconds. It reflects all clients but lags; this
// thread's pending calls are exact and immediate.
uint64_t NodeSelector::EstimateCost(size_t node, TimePoint now) const {
  const RpcChannel& channel = GetChannel(node);
  const uint64_t backlog_us =
      now - channel.GetLastReceiveTime() < kMaxLoadAge ? channel.GetLoad() : 0;
  return (channel.GetPendingCallCount() + 1) * (kIdleServiceTimeUs + backlog_us);
}

std::optional<size_t> NodeSelector::SelectNode(std::span<const size_t> excluded, TimePoint now) {
  candidates_.clear();
  Health best_health = Health::kDisconnected;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const Health health = GetHealth(node, now);
    if (health > best_health || absl::c_contains(excluded, node)) continue;
    if (health < best_health) candidates_.clear();
    best_health = health;
    candidates_.push_back(node);
  }
  if (candidates_.empty()) return std::nullopt;
  if (candidates_.size() == 1) return candidates_.front();

  std::swap(candidates_[random_.NextBelow(candidates_.size())], candidates_.back());
  const size_t first = candidates_.back();
  const size_t second = candidates_[random_.NextBelow(candidates_.size() - 1)];
  return EstimateCost(second, now) < EstimateCost(first, now) ? second : first;
}

void NodeSelector::ReportUnavailable(size_t node, TimePoint now) {
  nodes_[node].refusing_until = now + kRefusalAvoidanceTime;
}

void NodeSelector::DetectSilence(size_t node, TimePoint now) {
  NodeRecord& record = nodes_[node];
  const Duration ping_timeout = std::max(kMinPingTimeout, 3 * record.mean_ping_latency);
  const TimePoint receive_time = record.channel->GetLastReceiveTime();
  if (record.ping_time && receive_time >= *record.ping_time) {
    // The cap keeps one long pause from slowing the detection of the next.
    const Duration latency = std::min(receive_time - *record.ping_time, ping_timeout);
    record.mean_ping_latency += (latency - record.mean_ping_latency) / 8;
    record.ping_time.reset();
  }
  if (!record.ping_time && record.channel->GetSilenceDuration(now) >= kSilenceBeforePing) {
    record.channel->Ping();
    record.ping_time = now;
  }
  record.is_ping_overdue = record.ping_time && now - *record.ping_time >= ping_timeout;
}

}  // namespace flashvec
