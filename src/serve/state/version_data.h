// The part of a version that every node holds in RAM.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/encoding/codec.h"
#include "index/encoding/distance_resolution.h"
#include "index/query/probe_model.h"
#include "index/query/query_plan.h"
#include "index/routing/router.h"
#include "index/routing/shard_map.h"
#include "serve/state/shared_routers.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Immutable apart from the load counters. Thread-safe.
class VersionData {
 public:
  // Returns the errors of src/storage/objects/version_files.h. `routers` may be null.
  static absl::StatusOr<std::shared_ptr<const VersionData>> Load(ObjectStore& store,
                                                                 const pb::ObjectRef& manifest_ref,
                                                                 SharedRouters* routers = nullptr);

  VersionData(pb::VersionManifest manifest, Codec codec, std::shared_ptr<const Router> router,
              ShardMap shard_map, ProbeModel probe_model, MatrixView sampled_rows);

  const pb::VersionManifest& manifest() const { return manifest_; }
  uint64_t version() const { return manifest_.version(); }
  uint64_t list_set_id() const { return manifest_.list_set_id(); }
  // Identifies the bytes of all lists and group blocks, since each shard id hashes their checksums.
  // `list_set_id` does not: two compactions of the same rows can have one id and different lists.
  uint64_t contents_id() const { return shard_ids_.front(); }
  const Codec& codec() const { return codec_; }
  const Router& router() const { return *router_; }
  const ShardMap& shard_map() const { return shard_map_; }
  uint64_t home_table_checksum() const { return home_table_checksum_; }
  const ProbeModel& probe_model() const { return probe_model_; }
  const DistanceResolution& distance_resolution() const { return distance_resolution_; }

  RoutingData GetRoutingData() const {
    RoutingData routing = CreateRoutingData(manifest_, codec_);
    routing.router = router_.get();
    routing.probe_model = &probe_model_;
    routing.shard_map = &shard_map_;
    return routing;
  }

  // The catalog's ids of the shards, indexed by shard number.
  std::span<const uint64_t> shard_ids() const { return shard_ids_; }
  // The ascending numbers of the shards without lists, which the controller does not place.
  const std::vector<uint32_t>& empty_shards() const { return empty_shards_; }

  // The coordinator of a query calls this once for each shard that the query reads, whichever node
  // does the reading. The controller balances the placement by these counts.
  void RecordShardLoad(uint32_t shard, uint32_t list_count) const {
    shard_loads_[shard].fetch_add(list_count, std::memory_order_relaxed);
  }
  // Returns the lists recorded for `shard` since the previous call.
  uint64_t TakeShardLoad(uint32_t shard) const { return shard_loads_[shard].exchange(0); }

 private:
  const pb::VersionManifest manifest_;
  const uint64_t home_table_checksum_;
  const Codec codec_;
  const std::shared_ptr<const Router> router_;
  const ShardMap shard_map_;
  const ProbeModel probe_model_;
  const DistanceResolution distance_resolution_;
  std::vector<uint64_t> shard_ids_;
  std::vector<uint32_t> empty_shards_;
  mutable std::vector<std::atomic<uint64_t>> shard_loads_;
};

}  // namespace flashvec
