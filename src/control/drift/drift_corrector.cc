#include "control/drift/drift_corrector.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "build/stages/extreme_queries.h"
#include "catalog/records.h"
#include "control/builds/sample_merging.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The sample of a correction keeps the usual traffic, since the change may be a burst. The affected
// queries have a share of their own, or a small kind would hardly change the model.
constexpr double kUsualTrafficWeight = 0.4;
constexpr double kRecentTrafficWeight = 0.4;
constexpr double kAffectedQueriesWeight = 0.2;

// Of etcd, the store or the workers.
bool IsOutage(absl::StatusCode code) {
  return code == absl::StatusCode::kUnavailable || code == absl::StatusCode::kDeadlineExceeded ||
         code == absl::StatusCode::kResourceExhausted || code == absl::StatusCode::kAborted;
}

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

// Each of `queries` must have a weight.
pb::LiveQueries OmitExtremeQueries(const QueryNormLimits& limits, const pb::LiveQueries& queries) {
  const MatrixView rows(queries.values().data(), CountLiveQueries(queries), queries.dimension());
  pb::LiveQueries kept;
  kept.set_dimension(queries.dimension());
  for (int row = 0; row < queries.weights_size(); ++row) {
    const std::span<const float> query = rows.row(row);
    if (limits.IsExtremeQuery(query)) continue;
    kept.mutable_values()->Add(query.begin(), query.end());
    kept.add_weights(queries.weights(row));
  }
  return kept;
}

}  // namespace

DriftCorrector::DriftCorrector(const DriftOptions& options, BuildManager& builds,
                               LiveTraffic& traffic, std::string index, std::string model_tag)
    : options_(options),
      builds_(builds),
      traffic_(traffic),
      index_(std::move(index)),
      model_tag_(std::move(model_tag)),
      backoff_(options.min_recalibration_interval) {}

absl::Status DriftCorrector::AdvanceCorrection(const v1::VersionInfo& version,
                                               const std::optional<RecallViolation>& violation) {
  if (std::exchange(version_, version.version()) != version.version()) {
    detection_time_.reset();
    // Any other build may have new data, or another embedding space.
    if (std::exchange(build_version_, 0) != version_) backoff_.ClearCorrections();
  }
  metric_ = version.summary().metric();
  TrackViolation(version, violation);
  if (build_version_ != 0) return FollowStartedBuild(version);
  const TimePoint now = Clock::now();
  if (!detection_time_ || now < *detection_time_ + options_.min_audit_interval ||
      !backoff_.IsCorrectionDue(affected_queries_, now)) {
    return absl::OkStatus();
  }
  if (!violation || !violation->concerns_written_rows || !options_.rebuild_if_out_of_reach) {
    return StartRecalibration();
  }
  RecordCorrection();
  return StartRebuild(version);
}

void DriftCorrector::TrackViolation(const v1::VersionInfo& version,
                                    const std::optional<RecallViolation>& violation) {
  if (!violation) {
    detection_time_.reset();
    return;
  }
  affected_queries_ = violation->queries;
  missed_request_ = violation->missed_request;
  misses_mean_below_range_ = violation->misses_mean_below_range;
  queries_below_range_ = violation->queries_below_range;
  if (detection_time_) return;
  spdlog::warn("version {} of index {} misses its recall target of {}: {}", version_, index_,
               version.summary().recall().target(), violation->description);
  detection_time_ = Clock::now();
}

void DriftCorrector::RecordCorrection() {
  const TimePoint now = Clock::now();
  if (backoff_.HasExpired(now)) corrected_queries_.Clear();
  backoff_.RecordCorrection(affected_queries_, now);
  ScaleWeights(1, affected_queries_);
  corrected_queries_ = MergeLiveQueries(std::array{corrected_queries_, affected_queries_},
                                        kMaxCalibrationQueryCount);
}

absl::Status DriftCorrector::StartRecalibration() {
  ASSIGN_OR_RETURN(const auto unfinished, ListUnfinishedBuilds(builds_, index_, model_tag_));
  if (std::ranges::any_of(unfinished, &v1::StartBuildRequest::recalibrate) ||
      std::ranges::any_of(unfinished, &v1::StartBuildRequest::rebuild)) {
    return absl::OkStatus();
  }
  RecordCorrection();
  v1::StartBuildRequest request;
  request.set_recalibrate(true);
  return StartBuild(std::move(request));
}

