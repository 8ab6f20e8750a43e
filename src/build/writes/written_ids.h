// The sample of a version's written ids, by which the gate measures the recall among those rows.
// It holds the ids with the lowest hashes, so it stays uniform through any number of compactions.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Ascending. Empty if the version has no written rows.
absl::StatusOr<std::vector<uint64_t>> ReadWrittenIds(ObjectStore& store,
                                                     const pb::VersionManifest& manifest);

// The hash by which the sample is drawn.
uint64_t HashWrittenId(uint64_t id);

// Returns the share of the sample that one of `bucket_count` merge buckets with `ids` contributes.
std::vector<uint64_t> SampleWrittenIds(std::vector<uint64_t> ids, uint32_t bucket_count);

// Stores the sample that the merge tasks drew. A rebuild without writes keeps that of its version.
absl::Status SetWrittenIds(BuildHistory& history, pb::VersionManifest& manifest);

}  // namespace flashvec
