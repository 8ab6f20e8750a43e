#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/build_record.pb.h"

namespace flashvec {

// Combines a user's request with the controller's choices in `record`. Returns INVALID_ARGUMENT,
// naming the field, for an invalid request.
absl::StatusOr<pb::BuildSpec> CreateBuildSpec(const v1::StartBuildRequest& request,
                                              const pb::BuildRecord& record);

// Returns INVALID_ARGUMENT, naming the field, if the recalibration or rebuild `request` asks for
// ids, columns, a recall promise, lists or shards other than those that it takes from its base
// version.
absl::Status CheckInheritedSettings(const pb::VersionManifest& base,
                                    const v1::StartBuildRequest& request);

// Overwrites the fields that a recalibration or a rebuild takes from its base version.
void InheritSettings(const pb::VersionManifest& base, v1::StartBuildRequest& request);

}  // namespace flashvec