absl::Status DriftCorrector::FollowStartedBuild(const v1::VersionInfo& version) {
  const auto started_build = builds_.GetBuild(MakeBuildRequest(index_, build_version_));
  if (started_build.ok() && !IsFinal(started_build->state())) return absl::OkStatus();
  if (started_build.ok() && started_build->state() == v1::BUILD_STATE_PUBLISHED) {
    // Either `version` was read before the publication, or an operator has published it again.
    ASSIGN_OR_RETURN(const pb::IndexRecord index, builds_.context().fleet.ReadIndexRecord(index_));
    if (FindCurrentVersion(index, model_tag_) != version_) return absl::OkStatus();
  }
  build_version_ = 0;
  RETURN_IF_ERROR(started_build.status());
  const auto code = static_cast<absl::StatusCode>(started_build->error_code());
  // A rebuild is too costly to repeat without a backoff.
  if (IsOutage(code) && !is_rebuild_) backoff_.RecordOutage();
  // New lists also help if the gate refuses, or if the old ones were trained on most live queries.
  // A stored version has passed the gate, and only its publication was refused.
  const bool is_out_of_reach =
      started_build->state() == v1::BUILD_STATE_FAILED &&
      (code == absl::StatusCode::kOutOfRange || code == absl::StatusCode::kFailedPrecondition);
  if (is_rebuild_ || !is_out_of_reach || !options_.rebuild_if_out_of_reach || !detection_time_) {
    return absl::OkStatus();
  }
  return StartRebuild(version);
}

absl::Status DriftCorrector::StartRebuild(const v1::VersionInfo& version) {
  // A build of newer data would replace the rebuilt version.
  ASSIGN_OR_RETURN(const auto unfinished, ListUnfinishedBuilds(builds_, index_, model_tag_));
  // Only the build's record, if etcd still has it, holds the options of a version of format 1 or 2.
  v1::StartBuildRequest request =
      builds_.GetBuildSettings(MakeBuildRequest(index_, version.summary().build_version()))
          .value_or(v1::StartBuildRequest());
  if (!unfinished.empty() || request.bits_per_dimension() > 0) return absl::OkStatus();
  request.set_rebuild(true);
  request.clear_request_id();
  request.clear_queries_file();
  request.clear_no_publish();
  return StartBuild(std::move(request));
}

absl::Status DriftCorrector::StartBuild(v1::StartBuildRequest request) {
  absl::Status status = StartBuildOnLiveQueries(std::move(request));
  if (IsOutage(status.code())) backoff_.RecordOutage();
  return status;
}

absl::Status DriftCorrector::StartBuildOnLiveQueries(v1::StartBuildRequest request) {
  ASSIGN_OR_RETURN(pb::LiveQueries usual, traffic_.FetchQueries(index_, model_tag_));
  ASSIGN_OR_RETURN(pb::LiveQueries recent,
                   traffic_.FetchQueries(index_, model_tag_, TrafficPeriod::kLastSeconds));
  pb::LiveQueries affected = corrected_queries_;
  ScaleWeights(kUsualTrafficWeight, usual);
  ScaleWeights(kRecentTrafficWeight, recent);
  ScaleWeights(kAffectedQueriesWeight, affected);
  // The audit selects extreme queries, so the merged sample could have too many for the build to
  // omit.
  const QueryNormLimits limits(
      metric_, MatrixView(usual.values().data(), CountLiveQueries(usual), usual.dimension()),
      usual.weights());
  const pb::LiveQueries queries = MergeLiveQueries(
      std::array{OmitExtremeQueries(limits, usual), OmitExtremeQueries(limits, recent),
                 OmitExtremeQueries(limits, affected)},
      kMaxCalibrationQueryCount);
  if (CountLiveQueries(queries) < kMinCalibrationQueryCount) {
    // Nothing was spent, so the backoff need not grow.
    backoff_.ResetInterval();
    return absl::OkStatus();
  }

  request.set_index(index_);
  request.set_model_tag(model_tag_);
  pb::DriftCorrection correction;
  correction.set_may_rebuild(options_.rebuild_if_out_of_reach);
  *correction.mutable_missed_request() = missed_request_;
  correction.set_misses_mean_below_range(misses_mean_below_range_);
  correction.mutable_queries_below_range()->Assign(queries_below_range_.begin(),
                                                   queries_below_range_.end());
  ASSIGN_OR_RETURN(const v1::BuildInfo build,
                   builds_.StartBuildWithQueries(request, queries, correction));
  build_version_ = build.version();
  is_rebuild_ = request.rebuild();
  spdlog::info("build {} {} version {} of index {} on {} live queries", build_version_,
               is_rebuild_ ? "rebuilds" : "recalibrates", version_, index_,
               CountLiveQueries(queries));
  return absl::OkStatus();
}

}  // namespace flashvec
