// Recalibrates, or if necessary rebuilds, the served version of one index and model tag when its
// audits show that it breaks the recall promise; see docs/internals/calibration.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "control/builds/build_manager.h"
#include "control/builds/live_traffic.h"
#include "control/drift/audit_verdict.h"
#include "control/drift/correction_backoff.h"
#include "control/drift/drift_options.h"
#include "util/clock.h"

namespace flashvec {

// Not thread-safe.
class DriftCorrector {
 public:
  // The references must outlive the corrector.
  DriftCorrector(const DriftOptions& options, BuildManager& builds, LiveTraffic& traffic,
                 std::string index, std::string model_tag);

  // Takes the next step that is due, without waiting for a build. `violation` is the latest verdict
  // on `version`, the served one.
  absl::Status AdvanceCorrection(const v1::VersionInfo& version,
                                 const std::optional<RecallViolation>& violation);

 private:
  void TrackViolation(const v1::VersionInfo& version,
                      const std::optional<RecallViolation>& violation);
  void RecordCorrection();
  absl::Status StartRecalibration();
  absl::Status StartRebuild(const v1::VersionInfo& version);
  // Follows a recalibration that is out of reach by a rebuild.
  absl::Status FollowStartedBuild(const v1::VersionInfo& version);
  // Both do nothing if the nodes have too few queries. The first also records an outage.
  absl::Status StartBuild(v1::StartBuildRequest request);
  absl::Status StartBuildOnLiveQueries(v1::StartBuildRequest request);

  const DriftOptions& options_;
  BuildManager& builds_;
  LiveTraffic& traffic_;
  const std::string index_;
  const std::string model_tag_;

  uint64_t version_ = 0;
  v1::Metric metric_ = v1::METRIC_L2;
  std::optional<TimePoint> detection_time_;
  // Of the latest violation.
  pb::LiveQueries affected_queries_;
  pb::ExclusionLimit missed_request_;
  bool misses_mean_below_range_ = false;
  std::vector<float> queries_below_range_;
  // Of the corrections since the backoff began, so that one does not undo another.
  pb::LiveQueries corrected_queries_;
  // The build that was started for `version_`, until it has been seen to end; otherwise 0.
  uint64_t build_version_ = 0;
  bool is_rebuild_ = false;
  CorrectionBackoff backoff_;
};

}  // namespace flashvec
