// Recalibrates, or if necessary rebuilds, a served version whose audited recall has fallen below
// its target; see docs/recall.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include <absl/status/status.h>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/node_service.pb.h"
#include "util/clock.h"
#include "util/periodic_thread.h"

namespace flashvec {

class BuildManager;
class FleetManager;
class LiveTraffic;

struct DriftOptions {
  Duration poll_interval = std::chrono::seconds(2);
  // A recalibration uses only queries that arrive after the drift was detected, since earlier ones
  // may predate it. It starts once there are this many, or after `max_collection_time` with the
  // fewest that a build accepts.
  size_t preferred_query_count = 3000;
  Duration max_collection_time = std::chrono::seconds(30);
  // The least time from one recalibration to the next. It doubles, up to six hours, for as long as
  // recall stays below the target, because each one reads the whole input.
  Duration min_recalibration_interval = std::chrono::minutes(1);
  // Whether to build the served version's input again, with codes chosen for the live queries, when
  // its codes are too coarse for any list count to reach the target.
  bool rebuild_if_out_of_reach = true;
};

// Works on its own thread from construction to destruction, within one term of leadership. The
// next leader finds the drift again and waits for a recalibration that is still running.
class DriftMonitor {
 public:
  // The other arguments must outlive the monitor.
  DriftMonitor(const DriftOptions& options, FleetManager& fleet, BuildManager& builds,
               LiveTraffic& traffic);

 private:
  // The state of one index and model tag.
  struct DriftState {
    uint64_t version = 0;
    std::optional<TimePoint> detection_time;
    // The build that this monitor started for `version`, until it has seen it end; otherwise 0.
    uint64_t build_version = 0;
    bool is_rebuild = false;
    TimePoint earliest_start_time;
    Duration interval{0};
  };

  absl::Status CheckServedVersions();
  absl::Status CheckVersion(const std::string& index, const v1::VersionInfo& version,
                            std::span<const v1::RecallAudit> audits, DriftState& state);
  absl::Status RecalibrateWhenReady(const std::string& index, const v1::VersionInfo& version,
                                    DriftState& state);
  // Waits for the started build, and follows a recalibration that is out of reach by a rebuild.
  absl::Status FollowStartedBuild(const std::string& index, const v1::VersionInfo& version,
                                  DriftState& state);

  const DriftOptions options_;
  FleetManager& fleet_;
  BuildManager& builds_;
  LiveTraffic& traffic_;
  std::map<std::pair<std::string, std::string>, DriftState> states_;
  PeriodicThread thread_;
};

}  // namespace flashvec
