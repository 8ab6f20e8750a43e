#include "control/drift/drift_corrector.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "build/stages/extreme_queries.h"
#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/builds/build_kind.h"
#include "control/builds/sample_merging.h"
#include "index/query/shortfall_regions.h"
#include "storage/objects/version_files.h"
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

MatrixView ViewQueries(const pb::LiveQueries& queries) {
  return {queries.values().data(), CountLiveQueries(queries), queries.dimension()};
}

// Each of `queries` must have a weight.
pb::LiveQueries OmitExtremeQueries(const QueryNormLimits& limits, const pb::LiveQueries& queries) {
  const MatrixView rows = ViewQueries(queries);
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
  TrackVersion(version);
  TrackViolation(violation);
  if (build_version_ != 0) RETURN_IF_ERROR(FollowStartedBuild());
  const TimePoint now = Clock::now();
  if (build_version_ != 0 || !detection_time_ ||
      now < *detection_time_ + options_.min_audit_interval ||
      (!next_step_ && !backoff_.IsCorrectionDue(violation_.queries, now))) {
    return absl::OkStatus();
  }
  const Step step = next_step_.value_or(GetFirstStep());
  if (MustWaitForBuild(step)) return absl::OkStatus();
  if (!std::exchange(next_step_, std::nullopt)) RecordCorrection();
  absl::Status status = StartStep(step);
  if (IsOutage(status.code())) backoff_.RecordOutage();
  return status;
}

DriftCorrector::Step DriftCorrector::GetFirstStep() const {
  if (violation_.concerns_written_rows) return Step::kRebuild;
  // A recalibration would raise the list counts of all queries for these few.
  return violation_.lacks_distinct_queries && violation_.silent_shortfall ? Step::kShortfallRegion
                                                                          : Step::kRecalibration;
}

void DriftCorrector::TrackVersion(const v1::VersionInfo& version) {
  const uint64_t original_version = GetOriginalVersion(version);
  if (GetOriginalVersion(std::exchange(version_, version)) == original_version) return;
  detection_time_.reset();
  next_step_.reset();
  has_failed_in_outage_ = false;
  // Any other build may have new data, or another embedding space.
  if (std::exchange(build_version_, 0) != original_version) {
    backoff_.ClearCorrections();
    had_few_queries_ = false;
  }
}

void DriftCorrector::TrackViolation(const std::optional<RecallViolation>& violation) {
  if (!violation) {
    detection_time_.reset();
    next_step_.reset();
    return;
  }
  violation_ = *violation;
  if (detection_time_) return;
  spdlog::warn("version {} of index {} misses its recall target of {}: {}", version_.version(),
               index_, version_.summary().recall().target(), violation->description);
  detection_time_ = Clock::now();
  // The next correction may be hours away, or would have the same few queries as the last.
  if (!backoff_.HasExpired(*detection_time_) &&
      (had_few_queries_ || backoff_.HasRepeatedCorrection(violation_.queries))) {
    next_step_ = Step::kShortfallRegion;
  }
}

void DriftCorrector::RecordCorrection() {
  const TimePoint now = Clock::now();
  if (backoff_.HasExpired(now)) corrected_queries_.Clear();
  backoff_.RecordCorrection(violation_.queries, now);
  pb::LiveQueries affected_queries = violation_.queries;
  ScaleWeights(1, affected_queries);
  corrected_queries_ =
      MergeLiveQueries(std::array{corrected_queries_, affected_queries}, kMaxCalibrationQueryCount);
}

