// The steps of `build --canary-queries` after the build. Each may be interrupted and repeated.
#pragma once

#include <absl/status/status.h>

#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "flashvec/v1/build_service.pb.h"
#include "util/matrix.h"

namespace flashvec {

// Loads the stored `version` that `request` has built, and scores its answers to `queries`. If it
// passes, publishes it, unless `request` has `no_publish`. Adds the outcome to `result`.
//
// Returns FAILED_PRECONDITION if it fails, or if publishing would undo a rollback or a later build.
absl::Status CheckAndPublishCanary(const ClusterConnection& cluster,
                                   const v1::StartBuildRequest& request, uint64_t version,
                                   MatrixView queries, CommandResult& result);

}  // namespace flashvec
