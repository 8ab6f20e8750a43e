#include "build/calibration/gate_round.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "build/calibration/calibration_rounds.h"
#include "build/calibration/exclusion_curve.h"
#include "build/calibration/recall_gate.h"
#include "index/routing/centroid_block.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Samples = std::span<const pb::QuerySample* const>;

// The knots, and the points between them where interpolation is least accurate.
std::vector<uint32_t> GetGateKs(const pb::ProbeModel& model) {
  std::vector<uint32_t> ks;
  for (const pb::ProbeKnot& knot : model.knots()) {
    if (!ks.empty() && knot.k() - ks.back() > 1) {
      ks.push_back(std::lround(std::sqrt(static_cast<double>(ks.back()) * knot.k())));
    }
    ks.push_back(knot.k());
  }
  return ks;
}

// Makes every k in the interval that contains `k` use the interval's upper knot, by inserting a
// copy of it at the start. Returns false if `k` is a knot or the interval already uses it.
bool DisableInterpolation(uint32_t k, pb::ProbeModel& model) {
  auto& knots = *model.mutable_knots();
  const auto upper = std::ranges::lower_bound(knots, k, {}, &pb::ProbeKnot::k);
  if (upper->k() == k) return false;
  const pb::ProbeKnot& lower = *(upper - 1);
  pb::ProbeKnot copy = *upper;
  copy.set_k(lower.k());
  if (copy.SerializeAsString() == lower.SerializeAsString()) return false;
  copy.set_k(lower.k() + 1);
  const auto index = upper - knots.begin();
  knots.Add(std::move(copy));
  std::rotate(knots.pointer_begin() + index, knots.pointer_end() - 1, knots.pointer_end());
  return true;
}

void AddOutcome(const SearchOutcome& outcome, pb::RecallCurve& curve) {
  curve.add_list_counts(outcome.list_count);
  curve.add_recalls(outcome.recall);
}

std::vector<SearchOutcome> CollectOutcomes(Samples samples, int curve_index,
                                           uint32_t min_denied_count = 0) {
  std::vector<SearchOutcome> outcomes;
  for (const pb::QuerySample* sample : samples) {
    const pb::RecallCurve& curve = sample->curves(curve_index);
    if (curve.recalls().empty() || curve.denied_count() < min_denied_count) continue;
    outcomes.push_back({curve.list_counts(0), curve.recalls(0), sample->weight()});
  }
  return outcomes;
}

void ReportRoutingBytes(Samples samples, int curve_index, pb::RecallAtK& result) {
  uint64_t total_bytes = 0;
  for (const pb::QuerySample* sample : samples) {
    const uint64_t bytes = sample->curves(curve_index).routing_bytes(0);
    total_bytes += bytes;
    result.set_routing_bytes_max(std::max(result.routing_bytes_max(), bytes));
  }
  result.set_routing_bytes_mean(total_bytes / samples.size());
}

}  // namespace

// A sample has one curve for each of GetGateKs, and a last one for the smallest k with the most
// exclusions. Each has at most one point.
absl::Status MeasureGateOutcomes(const pb::CalibrationState& state, const ProbeModel& model,
                                 size_t query_index, QueryEvaluator& evaluator,
                                 pb::QuerySample& sample) {
  const std::vector<uint32_t> ks = GetGateKs(model.proto());
  for (size_t i = 0; i <= ks.size(); ++i) sample.add_curves();
  // The largest k comes first, so that most lists are fetched in one batch.
  for (int i = std::ssize(ks) - 1; i >= 0; --i) {
    pb::RecallCurve& curve = *sample.mutable_curves(i);
    const uint64_t start_bytes = GetThreadScannedCentroidBytes();
    ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(ks[i], model));
    curve.add_routing_bytes(GetThreadScannedCentroidBytes() - start_bytes);
    curve.set_denied_count(answer.excluded_count);
    AddOutcome(evaluator.ScoreAnswer(ks[i], answer), curve);
  }

  const uint32_t excluded_count =
      GetMaxExcludedCount(state.report().promise(), state.vector_count());
  const QueryRange exclusion_queries =
      GetRoundQueries(state.report().promise(), pb::CALIBRATION_ROUND_EXCLUSIONS,
                      state.total_query_count(), state.vector_count());
  if (excluded_count == 0 || query_index - state.first_query() >= exclusion_queries.size() / 3) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(
      const SearchOutcome outcome,
      evaluator.EvaluateExclusions(ks.front(), evaluator.ListNearestIds(excluded_count), model));
  AddOutcome(outcome, *sample.mutable_curves()->rbegin());
  return absl::OkStatus();
}

absl::StatusOr<bool> ApplyGate(Samples samples, pb::CalibrationState& state) {
  pb::RecallReport report = state.report();
  const pb::RecallPromise& promise = state.report().promise();
  report.set_query_count(state.query_count());
  const std::vector<uint32_t> ks = GetGateKs(state.model());
  bool has_passed = true;
  for (int i = 0; i < std::ssize(ks); ++i) {
    // The model is calibrated for fewer denied ids, as it is for exclusions.
    const uint32_t min_denied_count = std::max(promise.max_excluded_ids(), ks[i] / 4) + 1;
    RETURN_IF_ERROR(CheckRecallNearDeniedIds(promise.target(), ks[i],
                                             CollectOutcomes(samples, i, min_denied_count)));
    absl::StatusOr<pb::RecallAtK> result =
        CheckRecallAtK(promise, ks[i], CollectOutcomes(samples, i));
    if (!result.ok()) {
      if (!DisableInterpolation(ks[i], *state.mutable_model())) return result.status();
      has_passed = false;
      continue;
    }
    ReportRoutingBytes(samples, i, *result);
    *report.add_results() = *std::move(result);
  }
  if (const auto outcomes = CollectOutcomes(samples, std::ssize(ks)); !outcomes.empty()) {
    if (const auto result = CheckRecallAtK(promise, ks.front(), outcomes); !result.ok()) {
      return absl::OutOfRangeError(
          absl::StrFormat("with %d excluded ids (see --max-excluded-ids): %s",
                          promise.max_excluded_ids(), result.status().message()));
    }
  }
  if (has_passed) *state.mutable_report() = std::move(report);
  return has_passed;
}

}  // namespace flashvec
