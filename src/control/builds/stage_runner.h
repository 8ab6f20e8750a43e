#pragma once

#include <stop_token>

#include <absl/status/statusor.h>

#include "control/builds/build_context.h"
#include "control/builds/live_build.h"

namespace flashvec {

// Plans and runs the stages of `build` on the workers, starting from `committed_results`, and
// returns the manifest of the verified version. Commits one result per task, and recomputes those
// that turn out to be damaged. Returns the cause if the build must fail, or CANCELLED after a stop
// request. The caller must be the owner of `build`.
absl::StatusOr<pb::ObjectRef> RunStages(const BuildContext& context, const pb::BuildSpec& spec,
                                        std::span<const pb::TaskResult> committed_results,
                                        LiveBuild& build, const std::stop_token& stop_token);

}  // namespace flashvec
