// What a node knows about the cluster and holds of it, as one immutable snapshot. A query keeps the
// shared_ptr of its view until it ends: everything reachable from the view stays valid until then,
// including the drive extents of its local shards.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include "catalog/denylist.h"
#include "catalog/replication/lease_clock.h"
#include "util/hash.h"
#include "writelog/pending_schemas.h"

namespace flashvec {

class DeltaFollower;  // serve/delta/delta_follower.h
class LocalShard;     // serve/state/local_shard.h
class VersionData;    // serve/state/version_data.h

// A position in ServingView::members. It names the same node in every view of one process.
using MemberIndex = uint32_t;
inline constexpr MemberIndex kLocalMember = 0;

struct Member {
  std::string id;
  // Empty once the node has been removed from the cluster.
  std::string peer_address;
};

// How messages name a node to clients, which may reach it by any address.
inline uint64_t ComputeNodeKey(const Member& member) { return HashBytes(member.id); }

struct ShardRoute {
  // Available nodes that have loaded and verified the shard, possibly including kLocalMember.
  std::vector<MemberIndex> replicas;
  // To be tried only when no node in `replicas` answers: nodes that last reported holding the
  // shard, but are unavailable or are repairing it, and nodes whose reports do not reach this one.
  std::vector<MemberIndex> fallback_replicas;
  // Null unless this node holds the shard. A shard that has moved to another node stays here for
  // a grace period, for the queries of coordinators with an older view.
  std::shared_ptr<const LocalShard> local;
};

struct LoadedVersion {
  std::shared_ptr<const VersionData> data;
  // Indexed by shard number.
  std::vector<ShardRoute> shards;
  // Null unless the index has writes. It has the written rows of every local shard.
  std::shared_ptr<const DeltaFollower> delta;
  // When the view was built. A query must ask `delta`.
  bool was_stale = false;
};

// The arguments of CreateAppendRequest.
struct WriteTarget {
  const LoadedVersion* version = nullptr;
  PendingTarget pending;
};

struct IndexView {
  // Returns the version that a new query must use. The arguments are those of v1.SearchRequest.
  // Errors:
  //   NOT_FOUND            no version of the index is published
  //   FAILED_PRECONDITION  `model_tag` or `version` is not served
  //   UNAVAILABLE          this node has not yet loaded the version or the denylist
  absl::StatusOr<const LoadedVersion*> SelectVersion(std::string_view model_tag,
                                                     uint64_t version = 0) const;

  // As SelectVersion, but also accepts a tag that has only a pending schema. Its version is then
  // the tag's canary, or else a served version of another tag.
  absl::StatusOr<WriteTarget> SelectWriteTarget(std::string_view model_tag) const;

  // Returns the version that a sub-request names, or null if this node lacks it.
  const LoadedVersion* FindVersion(uint64_t version) const;

  std::string name;
  // Never decreases. `current_versions` and `denylist` are those of this epoch.
  uint64_t epoch = 0;
  uint64_t denylist_revision = 0;
  // See pb::IndexRecord.
  bool has_writes = false;
  uint64_t min_revision = 0;
  uint64_t last_dropped_version = 0;
  // Not null if FindCurrentVersion succeeds.
  std::shared_ptr<const Denylist> denylist;
  // By model tag.
  std::map<std::string, uint64_t, std::less<>> current_versions;
  // The current version for an empty model tag, or 0.
  uint64_t default_version = 0;
  // The model tags of the versions that a request may name: current, standby and canary.
  std::map<uint64_t, std::string> selectable_versions;
  PendingSchemas pending_schemas;
  // By version number: current, standby, about to be published, or recently replaced.
  std::map<uint64_t, LoadedVersion> versions;
};

// Until when one state of the catalog is certain to have every acknowledged change.
struct ServingLease {
  bool IsValid() const { return GetLeaseTime() < expiry.load(); }

  std::atomic<LeaseTime> expiry = LeaseTime::min();
};

struct ServingView {
  // Returns UNAVAILABLE if the view may lack an acknowledged change. A coordinator calls it once
  // for each query, after the query has arrived. Shard requests name their version and need no
  // lease.
  absl::Status CheckLease() const;

  // Returns UNAVAILABLE with the reason if the lease is invalid, if the node refuses the queries of
  // all current versions, or if `loading_status` is an error.
  absl::Status CheckReadiness() const;

  // Returns NOT_FOUND for an unknown index, and UNAVAILABLE if the catalog has not been read yet.
  absl::StatusOr<const IndexView*> FindIndex(std::string_view name) const;

  // Increases with every view.
  uint64_t generation = 0;
  bool has_catalog = false;
  uint64_t cluster_id = 0;
  // From ReadinessTracker.
  absl::Status loading_status;
  // The index names and numbers of the current versions whose writes fail to load.
  std::vector<std::pair<std::string, uint64_t>> unreadable_logs;
  std::shared_ptr<const ServingLease> lease = std::make_shared<ServingLease>(LeaseTime::max());
  std::vector<Member> members;
  absl::flat_hash_map<std::string, IndexView> indexes;
};

}  // namespace flashvec
