#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/build_record.pb.h"

namespace flashvec {

// Combines a user's request with the controller's choices in `record`. Returns INVALID_ARGUMENT,
// naming the field, for an invalid request.
absl::StatusOr<pb::BuildSpec> CreateBuildSpec(const v1::StartBuildRequest& request,
                                              const pb::BuildRecord& record);

// Overwrites the fields that a recalibration or a rebuild takes from its base version.
void InheritSettings(const pb::VersionManifest& base, v1::StartBuildRequest& request);

}  // namespace flashvec