absl::Status DriftCorrector::FollowStartedBuild() {
  const auto build = builds_.GetBuild(MakeBuildRequest(index_, build_version_));
  if (build.ok() && !IsFinal(build->state())) return absl::OkStatus();
  if (build.ok() && build->state() == v1::BUILD_STATE_PUBLISHED) {
    // Either `version_` was read before the publication, or an operator has published it again.
    ASSIGN_OR_RETURN(const pb::IndexRecord index, builds_.context().fleet.ReadIndexRecord(index_));
    if (GetOriginalVersion(index, FindCurrentVersion(index, model_tag_)) !=
        GetOriginalVersion(version_)) {
      return absl::OkStatus();
    }
  }
  build_version_ = 0;
  RETURN_IF_ERROR(build.status());
  const auto code = static_cast<absl::StatusCode>(build->error_code());
  if (code == absl::StatusCode::kOk || code == absl::StatusCode::kCancelled) {
    return absl::OkStatus();
  }
  if (started_step_ == Step::kRebuild) {
    // It is too costly to repeat without a backoff.
    next_step_ = Step::kShortfallRegion;
  } else if (IsOutage(code)) {
    backoff_.RecordOutage();
    // A task that always exceeds the workers' memory fails with the same codes.
    if (build->state() == v1::BUILD_STATE_FAILED && std::exchange(has_failed_in_outage_, true)) {
      next_step_ = Step::kShortfallRegion;
    }
  } else if (started_step_ == Step::kRecalibration && build->state() == v1::BUILD_STATE_FAILED) {
    // New lists also help if the gate refuses, or if the old ones were trained on most live
    // queries. A stored version has passed the gate, and only its publication was refused.
    const bool is_out_of_reach =
        code == absl::StatusCode::kOutOfRange || code == absl::StatusCode::kFailedPrecondition;
    next_step_ = is_out_of_reach ? Step::kRebuild : Step::kShortfallRegion;
  }
  return absl::OkStatus();
}

bool DriftCorrector::MustWaitForBuild(Step step) const {
  const auto replaces_version = [&](const pb::BuildRecord& build) {
    if (build.info().model_tag() != model_tag_ || !build.should_publish()) return false;
    switch (GetBuildKind(build)) {
      case BuildKind::kInput:
        // It ends before a rebuild would.
        return step == Step::kRebuild && !version_.is_publication_held();
      case BuildKind::kRecalibration:
      case BuildKind::kRebuild:
        return true;
      case BuildKind::kCompaction:
        return false;
    }
    return false;
  };
  return std::ranges::any_of(builds_.ListUnfinishedBuilds(index_), replaces_version);
}

absl::Status DriftCorrector::StartStep(Step step) {
  ASSIGN_OR_RETURN(const pb::VersionManifest manifest,
                   ReadManifest(builds_.context().store, GetManifestRef(version_.summary())));
  std::optional<v1::StartBuildRequest> request;
  if (step == Step::kRecalibration) request.emplace().set_recalibrate(true);
  if (step == Step::kRebuild) request = CreateRebuildRequest(manifest);
  if (!request) return AddShortfallRegion(manifest);
  ASSIGN_OR_RETURN(const pb::LiveQueries queries, FetchWeightedQueries());
  // The build completes a small sample with the stored one.
  had_few_queries_ = CountLiveQueries(queries) < kMinCalibrationQueryCount;
  if (had_few_queries_ && (queries.values().empty() || !manifest.has_query_sample())) {
    // Nothing was spent, so the backoff need not grow.
    backoff_.ResetInterval();
    return AddShortfallRegion(manifest);
  }
  pb::DriftCorrection correction;
  correction.set_may_rebuild(options_.rebuild_if_out_of_reach);
  *correction.mutable_missed_request() = violation_.missed_request;
  correction.set_misses_mean_below_range(violation_.misses_mean_below_range);
  correction.set_min_healthy_k(violation_.min_healthy_k);
  correction.mutable_queries_below_range()->Assign(violation_.queries_below_range.begin(),
                                                   violation_.queries_below_range.end());
  return StartBuild(step, *std::move(request), queries, correction);
}

