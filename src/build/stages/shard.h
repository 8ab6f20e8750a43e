#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "index/clustering/shard_contents.h"
#include "index/clustering/shard_scheme.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The scheme that `spec` asks for. What it leaves open is chosen within the drive space, the flash
// budget and the memory cap.
ShardScheme ResolveShardScheme(const pb::BuildSpec& spec, const pb::VersionManifest& lists);

// Without `splits_partitions`, each partition is one unit. Returns the errors of ReadMessage.
absl::StatusOr<ShardUnits> ReadShardUnits(ObjectStore& store, const pb::ObjectRef& partition_graph,
                                          const Router& router, bool splits_partitions);

}  // namespace flashvec
