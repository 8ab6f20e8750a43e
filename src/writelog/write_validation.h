#pragma once

#include <absl/status/statusor.h>

#include "flashvec/internal/log_service.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/write_service.pb.h"
#include "writelog/pending_schemas.h"

namespace flashvec {

// Returns the v1.WriteRequest.space_fingerprint of upserts for `schema`, which is never 0.
uint64_t GetSpaceFingerprint(const WriteSchema& schema);

// Converts a call of v1.WriteService that has reached the version of `manifest`. Returns
// INVALID_ARGUMENT, naming the row and the field, for anything that a build would refuse.
absl::StatusOr<pb::AppendRequest> CreateAppendRequest(pb::WriteKind kind, v1::WriteRequest request,
                                                      const pb::VersionManifest& manifest,
                                                      PendingTarget pending = {});

}  // namespace flashvec
