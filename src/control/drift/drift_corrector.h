// Corrects the served version of one index and model tag when its audits show that it breaks the
// recall promise. It recalibrates; if that is out of reach, it rebuilds; and if neither helps, it
// makes the affected queries check their own answers. See docs/internals/calibration.md.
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
  enum class Step { kRecalibration, kRebuild, kShortfallRegion };

  Step GetFirstStep() const;
  void TrackVersion(const v1::VersionInfo& version);
  void TrackViolation(const std::optional<RecallViolation>& violation);
  void RecordCorrection();
  // Sets `next_step_` if the build has ended without correcting the version.
  absl::Status FollowStartedBuild();
  // Whether a build is unfinished that makes `step` useless.
  bool MustWaitForBuild(Step step) const;
  absl::Status StartStep(Step step);
  // Returns nullopt if the options or the version rule out a rebuild.
  std::optional<v1::StartBuildRequest> CreateRebuildRequest(const pb::VersionManifest& manifest);
  absl::StatusOr<pb::LiveQueries> FetchWeightedQueries();
  absl::Status AddShortfallRegion(const pb::VersionManifest& manifest);
  absl::Status StartBuild(Step step, v1::StartBuildRequest request, const pb::LiveQueries& queries,
                          const pb::DriftCorrection& correction);

  const DriftOptions& options_;
  BuildManager& builds_;
  LiveTraffic& traffic_;
  const std::string index_;
  const std::string model_tag_;

  v1::VersionInfo version_;
  std::optional<TimePoint> detection_time_;
  // The latest one.
  RecallViolation violation_;
  // Of the corrections since the backoff began, so that one does not undo another.
  pb::LiveQueries corrected_queries_;
  // The build that was started for `version_`, until it has been seen to end; otherwise 0.
  uint64_t build_version_ = 0;
  Step started_step_ = Step::kRecalibration;
  // The rest of the last correction, which need not wait for the backoff.
  std::optional<Step> next_step_;
  // Whether a build for `version_` has failed with an error that may be transient.
  bool has_failed_in_outage_ = false;
  // Whether the live queries of the last correction were too few for a calibration of their own.
  bool had_few_queries_ = false;
  CorrectionBackoff backoff_;
};

}  // namespace flashvec
