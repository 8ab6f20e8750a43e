// Audits the recall of served versions and recalibrates them; see docs/internals/calibration.md.
#pragma once

#include <map>
#include <memory>
#include <stop_token>
#include <thread>

#include <absl/status/status.h>

#include "control/builds/build_manager.h"
#include "control/builds/live_traffic.h"
#include "control/drift/drift_corrector.h"
#include "control/drift/drift_options.h"
#include "control/drift/version_auditor.h"

namespace flashvec {

// Works on its own thread from construction to destruction, within one term of leadership. The
// next leader finds the drift again and waits for a recalibration that is still running.
class DriftMonitor {
 public:
  // The other arguments must outlive the monitor.
  DriftMonitor(const DriftOptions& options, BuildManager& builds, LiveTraffic& traffic);

 private:
  struct StreamState {
    absl::Status AdvanceCorrection(const v1::VersionInfo& version);

    DriftCorrector corrector;
    std::unique_ptr<VersionAuditor> auditor;
    // That of the versions of `auditor`.
    uint64_t original_version = 0;
  };

  void MonitorUntilStopped(const std::stop_token& stop_token);
  absl::Status CheckServedVersions(const std::stop_token& stop_token);
  // Like UpdateStreams, but changes no auditor, so an audit may be running.
  absl::Status AdvanceCorrections();
  // Makes `states_` match the served versions of `cluster`, and advances their corrections.
  absl::Status UpdateStreams(const v1::ClusterStatus& cluster);
  absl::Status UpdateStream(const v1::IndexInfo& index, const v1::VersionInfo& version,
                            StreamState& state);

  const DriftOptions options_;
  BuildManager& builds_;
  LiveTraffic& traffic_;
  std::map<StreamKey, StreamState> states_;
  std::jthread thread_;
};

}  // namespace flashvec
