#include "control/drift/drift_monitor.h"

#include <algorithm>
#include <vector>

#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "control/builds/build_manager.h"
#include "control/builds/live_traffic.h"
#include "control/drift/audit_verdict.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kMaxRecalibrationInterval = std::chrono::hours(6);

v1::GetBuildRequest MakeBuildRequest(const std::string& index, uint64_t version) {
  v1::GetBuildRequest request;
  request.set_index(index);
  request.set_version(version);
  return request;
}

// Returns the requests of the unfinished builds of `index` and `model_tag`.
absl::StatusOr<std::vector<v1::StartBuildRequest>> ListUnfinishedBuilds(
    BuildManager& builds, const std::string& index, const std::string& model_tag) {
  v1::ListBuildsRequest list_request;
  list_request.set_index(index);
  ASSIGN_OR_RETURN(const v1::ListBuildsResponse listing, builds.ListBuilds(list_request));
  std::vector<v1::StartBuildRequest> requests;
  for (const v1::BuildInfo& build : listing.builds()) {
    if (IsFinal(build.state()) || build.model_tag() != model_tag) continue;
    ASSIGN_OR_RETURN(requests.emplace_back(),
                     builds.GetBuildSettings(MakeBuildRequest(index, build.version())));
  }
  return requests;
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
  auto previous_states = std::exchange(states_, {});
  absl::Status status;
  for (const v1::IndexInfo& index : cluster.indexes()) {
    for (const v1::VersionInfo& version : index.versions()) {
      if (version.state() != v1::VERSION_STATE_SERVING) continue;
      // After a rollback, the operator decides what is published next.
      if (version.is_publication_held()) continue;
      const std::pair key(index.name(), version.summary().model_tag());
      states_[key] = previous_states[key];
      status.Update(CheckVersion(index.name(), version, audits, states_[key]));
    }
  }
  return status;
}

absl::Status DriftMonitor::CheckVersion(const std::string& index, const v1::VersionInfo& version,
                                        std::span<const v1::RecallAudit> audits,
                                        DriftState& state) {
  if (std::exchange(state.version, version.version()) != version.version()) {
    state.detection_time.reset();
    state.build_version = 0;
  }
  const double target = version.summary().recall().target();
  const AuditVerdict verdict = EvaluateAudits(audits, index, version);
  if (verdict.kind == AuditVerdict::Kind::kOnTarget) {
    state.detection_time.reset();
    state.interval = Duration::zero();
  } else if (verdict.kind == AuditVerdict::Kind::kBelowTarget && !state.detection_time) {
    spdlog::warn("version {} of index {} has an audited recall of {:.3f} over {} queries, below {}",
                 version.version(), index, verdict.recall_mean, verdict.query_count, target);
    state.detection_time = Clock::now();
  }
  if (state.build_version != 0) return FollowStartedBuild(index, version, state);
  if (!state.detection_time || Clock::now() < state.earliest_start_time) {
    return absl::OkStatus();
  }
  return RecalibrateWhenReady(index, version, state);
}

absl::Status DriftMonitor::RecalibrateWhenReady(const std::string& index,
                                                const v1::VersionInfo& version, DriftState& state) {
  const std::string& model_tag = version.summary().model_tag();
  ASSIGN_OR_RETURN(const auto unfinished, ListUnfinishedBuilds(builds_, index, model_tag));
  if (std::ranges::any_of(unfinished, &v1::StartBuildRequest::recalibrate)) return absl::OkStatus();

  const Duration age = Clock::now() - *state.detection_time;
  ASSIGN_OR_RETURN(const pb::LiveQueries queries, traffic_.FetchQueries(index, model_tag, age));
  const size_t query_count = CountLiveQueries(queries);
  const size_t preferred_count = std::min(
      options_.preferred_query_count, GetCalibrationQueryCount(version.summary().vector_count()));
  if (query_count < kMinCalibrationQueryCount ||
      (query_count < preferred_count && age < options_.max_collection_time)) {
    return absl::OkStatus();
  }

  state.interval = std::max(options_.min_recalibration_interval,
                            std::min(2 * state.interval, kMaxRecalibrationInterval));
  state.earliest_start_time = Clock::now() + state.interval;
  v1::StartBuildRequest request;
  request.set_index(index);
  request.set_model_tag(model_tag);
  request.set_recalibrate(true);
  ASSIGN_OR_RETURN(const v1::BuildInfo build, builds_.StartBuildWithQueries(request, queries));
  state.build_version = build.version();
  state.is_rebuild = false;
  spdlog::info("build {} recalibrates version {} of index {} on {} live queries", build.version(),
               version.version(), index, query_count);
  return absl::OkStatus();
}

absl::Status DriftMonitor::FollowStartedBuild(const std::string& index,
                                              const v1::VersionInfo& version, DriftState& state) {
  const auto started_build = builds_.GetBuild(MakeBuildRequest(index, state.build_version));
  if (started_build.ok() && !IsFinal(started_build->state())) return absl::OkStatus();
  state.build_version = 0;
  RETURN_IF_ERROR(started_build.status());
  // A recalibration ends with this code only after it has checked that the input is unchanged.
  const bool is_out_of_reach =
      !state.is_rebuild &&
      started_build->error_code() == static_cast<int>(absl::StatusCode::kOutOfRange);
  if (!is_out_of_reach || !options_.rebuild_if_out_of_reach || !state.detection_time) {
    return absl::OkStatus();
  }

  // Builds are published in the order of their start, so this one would replace an unfinished build
  // of newer data.
  const std::string& model_tag = version.summary().model_tag();
  ASSIGN_OR_RETURN(const auto unfinished, ListUnfinishedBuilds(builds_, index, model_tag));
  ASSIGN_OR_RETURN(v1::StartBuildRequest request, builds_.GetBuildSettings(MakeBuildRequest(
                                                      index, version.summary().build_version())));
  if (!unfinished.empty() || request.bits_per_dimension() > 0) return absl::OkStatus();
  request.set_rebuild(true);
  request.clear_request_id();
  request.clear_queries_file();
  request.clear_no_publish();
  ASSIGN_OR_RETURN(const pb::LiveQueries queries,
                   traffic_.FetchQueries(index, model_tag, Clock::now() - *state.detection_time));
  if (CountLiveQueries(queries) < kMinCalibrationQueryCount) return absl::OkStatus();
  ASSIGN_OR_RETURN(const v1::BuildInfo build, builds_.StartBuildWithQueries(request, queries));
  state.build_version = build.version();
  state.is_rebuild = true;
  spdlog::warn(
      "build {} rebuilds version {} of index {}, whose codes are too coarse for live queries",
      build.version(), version.version(), index);
  return absl::OkStatus();
}

}  // namespace flashvec
