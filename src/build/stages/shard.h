#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/build_task.pb.h"
#include "index/clustering/shard_contents.h"
#include "index/clustering/shard_scheme.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Fewer cost a query more lists than the shards' overlap saves; see journal/shard-scheme.md.
inline constexpr double kMinListCopies = 4;
// With this many, a query reads no more lists than it would in shards.
inline constexpr double kMinUnshardedListCopies = 6;

// The copies of the index that ResolveShardScheme would use without a limit of space.
double CountUsefulIndexCopies(const pb::BuildSpec& spec);

// Of those, the copies for the shards' replicas and for an explicit `shard_overlap`.
double CountRequiredIndexCopies(const pb::BuildSpec& spec);

// The most ClusteringOptions::copies with which `index_copy_count` copies of the index, including
// the precise lists of `codec`, fit the drive space of a version and `max_precise_copy_bytes`. May
// be negative. Without hot entries in `space`, all rows count as hot.
double ComputeCopiesBesidePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count,
                                       const pb::Codec& codec, const pb::ListSpace& space,
                                       double index_copy_count);

// Whether the drive space of a version is at least twice its flash budget, and twice the size of
// its replicas with kMinListCopies if `codec` has precise lists. One copy must then also fit
// `max_precise_copy_bytes`.
bool HasSpareDriveSpace(const pb::BuildSpec& spec, uint64_t vector_count, const pb::Codec& codec);

// With precise lists, ComputeCopiesBesidePreciseLists for CountUsefulIndexCopies. Otherwise the
// most copies with which every node has room for all hot lists and its share of the cold ones, or
// for all lists if that costs little. At least 4, and infinite if `space` has no hot entries.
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
