// Makes StartBuild idempotent.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include <absl/status/statusor.h>

#include "catalog/build_catalog.h"
#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

// See BuildRecord.request_hash.
uint64_t HashRequest(const v1::StartBuildRequest& request);

// Describes a build from its index record alone, for use when etcd has lost the BuildRecord.
// Returns nullopt unless the build was cancelled or has registered its version.
std::optional<v1::BuildInfo> DescribeLostBuild(const pb::IndexRecord& index, uint64_t version);

// Returns the version of the build that an earlier request with the same non-empty request_id
// started, or 0 if there is none, or it failed or was lost. `builds` are those of `index`. Errors:
//   INVALID_ARGUMENT     the earlier request had other fields
//   FAILED_PRECONDITION  the index was dropped before that build registered a version
absl::StatusOr<uint64_t> FindBuildOfRequest(const v1::StartBuildRequest& request,
                                            std::span<const StoredBuild> builds,
                                            const pb::IndexRecord& index);

}  // namespace flashvec
