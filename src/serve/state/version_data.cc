#include "serve/state/version_data.h"

#include <utility>

#include "catalog/records.h"
#include "storage/objects/sampled_rows.h"
#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/process_memory.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::shared_ptr<const VersionData>> VersionData::Load(
    ObjectStore& store, const pb::ObjectRef& manifest_ref, SharedRouters* routers) {
  UseHugePagesForThreadHeap();
  ASSIGN_OR_RETURN(pb::VersionManifest manifest, ReadManifest(store, manifest_ref));
  ASSIGN_OR_RETURN(Codec codec, Codec::FromProto(manifest.codec()));
  ASSIGN_OR_RETURN(ProbeModel probe_model, ProbeModel::FromProto(manifest.probe_model()));
  SharedRouters own_routers;
  ASSIGN_OR_RETURN(auto router,
                   (routers != nullptr ? *routers : own_routers).LoadRouter(store, manifest));
  ASSIGN_OR_RETURN(ShardMap shard_map, ShardMap::Create(manifest, router->partition_count()));
  ASSIGN_OR_RETURN(const Matrix sampled_rows, ReadSampledRows(store, manifest));
  return std::make_shared<const VersionData>(std::move(manifest), std::move(codec),
                                             std::move(router), std::move(shard_map),
                                             std::move(probe_model), sampled_rows);
}

VersionData::VersionData(pb::VersionManifest manifest, Codec codec,
                         std::shared_ptr<const Router> router, ShardMap shard_map,
                         ProbeModel probe_model, MatrixView sampled_rows)
    : manifest_(std::move(manifest)),
      home_table_checksum_(HashBytes(manifest_.home_table())),
      codec_(std::move(codec)),
      router_(std::move(router)),
      shard_map_(std::move(shard_map)),
      probe_model_(std::move(probe_model)),
      distance_resolution_(manifest_.codec(), sampled_rows),
      shard_loads_(manifest_.shards_size()) {
  for (const pb::ShardRecord& shard : CreateShardRecords(manifest_)) {
    if (shard.list_bytes() == 0) empty_shards_.push_back(shard_ids_.size());
    shard_ids_.push_back(shard.id());
  }
}

}  // namespace flashvec
