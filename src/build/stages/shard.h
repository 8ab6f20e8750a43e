#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/build_task.pb.h"
#include "index/clustering/shard_contents.h"
#include "index/clustering/shard_scheme.h"
#include "storage/objects/object_store.h"

namespace flashvec {

enum class SpaceLimit {
  kFlashBudget,  // Or the drive space of a version, if that is less.
  kSpareDrives,  // Half of the drive space of a version, or kFlashBudget if that is more.
};

// Fewer cost a query more lists than the shards' overlap saves; see journal/shard-scheme.md.
inline constexpr double kMinListCopies = 4;

// Whether the required replicas of a version stay within `limit` with the precise lists of `codec`,
// if the other lists have the copies of `spec`, or else `default_copies`.
bool HasSpaceForPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count,
                             const pb::Codec& codec, SpaceLimit limit,
                             double default_copies = kMinListCopies);

// The most ClusteringOptions::copies with which every node has room for all hot lists and its share
// of the cold ones, or for all lists if that costs little, and for the precise lists. At least 4
// unless a precise tier leaves less, and infinite if nothing limits it. Without hot entries in
// `space`, only precise lists do.
double ComputeMaxListCopies(const pb::BuildSpec& spec, uint64_t vector_count,
                            const pb::Codec& codec, const pb::ListSpace& space);

// The scheme that `spec` asks for. What it leaves open is chosen within the drive space, the flash
// budget and the memory cap.
ShardScheme ResolveShardScheme(const pb::BuildSpec& spec, const pb::VersionManifest& lists);

// Returns the errors of ReadMessage.
absl::StatusOr<ShardUnits> ReadShardUnits(ObjectStore& store, const pb::ObjectRef& partition_graph,
                                          const Router& router,
                                          ShardUnits::Granularity granularity);

}  // namespace flashvec
