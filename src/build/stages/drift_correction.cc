#include "build/stages/drift_correction.h"

#include <algorithm>

#include "build/stages/draft_manifest.h"
#include "index/encoding/codec.h"
#include "index/query/shortfall_regions.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<pb::CalibrationState> FinishCalibrationTask(
    const TaskContext& context, const pb::CalibrationState& state,
    std::span<const pb::CalibrationSamples> blocks) {
  const pb::BuildSpec& spec = context.spec();
  const bool is_last = context.input().is_last_calibration_attempt();
  CalibrationAttempt attempt{.is_last = is_last,
                             .can_add_bits = !is_last,
                             .may_add_precise_tier = context.input().may_add_precise_tier(),
                             .unproven_k_limit = UINT32_MAX};
  const bool is_recalibration = spec.has_base_manifest();
  if ((!is_recalibration && !spec.has_rebuilt_manifest()) ||
      state.round() != pb::CALIBRATION_ROUND_GATE) {
    return FinishCalibrationRound(state, blocks, attempt);
  }

  ASSIGN_OR_RETURN(const pb::VersionManifest served,
                   ReadManifest(context.store(),
                                is_recalibration ? spec.base_manifest() : spec.rebuilt_manifest()));
  const uint32_t served_refused_k = served.recall_report().max_refused_k();
  attempt.unproven_k_limit = std::max(served_refused_k, served.probe_model().max_unproven_k());
  if (!spec.has_correction()) return FinishCalibrationRound(state, blocks, attempt);
  attempt.can_add_bits |= is_recalibration && spec.correction().may_rebuild() &&
                          served.codec().encoding() != kRawEncoding &&
                          served.build_options().bits_per_dimension() == 0;
  attempt.missed_request = spec.correction().missed_request();
  attempt.queries_below_range = spec.correction().queries_below_range();
  ASSIGN_OR_RETURN(pb::CalibrationState next, FinishCalibrationRound(state, blocks, attempt));
  if (next.round() != pb::CALIBRATION_ROUND_DONE) return next;

  const pb::ExclusionLimit& missed = attempt.missed_request;
  // The gate's sample gives the affected queries more weight than they have in the traffic.
  const bool may_refuse = spec.correction().misses_mean_below_range() && !attempt.can_add_bits;
  pb::RecallReport& report = *next.mutable_report();
  if (!may_refuse || report.max_refused_k() < missed.k()) {
    report.set_max_refused_k(served_refused_k);
  } else if (const uint32_t healthy_k = spec.correction().min_healthy_k(); healthy_k > 0) {
    // The gate tests every query at every k, also those that callers send only with a smaller one.
    report.set_max_refused_k(std::min(report.max_refused_k(), healthy_k - 1));
  }
  if (!may_refuse || missed.max_excluded_ids() == 0) {
    *report.mutable_exclusion_limits() = served.recall_report().exclusion_limits();
  }
  return next;
}

absl::StatusOr<StagePlan> PlanShortfallRegion(BuildHistory& history) {
  const pb::BuildSpec& spec = history.spec();
  ASSIGN_OR_RETURN(auto manifest, ReadManifest(history.store(), spec.base_manifest()));
  const uint32_t format_version = manifest.format_version();
  SetVersionIdentity(spec, manifest);
  manifest.set_format_version(format_version);
  AddShortfallRegion(spec.correction().shortfall_region(), *manifest.mutable_probe_model());
  StagePlan plan{.name = "done", .progress_begin = 1, .progress_end = 1};
  ASSIGN_OR_RETURN(plan.manifest, history.WritePlanMessage("manifest", manifest));
  return plan;
}

}  // namespace flashvec
