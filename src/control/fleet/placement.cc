#include "control/fleet/placement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include <absl/strings/str_format.h>

#include "catalog/records.h"

namespace flashvec {
namespace {

// Striping rounds each partition up to whole rows of stripe units, by about 2% on 12 drives.
constexpr double kMaxFillRatio = 0.96;
// Extra replicas must leave room for a third version next to the current and the previous one.
constexpr double kMaxFillRatioForExtraReplicas = 2.0 / 3;
// A move copies a whole shard, so it must narrow a gap of at least this share of a node's mean
// load or bytes.
constexpr double kMinGapRatio = 0.1;

double GetReplicaLoad(const pb::ShardPlacement& shard) {
  return shard.load_share() / std::max(shard.nodes_size(), 1);
}

// Relative to the other shards of the version, until load has been measured.
double GetExpectedLoad(const pb::ShardPlacement& shard) {
  return shard.min_replica_count() > 0 ? shard.min_replica_count() : shard.list_bytes();
}

double GetFreeBytes(const PlacementNode& node) {
  if (!node.AcceptsReplicas()) return 0;
  return std::max(0.0,
                  kMaxFillRatio * node.capacity_bytes - node.assigned_bytes - node.retiring_bytes);
}

bool HasSpaceFor(const PlacementNode& node, const pb::ShardPlacement& shard,
                 double max_fill_ratio) {
  return node.assigned_bytes + node.retiring_bytes + shard.list_bytes() <=
         max_fill_ratio * node.capacity_bytes;
}

uint64_t SumListBytes(ShardSet shards) {
  uint64_t list_bytes = 0;
  for (const pb::ShardPlacement* shard : shards) list_bytes += shard->list_bytes();
  return list_bytes;
}

// Chained declustering. Each further lap of shards around the ring uses another stride, so that
// a node with more shards also has more neighbors.
size_t GetRingPosition(size_t shard, size_t replica, size_t shard_count, size_t node_count) {
  const size_t first = shard_count < node_count ? shard * node_count / shard_count : shard;
  const size_t stride = 1 + shard / node_count % std::max<size_t>(node_count - 1, 1);
  return (first + replica * stride) % node_count;
}

// How many other shards `node_id` has in common with the nodes of `shard`.
size_t CountSharedShards(ShardSet shards, const pb::ShardPlacement& shard,
                         const std::string& node_id) {
  return std::ranges::count_if(shards, [&](const pb::ShardPlacement* other) {
    return ContainsNode(other->nodes(), node_id) &&
           std::ranges::find_first_of(other->nodes(), shard.nodes()) != other->nodes().end();
  });
}

}  // namespace

absl::Status Placer::PlaceShards(ShardSet shards) {
  const std::vector<std::string> ring = CreateRing();
  if (ring.empty()) return absl::UnavailableError("no serving node is available");
  if (PlaceAlongRing(shards, ring, /*has_optional_replicas=*/true)) return absl::OkStatus();
  if (!PlaceAlongRing(shards, ring, /*has_optional_replicas=*/false)) {
    return CreateNoSpaceError(shards, std::min<size_t>(replica_count_, ring.size()));
  }
  RestoreReplicas(shards, /*is_loading=*/false);
  return absl::OkStatus();
}

bool Placer::PlaceAlongRing(ShardSet shards, const std::vector<std::string>& ring,
                            bool has_optional_replicas) {
  const bool has_several_zones = std::ranges::any_of(ring, [&](const std::string& node_id) {
    return nodes_.at(node_id).zone != nodes_.at(ring.front()).zone;
  });
  const PlacementNodes original_nodes = nodes_;
  const size_t required_count = std::min<size_t>(replica_count_, ring.size());
  double total_load = 0;
  for (const pb::ShardPlacement* shard : shards) total_load += GetExpectedLoad(*shard);
  size_t next_position = 0;
  for (size_t shard_index = 0; shard_index < shards.size(); ++shard_index) {
    pb::ShardPlacement& shard = *shards[shard_index];
    shard.set_load_share(GetExpectedLoad(shard) / total_load);
    const size_t replica_count = has_optional_replicas ? GetReplicaCount(shard) : replica_count_;
    for (size_t replica = 0; replica < std::min(replica_count, ring.size()); ++replica) {
      // Shards with a replica count of their own were designed to have a node each.
      std::string node_id =
          ring[shard.min_replica_count() > 0
                   ? next_position++ % ring.size()
                   : GetRingPosition(shard_index, replica, shards.size(), ring.size())];
      const bool can_accept = CanAccept(shard, node_id, kMaxFillRatio);
      const bool is_in_one_zone =
          replica + 1 == replica_count && CountZoneReplicas(shard, node_id) == replica;
      if (!can_accept || (is_in_one_zone && has_several_zones)) {
        node_id = ChooseNode(shards, shard, kMaxFillRatio);
      }
      if (!node_id.empty()) {
        AddReplica(shard, node_id);
      } else if (replica < required_count) {
        nodes_ = original_nodes;
        for (pb::ShardPlacement* placed_shard : shards) placed_shard->clear_nodes();
        return false;
      }
    }
  }
  return true;
}

void Placer::RestoreReplicas(ShardSet shards, bool is_loading) {
  for (pb::ShardPlacement* shard : shards) {
    RestoreShard(shards, *shard, is_loading, /*has_optional_replicas=*/false);
  }
  for (pb::ShardPlacement* shard : shards) {
    RestoreShard(shards, *shard, is_loading, /*has_optional_replicas=*/true);
    SpreadOverZones(shards, *shard);
  }
}

void Placer::ReplaceReplica(ShardSet shards, pb::ShardPlacement& shard,
                            const std::string& node_id) {
  if (!ContainsNode(shard.nodes(), node_id)) return;
  const std::string target_id = ChooseNode(shards, shard, kMaxFillRatio);
  if (target_id.empty()) return;
  AddReplica(shard, target_id);
  RetireReplica(shard, node_id);
}

void Placer::BalanceReplicas(ShardSet shards) {
  while (MoveBestReplica(shards)) {
  }
}

std::string Placer::RemoveReplica(pb::ShardPlacement& shard,
                                  absl::FunctionRef<bool(const std::string&)> is_ready) {
  std::string removed_id = std::ranges::max(shard.nodes(), {}, [&](const std::string& node_id) {
    const PlacementNode& node = nodes_.at(node_id);
    return std::tuple(!is_ready(node_id), node.is_leaving, CountZoneReplicas(shard, node_id),
                      -GetFreeBytes(node));
  });
  EraseNode(*shard.mutable_nodes(), removed_id);
  nodes_.at(removed_id).assigned_bytes -= shard.list_bytes();
  return removed_id;
}

void Placer::ReturnReplica(pb::ShardPlacement& shard, const std::string& node_id) {
  if (CanAccept(shard, node_id, kMaxFillRatio)) AddReplica(shard, node_id);
}

size_t Placer::GetReplicaCount(const pb::ShardPlacement& shard) const {
  return std::max(replica_count_, shard.min_replica_count());
}

double Placer::GetMeanReplicaLoad(ShardSet shards) const {
  size_t replica_count = 0;
  for (const pb::ShardPlacement* shard : shards) replica_count += GetReplicaCount(*shard);
  return 1.0 / replica_count;
}

// Spaces the nodes of each zone evenly. The emptiest come first, because a version with few shards
// uses only the start of the ring.
std::vector<std::string> Placer::CreateRing() const {
  std::map<std::string, std::set<std::pair<uint64_t, std::string>>> zones;
  for (const auto& [node_id, node] : nodes_) {
    if (node.AcceptsReplicas()) zones[node.zone].emplace(node.assigned_bytes, node_id);
  }
  std::multimap<double, std::string> positions;
  for (const auto& [zone, nodes] : zones) {
    for (size_t rank = 0; const auto& [assigned_bytes, node_id] : nodes) {
      positions.emplace((rank++ + 0.5) / nodes.size(), node_id);
    }
  }
  const auto node_ids = std::views::values(positions);
  return {node_ids.begin(), node_ids.end()};
}

size_t Placer::CountZoneReplicas(const pb::ShardPlacement& shard,
                                 const std::string& node_id) const {
  return std::ranges::count_if(shard.nodes(), [&](const std::string& other_id) {
    const PlacementNode& other = nodes_.at(other_id);
    return !other.is_leaving && other.zone == nodes_.at(node_id).zone;
  });
}

size_t Placer::CountAcceptingNodes() const {
  return std::ranges::count_if(nodes_,
                               [](const auto& entry) { return entry.second.AcceptsReplicas(); });
}

Placer::NodeLoads Placer::ComputeNodeLoads(ShardSet shards) const {
  NodeLoads loads;
  for (const auto& [node_id, node] : nodes_) loads[node_id] = 0;
  for (const pb::ShardPlacement* shard : shards) {
    for (const std::string& node_id : shard->nodes()) loads[node_id] += GetReplicaLoad(*shard);
  }
  return loads;
}

bool Placer::CanAccept(const pb::ShardPlacement& shard, const std::string& node_id,
                       double max_fill_ratio) const {
  const PlacementNode& node = nodes_.at(node_id);
  if (!node.AcceptsReplicas() || ContainsNode(shard.nodes(), node_id)) return false;
  return ContainsNode(shard.retiring_nodes(), node_id) || HasSpaceFor(node, shard, max_fill_ratio);
}

std::string Placer::ChooseNode(ShardSet shards, const pb::ShardPlacement& shard,
                               double max_fill_ratio, bool allow_full_nodes) const {
  const NodeLoads loads = ComputeNodeLoads(shards);
  // Loads within half of an average replica count as equal.
  const double load_step = GetMeanReplicaLoad(shards);
  const auto get_cost = [&](const std::string& node_id) {
    return std::tuple(CountZoneReplicas(shard, node_id),
                      !ContainsNode(shard.retiring_nodes(), node_id),
                      std::lround(loads.at(node_id) / load_step),
                      CountSharedShards(shards, shard, node_id), nodes_.at(node_id).assigned_bytes);
  };
  std::string best_id;
  for (const auto& [node_id, node] : nodes_) {
    if ((node.MayLackSpace(shard.list_bytes()) && !allow_full_nodes) ||
        !CanAccept(shard, node_id, max_fill_ratio)) {
      continue;
    }
    if (best_id.empty() || get_cost(node_id) < get_cost(best_id)) best_id = node_id;
  }
  return best_id;
}

absl::Status Placer::CreateNoSpaceError(ShardSet shards, size_t replica_count) const {
  double free_bytes = 0;
  for (const auto& [node_id, node] : nodes_) {
    free_bytes += GetFreeBytes(node);
  }
  const auto required_bytes = static_cast<double>(replica_count * SumListBytes(shards));
  std::string message = absl::StrFormat(
      "too little drive space: %d replicas of %d shards need %.1f MB, and %d available nodes have "
      "%.1f MB free",
      replica_count, shards.size(), required_bytes / 1e6, CountAcceptingNodes(), free_bytes / 1e6);
  if (required_bytes <= free_bytes) {
    const uint64_t shard_bytes =
        std::ranges::max(shards, {}, &pb::ShardPlacement::list_bytes)->list_bytes();
    const auto has_space = [&](const auto& node) {
      return GetFreeBytes(node.second) >= shard_bytes;
    };
    absl::StrAppendFormat(
        &message,
        ", but each replica of a shard needs its whole size on a separate node, and %d nodes have "
        "the %.1f MB of the largest shard",
        std::ranges::count_if(nodes_, has_space), shard_bytes / 1e6);
  }
  return absl::ResourceExhaustedError(message +
                                      "; add nodes, or publish with --discard-rollback-version");
}

void Placer::RestoreShard(ShardSet shards, pb::ShardPlacement& shard, bool is_loading,
                          bool has_optional_replicas) {
  std::vector<std::string> remaining_nodes;
  std::vector<std::string> leaving_nodes;
  bool has_available_node = false;
  for (const std::string& node_id : shard.nodes()) {
    const PlacementNode& node = nodes_.at(node_id);
    // Failed drives can leave a node with less capacity than it has been assigned.
    const bool is_overfull = node.is_available && node.assigned_bytes > node.capacity_bytes;
    (node.is_leaving || is_overfull ? leaving_nodes : remaining_nodes).push_back(node_id);
    has_available_node |= node.is_available;
  }
  // A lost node may return with its replicas, so only its removal lowers the required count.
  const size_t remaining_node_count = std::ranges::count_if(
      nodes_, [](const auto& entry) { return !entry.second.is_leaving || entry.second.is_lost; });
  const size_t required_count = std::min<size_t>(replica_count_, remaining_node_count);
  size_t target_count =
      has_optional_replicas ? GetReplicaCount(shard) + shard.extra_replica_count() : replica_count_;
  const bool needs_available_node = is_loading && !has_available_node;
  if (needs_available_node) target_count = std::max(target_count, remaining_nodes.size() + 1);

  while (remaining_nodes.size() < target_count) {
    const bool is_extra = remaining_nodes.size() >= GetReplicaCount(shard) && !needs_available_node;
    std::string node_id =
        ChooseNode(shards, shard, is_extra ? kMaxFillRatioForExtraReplicas : kMaxFillRatio);
    if (node_id.empty() && !is_extra) {
      node_id = ChooseNode(shards, shard, kMaxFillRatio, /*allow_full_nodes=*/true);
    }
    if (node_id.empty()) break;
    AddReplica(shard, node_id);
    remaining_nodes.push_back(std::move(node_id));
  }
  if (CountAcceptingNodes() < required_count) AddReplicasOnDrainingNodes(shard, required_count);
  // Without a replacement, a leaving node keeps its replica.
  if (!remaining_nodes.empty() && remaining_nodes.size() >= required_count) {
    const size_t full_count = GetReplicaCount(shard) + shard.extra_replica_count();
    size_t serving_count = remaining_nodes.size();
    for (const std::string& node_id : leaving_nodes) {
      if (nodes_.at(node_id).is_answering && serving_count++ < full_count) continue;
      RetireReplica(shard, node_id);
    }
  }
  if (has_optional_replicas && remaining_nodes.size() > target_count) {
    const NodeLoads loads = ComputeNodeLoads(shards);
    RetireReplica(shard, std::ranges::max(remaining_nodes, {}, [&](const std::string& node_id) {
                    return std::tuple(!nodes_.at(node_id).is_available,
                                      CountZoneReplicas(shard, node_id), loads.at(node_id));
                  }));
  }
}

void Placer::AddReplicasOnDrainingNodes(pb::ShardPlacement& shard, size_t required_count) {
  for (const auto& [node_id, node] : nodes_) {
    if (ListReplicaNodes(shard).size() >= required_count) return;
    // A node without replicas is reported as drained, and may be stopped at any time.
    const bool is_draining =
        node.is_available && node.is_leaving && node.assigned_bytes + node.retiring_bytes > 0;
    if (is_draining && !HasReplicaOn(shard, node_id) && HasSpaceFor(node, shard, kMaxFillRatio)) {
      AddReplica(shard, node_id);
    }
  }
}

void Placer::SpreadOverZones(ShardSet shards, pb::ShardPlacement& shard) {
  const size_t replica_count = shard.nodes().size();
  if (replica_count < 2 || CountZoneReplicas(shard, shard.nodes(0)) < replica_count) return;
  const auto can_add_zone = [&](const auto& entry) {
    return entry.second.zone != nodes_.at(shard.nodes(0)).zone &&
           !entry.second.MayLackSpace(shard.list_bytes()) &&
           CanAccept(shard, entry.first, kMaxFillRatio);
  };
  if (std::ranges::any_of(nodes_, can_add_zone)) {
    ReplaceReplica(shards, shard, std::string(shard.nodes(0)));
  }
}

bool Placer::MoveBestReplica(ShardSet shards) {
  const size_t node_count = CountAcceptingNodes();
  if (node_count == 0) return false;
  const NodeLoads loads = ComputeNodeLoads(shards);
  const double mean_replica_load = GetMeanReplicaLoad(shards);
  const double min_load_gap = std::max(mean_replica_load / 2, kMinGapRatio / node_count);
  double mean_bytes = 0;
  for (const auto& [node_id, node] : nodes_) mean_bytes += 1.0 * node.assigned_bytes / node_count;

  // A move lowers the sum of squared loads, or leaves it and lowers the sum of squared bytes, so
  // no sequence of moves returns to an earlier placement.
  std::pair<double, double> best_gain;
  std::tuple<pb::ShardPlacement*, std::string, std::string> best_move;
  for (pb::ShardPlacement* shard : shards) {
    if (!shard->retiring_nodes().empty()) continue;
    const std::string target_id = ChooseNode(shards, *shard, kMaxFillRatio);
    if (target_id.empty()) continue;
    const double load = GetReplicaLoad(*shard);
    const double bytes = shard->list_bytes();
    for (const std::string& source_id : shard->nodes()) {
      if (nodes_.at(source_id).zone != nodes_.at(target_id).zone &&
          CountZoneReplicas(*shard, target_id) >= CountZoneReplicas(*shard, source_id)) {
        continue;
      }
      const double load_gap = loads.at(source_id) - loads.at(target_id) - load;
      const double byte_gap =
          1.0 * nodes_.at(source_id).assigned_bytes - nodes_.at(target_id).assigned_bytes - bytes;
      std::pair<double, double> gain;
      if (load_gap > min_load_gap && load > mean_replica_load / 4) {
        gain.first = load * load_gap;
      } else if (loads.at(target_id) == 0 &&
                 byte_gap > std::max(bytes / 2, kMinGapRatio * mean_bytes)) {
        gain.second = bytes * byte_gap;
      }
      if (gain > best_gain) {
        best_gain = gain;
        best_move = {shard, source_id, target_id};
      }
    }
  }
  const auto& [shard, source_id, target_id] = best_move;
  if (shard == nullptr) return false;
  AddReplica(*shard, target_id);
  RetireReplica(*shard, source_id);
  return true;
}

void Placer::AddReplica(pb::ShardPlacement& shard, const std::string& node_id) {
  PlacementNode& node = nodes_.at(node_id);
  if (ContainsNode(shard.retiring_nodes(), node_id)) {
    EraseNode(*shard.mutable_retiring_nodes(), node_id);
    node.retiring_bytes -= shard.list_bytes();
  }
  shard.add_nodes(node_id);
  node.assigned_bytes += shard.list_bytes();
}

void Placer::RetireReplica(pb::ShardPlacement& shard, const std::string& node_id) {
  EraseNode(*shard.mutable_nodes(), node_id);
  PlacementNode& node = nodes_.at(node_id);
  node.assigned_bytes -= shard.list_bytes();
  node.retiring_bytes += shard.list_bytes();
  shard.add_retiring_nodes(node_id);
}

uint64_t ComputeMaxReplicaBytes(const PlacementNodes& nodes, size_t replica_count) {
  // A node has room for n replicas of an nth of its free bytes.
  std::vector<double> sizes;
  for (const auto& [node_id, node] : nodes) {
    for (size_t count = 1; count <= replica_count; ++count) {
      sizes.push_back(GetFreeBytes(node) / count);
    }
  }
  if (sizes.empty()) return 0;
  std::ranges::sort(sizes, std::greater<>());
  return static_cast<uint64_t>(sizes[replica_count - 1]);
}

void AddReplicaBytes(const pb::IndexRecord& index, PlacementNodes& nodes) {
  for (const auto& [shard_id, shard] : index.placements()) {
    for (auto& [node_id, node] : nodes) {
      if (ContainsNode(shard.nodes(), node_id)) node.assigned_bytes += shard.list_bytes();
      if (ContainsNode(shard.retiring_nodes(), node_id)) node.retiring_bytes += shard.list_bytes();
    }
  }
}

}  // namespace flashvec
