#include "control/drift/drift_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "build/calibration.h"
#include "control/builds/build_manager.h"
#include "control/drift/audit_verdict.h"
#include "control/drift/live_traffic.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kMaxRecalibrationInterval = std::chrono::hours(6);

absl::StatusOr<bool> IsRecalibrating(BuildManager& builds, const std::string& index,
                                     const std::string& model_tag) {
  v1::ListBuildsRequest list_request;
  list_request.set_index(index);
  ASSIGN_OR_RETURN(const v1::ListBuildsResponse listing, builds.ListBuilds(list_request));
  for (const v1::BuildInfo& build : listing.builds()) {
    if (IsFinal(build.state()) || build.model_tag() != model_tag) continue;
    v1::GetBuildRequest request;
    request.set_index(index);
    request.set_version(build.version());
    ASSIGN_OR_RETURN(const v1::StartBuildRequest settings, builds.GetBuildSettings(request));
    if (settings.recalibrate()) return true;
  }
  return false;
}

}  // namespace

DriftMonitor::DriftMonitor(const DriftOptions& options, FleetManager& fleet, BuildManager& builds,
                           LiveTraffic& traffic)
    : options_(options),
      fleet_(fleet),
      builds_(builds),
      traffic_(traffic),
      thread_(options.poll_interval, [this] {
        const absl::Status status = CheckServedVersions();
        if (!status.ok()) spdlog::warn("cannot check for drift: {}", status.ToString());
      }) {}

absl::Status DriftMonitor::CheckServedVersions() {
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, fleet_.GetClusterStatus());
  const std::vector<v1::RecallAudit> audits = traffic_.FetchAudits(cluster);
  auto previous_episodes = std::exchange(episodes_, {});
  absl::Status status;
  for (const v1::IndexInfo& index : cluster.indexes()) {
    // After a rollback, the operator decides what is published next.
    if (index.is_publication_held()) continue;
    for (const v1::VersionInfo& version : index.versions()) {
      if (version.state() != v1::VERSION_STATE_SERVING) continue;
      const std::pair key(index.name(), version.summary().model_tag());
      episodes_[key] = previous_episodes[key];
      status.Update(CheckVersion(index.name(), version, audits, episodes_[key]));
    }
  }
  return status;
}

absl::Status DriftMonitor::CheckVersion(const std::string& index, const v1::VersionInfo& version,
                                        std::span<const v1::RecallAudit> audits, Episode& episode) {
  if (std::exchange(episode.version, version.version()) != version.version()) {
    episode.detection_time.reset();
  }
  const double target = version.summary().recall().target();
  const AuditVerdict verdict = JudgeAudits(audits, index, version);
  if (verdict.kind == AuditVerdict::Kind::kOnTarget) {
    episode.detection_time.reset();
    episode.interval = Duration::zero();
  } else if (verdict.kind == AuditVerdict::Kind::kBelowTarget && !episode.detection_time) {
    spdlog::warn("version {} of index {} has an audited recall of {:.3f} over {} queries, below {}",
                 version.version(), index, verdict.recall_mean, verdict.query_count, target);
    episode.detection_time = Clock::now();
  }
  if (!episode.detection_time || Clock::now() < episode.earliest_start_time) {
    return absl::OkStatus();
  }
  return RecalibrateWhenReady(index, version, episode);
}

absl::Status DriftMonitor::RecalibrateWhenReady(const std::string& index,
                                                const v1::VersionInfo& version, Episode& episode) {
  const std::string& model_tag = version.summary().model_tag();
  ASSIGN_OR_RETURN(const bool is_recalibrating, IsRecalibrating(builds_, index, model_tag));
  if (is_recalibrating) return absl::OkStatus();

  const Duration age = Clock::now() - *episode.detection_time;
  ASSIGN_OR_RETURN(const pb::LiveQueries queries, traffic_.FetchQueries(index, model_tag, age));
  const size_t query_count = CountLiveQueries(queries);
  const size_t preferred_count = std::min(
      options_.preferred_query_count, GetCalibrationQueryCount(version.summary().vector_count()));
  if (query_count < kMinCalibrationQueryCount ||
      (query_count < preferred_count && age < options_.max_collection_time)) {
    return absl::OkStatus();
  }

  episode.interval = std::max(options_.min_recalibration_interval,
                              std::min(2 * episode.interval, kMaxRecalibrationInterval));
  episode.earliest_start_time = Clock::now() + episode.interval;
  v1::StartBuildRequest request;
  request.set_index(index);
  request.set_model_tag(model_tag);
  request.set_recalibrate(true);
  ASSIGN_OR_RETURN(const v1::BuildInfo build, builds_.StartBuildWithQueries(request, queries));
  spdlog::info("build {} recalibrates version {} of index {} on {} live queries", build.version(),
               version.version(), index, query_count);
  return absl::OkStatus();
}

}  // namespace flashvec
