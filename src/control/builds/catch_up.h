// Compacts a stored version before it is loaded, until the writes that it lacks fit the nodes' RAM
// and the limit of upserted rows. Loaded versions are compacted meanwhile as usual. See
// docs/internals/compaction.md.
#pragma once

#include <stop_token>

#include <absl/status/status.h>

#include "control/builds/build_manager.h"
#include "control/builds/live_traffic.h"

namespace flashvec {

enum class PublicationSource { kBuild, kCommand };

// Blocks until `request` can be passed to the FleetManager. Does nothing if that would refuse it,
// or load no version. Errors:
//   UNAVAILABLE          the call may be repeated, and then continues with the running compaction
//   CANCELLED            `stop_token` was triggered; the running compaction continues
//   FAILED_PRECONDITION  the version cannot fit, or another command has superseded the request
absl::Status CatchUpVersion(BuildManager& builds, LiveTraffic& traffic,
                            const v1::PublishRequest& request, PublicationSource source,
                            const std::stop_token& stop_token);

}  // namespace flashvec