std::optional<v1::StartBuildRequest> DriftCorrector::CreateRebuildRequest(
    const pb::VersionManifest& manifest) {
  // Only the build's record, if etcd still has it, holds the options of a version of format 1 or 2.
  const v1::StartBuildRequest original =
      builds_.GetBuildSettings(MakeBuildRequest(index_, version_.summary().build_version()))
          .value_or(v1::StartBuildRequest());
  const bool has_fixed_codes =
      original.bits_per_dimension() > 0 || manifest.build_options().bits_per_dimension() > 0;
  if (!options_.rebuild_if_out_of_reach || (has_fixed_codes && !violation_.concerns_written_rows)) {
    return std::nullopt;
  }
  v1::StartBuildRequest request;
  request.set_rebuild(true);
  request.set_copies(original.copies());
  request.set_list_bytes(original.list_bytes());
  request.set_bits_per_dimension(original.bits_per_dimension());
  request.set_partition_vector_count(original.partition_vector_count());
  request.set_shard_count(original.shard_count());
  request.set_shard_overlap(original.shard_overlap());
  if (original.has_home_skipped_share()) {
    request.set_home_skipped_share(original.home_skipped_share());
  }
  request.set_worker_memory_bytes(original.worker_memory_bytes());
  return request;
}

absl::StatusOr<pb::LiveQueries> DriftCorrector::FetchWeightedQueries() {
  ASSIGN_OR_RETURN(pb::LiveQueries usual, traffic_.FetchQueries(index_, model_tag_));
  ASSIGN_OR_RETURN(pb::LiveQueries recent,
                   traffic_.FetchQueries(index_, model_tag_, TrafficPeriod::kLastSeconds));
  pb::LiveQueries affected = corrected_queries_;
  ScaleWeights(kUsualTrafficWeight, usual);
  ScaleWeights(kRecentTrafficWeight, recent);
  ScaleWeights(kAffectedQueriesWeight, affected);
  // The audit selects extreme queries, so the merged sample could have too many for the build to
  // omit.
  const QueryNormLimits limits(version_.summary().metric(), ViewQueries(usual), usual.weights());
  return MergeLiveQueries(
      std::array{OmitExtremeQueries(limits, usual), OmitExtremeQueries(limits, recent),
                 OmitExtremeQueries(limits, affected)},
      kMaxCalibrationQueryCount);
}

absl::Status DriftCorrector::AddShortfallRegion(const pb::VersionManifest& manifest) {
  if (!violation_.silent_shortfall) return absl::OkStatus();
  const SilentShortfall& shortfall = *violation_.silent_shortfall;
  std::optional<pb::ShortfallRegion> region = CreateShortfallRegion(
      manifest.probe_model(), manifest.metric(), ViewQueries(shortfall.queries),
      shortfall.concerns_frequent_queries ? RegionShape::kPoints : RegionShape::kBall);
  if (!region) return absl::OkStatus();
  v1::StartBuildRequest request;
  request.set_recalibrate(true);
  pb::DriftCorrection correction;
  *correction.mutable_shortfall_region() = *std::move(region);
  return StartBuild(Step::kShortfallRegion, std::move(request), pb::LiveQueries(), correction);
}

absl::Status DriftCorrector::StartBuild(Step step, v1::StartBuildRequest request,
                                        const pb::LiveQueries& queries,
                                        const pb::DriftCorrection& correction) {
  request.set_index(index_);
  request.set_model_tag(model_tag_);
  ASSIGN_OR_RETURN(const v1::BuildInfo build,
                   builds_.StartBuildWithQueries(request, queries, correction));
  build_version_ = build.version();
  started_step_ = step;
  if (step == Step::kShortfallRegion) {
    spdlog::warn(
        "build {} makes the affected queries of version {} of index {} check their answers",
        build_version_, version_.version(), index_);
  } else {
    spdlog::info("build {} {} version {} of index {} on {} live queries", build_version_,
                 step == Step::kRebuild ? "rebuilds" : "recalibrates", version_.version(), index_,
                 CountLiveQueries(queries));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
