// Makes StartBuild idempotent.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include <absl/status/statusor.h>

#include "catalog/build_catalog.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// See BuildRecord.request_hash.
uint64_t HashRequest(const v1::StartBuildRequest& request);

// Returns the build that an earlier request with the same non-empty request_id started, or nullopt
// if there is none or it failed. `builds` are those of `index`, whose versions name their requests
// even after etcd has lost the builds. INVALID_ARGUMENT if the earlier request had other fields.
absl::StatusOr<std::optional<v1::BuildInfo>> FindBuildOfRequest(
    const v1::StartBuildRequest& request, std::span<const StoredBuild> builds,
    const v1::IndexInfo& index);

}  // namespace flashvec
