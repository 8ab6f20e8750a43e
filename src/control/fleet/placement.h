// Decides which nodes hold each shard; see journal/placement.md. Deterministic, and does no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

struct PlacementNode {
  // New replicas go to nodes that are available and not leaving, unless those are too few.
  bool AcceptsReplicas() const { return is_available && !is_leaving; }
  // Such a node gets only a missing replica that no other node can take.
  bool MayLackSpace(uint64_t list_bytes) const {
    return is_full ||
           (overcommitted_bytes > 0 &&
            assigned_bytes + retiring_bytes + list_bytes + overcommitted_bytes > capacity_bytes);
  }

  bool is_available = false;
  // Draining, or down for longer than the replacement delay.
  bool is_leaving = false;
  // Leaving only because it is down.
  bool is_lost = false;
  // Lost, but answers the leader, as when it is cut off only from etcd. It probably still serves.
  bool is_answering = false;
  // Has lately had less space than `capacity_bytes` implies.
  bool is_full = false;
  uint64_t capacity_bytes = 0;
  // See pb::NodeRecord.
  uint64_t overcommitted_bytes = 0;
  // Of the replicas of all indexes.
  uint64_t assigned_bytes = 0;
  uint64_t retiring_bytes = 0;
  std::string zone;
};

// By node id. It must include the `nodes` of every placement that a Placer is given.
using PlacementNodes = std::map<std::string, PlacementNode, std::less<>>;

// The placements of the non-empty shards of one version, in shard order.
using ShardSet = std::span<pb::ShardPlacement* const>;

// Edits placements, and keeps the byte counts of `nodes` in step.
class Placer {
 public:
  // `nodes` must outlive the placer.
  Placer(uint32_t replica_count, PlacementNodes& nodes)
      : replica_count_(replica_count), nodes_(nodes) {}

  // Assigns `shards`, which have only list_bytes and min_replica_count set, along a ring of nodes
  // in which the zones alternate. Replicas beyond `replica_count` are left out if they do not fit.
  // On an error, no space is taken and `shards` must be discarded:
  //   UNAVAILABLE         no node accepts replicas
  //   RESOURCE_EXHAUSTED  too little drive space
  absl::Status PlaceShards(ShardSet shards);

  // Replaces the replicas on leaving and overfull nodes, and brings each shard to its replica
  // count and into two zones. With `is_loading`, a shard whose nodes are all unavailable also gets
  // a replica elsewhere.
  void RestoreReplicas(ShardSet shards, bool is_loading);

  // Moves the replica of `shard` on `node_id`, if there is one and another node can take it.
  void ReplaceReplica(ShardSet shards, pb::ShardPlacement& shard, const std::string& node_id);

  // Moves at most one replica of each shard, if that evens out the version's load or, at no cost
  // to that, the bytes of all indexes.
  void BalanceReplicas(ShardSet shards);

  // Frees the space of one replica at once, and returns its node. It prefers one that is not ready,
  // then one on a leaving node, in the zone with the most replicas, and on the fullest node.
  std::string RemoveReplica(pb::ShardPlacement& shard,
                            absl::FunctionRef<bool(const std::string& node_id)> is_ready);

  // Undoes RemoveReplica if the node can still accept the replica.
  void ReturnReplica(pb::ShardPlacement& shard, const std::string& node_id);

 private:
  using NodeLoads = std::map<std::string, double, std::less<>>;

  // Returns false, having taken no space, unless every shard gets its required replicas.
  bool PlaceAlongRing(ShardSet shards, const std::vector<std::string>& ring,
                      bool has_optional_replicas);
  size_t GetReplicaCount(const pb::ShardPlacement& shard) const;
  double GetMeanReplicaLoad(ShardSet shards) const;
  size_t CountAcceptingNodes() const;
  std::vector<std::string> CreateRing() const;
  // The replicas of `shard` in the zone of `node_id`, apart from those on leaving nodes.
  size_t CountZoneReplicas(const pb::ShardPlacement& shard, const std::string& node_id) const;
  NodeLoads ComputeNodeLoads(ShardSet shards) const;
  bool CanAccept(const pb::ShardPlacement& shard, const std::string& node_id,
                 double max_fill_ratio) const;
  // Returns the least loaded node that can accept `shard` in the zones with the fewest of its
  // replicas, or an empty string.
  std::string ChooseNode(ShardSet shards, const pb::ShardPlacement& shard, double max_fill_ratio,
                         bool allow_full_nodes = false) const;
  absl::Status CreateNoSpaceError(ShardSet shards, size_t replica_count) const;
  void RestoreShard(ShardSet shards, pb::ShardPlacement& shard, bool is_loading,
                    bool has_optional_replicas);
  // Brings `shard` up to `required_count` replicas, on the nodes whose drain has not finished.
  void AddReplicasOnDrainingNodes(pb::ShardPlacement& shard, size_t required_count);
  void SpreadOverZones(ShardSet shards, pb::ShardPlacement& shard);
  bool MoveBestReplica(ShardSet shards);
  void AddReplica(pb::ShardPlacement& shard, const std::string& node_id);
  void RetireReplica(pb::ShardPlacement& shard, const std::string& node_id);

  const uint32_t replica_count_;
  PlacementNodes& nodes_;
};

// The largest size of which `replica_count` replicas fit on the nodes that accept replicas.
uint64_t ComputeMaxReplicaBytes(const PlacementNodes& nodes, size_t replica_count);

// Adds the replicas of `index` to the byte counts of `nodes`.
void AddReplicaBytes(const pb::IndexRecord& index, PlacementNodes& nodes);

}  // namespace flashvec
