#include "serve/coordinator/hot_region_tracker.h"

#include <algorithm>
#include <cmath>

#include <absl/algorithm/container.h>

#include "util/hash.h"

namespace flashvec {
namespace {

// A region gets as many nodes as keep its share of each one's time below this. The rest of the
// headroom absorbs its growth while further nodes copy it.
constexpr double kMaxUtilizationPerNode = 0.2;
constexpr Duration kDecayTime = std::chrono::milliseconds(50);
// A few slow queries are not a hot spot.
constexpr double kMinHotQueryCount = 2.5;

}  // namespace

double HotRegionTracker::RecordQuery(uint64_t region, TimePoint now) {
  if (now >= next_removal_time_) {
    constexpr Duration kMaxIdleTime = 10 * kDecayTime;
    next_removal_time_ = now + kMaxIdleTime;
    absl::erase_if(
        regions_, [&](const auto& entry) { return now - entry.second.update_time > kMaxIdleTime; });
  }
  auto& [query_count, update_time] = regions_[region];
  const Duration gap = now - std::exchange(update_time, now);
  query_count = query_count * std::exp(-ToSeconds(gap) / ToSeconds(kDecayTime)) + 1;
  return query_count < kMinHotQueryCount ? 0 : (query_count - 1) / ToSeconds(kDecayTime);
}

NodeKeys ChooseCacheReplicas(const PeerClient& peers, uint64_t region, double busy_node_count,
                             std::span<const MemberIndex> home_replicas) {
  const auto node_count = static_cast<size_t>(std::ceil(busy_node_count / kMaxUtilizationPerNode));
  if (node_count <= home_replicas.size()) return {};
  NodeKeys keys;
  for (MemberIndex member = 0; member < peers.view()->members.size(); ++member) {
    if (!absl::c_contains(home_replicas, member) &&
        (member == kLocalMember || peers.IsAnyResponsive({&member, 1}))) {
      keys.push_back(ComputeNodeKey(peers.view()->members[member]));
    }
  }
  std::ranges::sort(keys, {}, [region](NodeKey key) { return CombineHashes(region, key); });
  keys.resize(std::min(keys.size(), node_count - home_replicas.size()));
  return keys;
}

}  // namespace flashvec
