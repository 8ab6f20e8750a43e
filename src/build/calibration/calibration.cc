#include "build/calibration/calibration.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "build/calibration/difficulty_regression.h"
#include "build/calibration/knot_fit.h"
#include "build/calibration/query_evaluator.h"
#include "build/calibration/recall_curve.h"
#include "build/calibration/recall_gate.h"
#include "index/query/deep_probe.h"
#include "index/recall_promise.h"
#include "index/routing/centroid_block.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The logarithm of the list count is usually convex in log k, so interpolation between knots errs
// toward more lists. Knots are denser where queries are expensive.
constexpr uint32_t kKnotGrid[] = {3,    10,   30,     100,    300,    kTailRuleMinK, 1700,
                                  3000, 5500, 10'000, 18'000, 32'000, 56'000};

size_t RoundDownToBlocks(size_t query_count) {
  return std::max<size_t>(query_count / kCalibrationBlockSize, 1) * kCalibrationBlockSize;
}

// A k above the vector count has the answer of that count, so no knot lies beyond it.
std::vector<uint32_t> GetKnotKs(const pb::RecallPromise& promise, uint64_t vector_count) {
  const auto max_k = static_cast<uint32_t>(std::clamp<uint64_t>(vector_count, 1, promise.max_k()));
  std::vector<uint32_t> ks = {std::min(promise.min_k(), max_k)};
  for (const uint32_t k : kKnotGrid) {
    if (k > ks.back() && k < max_k) ks.push_back(k);
  }
  if (max_k > ks.back()) ks.push_back(max_k);
  return ks;
}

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

// The pilot gets a fifteenth of the queries, the gate the last sixth, and the fit the rest.
void EnterRound(pb::CalibrationRound round, pb::CalibrationState& state) {
  const size_t total_count = state.total_query_count();
  const size_t round_starts[] = {
      0, RoundDownToBlocks(total_count / 15),
      RoundDownToBlocks(total_count) - RoundDownToBlocks(total_count / 6), total_count,
      total_count};
  state.set_round(round);
  state.set_first_query(round_starts[round]);
  state.set_query_count(round_starts[round + 1] - round_starts[round]);
}

// The cost of a curve grows with k while its noise falls, so the fit skips queries at a large k,
// above all in a small index, where a wider margin costs little.
bool IsQueryMeasured(const pb::CalibrationState& state, size_t query_index, uint32_t k) {
  if (k < 100) return true;
  const uint64_t sampled_count = std::clamp<uint64_t>(state.vector_count() / 100, 400,
                                                      k > 3000 ? 1500 : kMaxCalibrationQueryCount);
  return query_index % kCalibrationBlockSize * state.query_count() / kCalibrationBlockSize <
         sampled_count;
}

absl::Status MeasureFitCurves(const pb::CalibrationState& state, const ProbeModel& model,
                              size_t query_index, QueryEvaluator& evaluator,
                              pb::QuerySample& sample) {
  for (int i = 0; i < state.model().knots_size(); ++i) sample.add_curves();
  // The largest k comes first, so that most lists are fetched in one batch.
  for (int i = state.model().knots_size() - 1; i >= 0; --i) {
    const pb::ProbeKnot& knot = state.model().knots(i);
    if (!IsQueryMeasured(state, query_index, knot.k())) continue;
    ASSIGN_OR_RETURN(*sample.mutable_curves(i),
                     MeasureFitCurve(state.report().promise(), model, knot, evaluator));
  }
  return absl::OkStatus();
}

absl::Status MeasureGateOutcomes(const ProbeModel& model, QueryEvaluator& evaluator,
                                 pb::QuerySample& sample) {
  const std::vector<uint32_t> ks = GetGateKs(model.proto());
  std::vector<pb::RecallCurve> curves(ks.size());
  for (size_t i = ks.size(); i-- > 0;) {
    const uint64_t start_bytes = GetThreadScannedCentroidBytes();
    ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(ks[i], model));
    curves[i].add_routing_bytes(GetThreadScannedCentroidBytes() - start_bytes);
    const SearchOutcome outcome = evaluator.ScoreAnswer(ks[i], answer);
    curves[i].add_list_counts(outcome.list_count);
    curves[i].add_recalls(outcome.recall);
    if (std::ranges::count(model.proto().knots(), ks[i], &pb::ProbeKnot::k) == 0) continue;
    const ProbeModel deep_model = CreateDeepProbeModel(model, ks[i], outcome.list_count);
    ASSIGN_OR_RETURN(const LocalAnswer deep_answer, evaluator.SearchWithModel(ks[i], deep_model));
    curves[i].set_deep_overlap(ComputeOverlap(answer.ids, deep_answer.ids));
  }
  sample.mutable_curves()->Add(curves.begin(), curves.end());
  return absl::OkStatus();
}

// The non-empty curves that the queries have at their `curve_index`-th value of k.
std::vector<const pb::RecallCurve*> CollectCurves(std::span<const pb::CalibrationSamples> blocks,
                                                  int curve_index) {
  std::vector<const pb::RecallCurve*> curves;
  for (const pb::CalibrationSamples& block : blocks) {
    for (const pb::QuerySample& query : block.queries()) {
      const pb::RecallCurve& curve = query.curves(curve_index);
      if (!curve.recalls().empty()) curves.push_back(&curve);
    }
  }
  return curves;
}

absl::Status FitKnots(std::span<const pb::CalibrationSamples> blocks, pb::CalibrationState& state) {
  const pb::RecallPromise& promise = state.report().promise();
  if (state.round() == pb::CALIBRATION_ROUND_PILOT) {
    // Difficulty depends little on k, and the largest k has the smoothest curves.
    *state.mutable_model()->mutable_difficulty() = FitGroupDifficultyRegression(
        CollectCurves(blocks, state.model().knots_size() - 1), promise.target());
  }
  uint32_t min_group_count = 1;
  for (int i = 0; i < state.model().knots_size(); ++i) {
    pb::ProbeKnot& knot = *state.mutable_model()->mutable_knots(i);
    if (state.round() == pb::CALIBRATION_ROUND_FIT) {
      RETURN_IF_ERROR(FitFinalKnot(promise, CollectCurves(blocks, i), knot));
      continue;
    }
    FitPilotKnot(promise, state.model().difficulty(), CollectCurves(blocks, i), knot);
    min_group_count = std::max(min_group_count, knot.group_count());
    knot.set_group_count(min_group_count);
  }
  return absl::OkStatus();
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

void ReportOverlapAndRoutingBytes(std::span<const pb::RecallCurve* const> curves,
                                  pb::RecallAtK& result) {
  SampleMoments overlaps;
  uint64_t total_bytes = 0;
  for (const pb::RecallCurve* curve : curves) {
    if (curve->has_deep_overlap()) overlaps.AddValue(curve->deep_overlap());
    total_bytes += curve->routing_bytes(0);
    result.set_routing_bytes_max(std::max(result.routing_bytes_max(), curve->routing_bytes(0)));
  }
  if (overlaps.count() > 0) result.set_deep_overlap_mean(overlaps.GetMean());
  result.set_routing_bytes_mean(total_bytes / curves.size());
}

// Returns whether the model passed. Otherwise it failed only between knots, as happens when the
// list count saturates at a k near the vector count, and `state` has a model that reads more there.
absl::StatusOr<bool> ApplyGate(std::span<const pb::CalibrationSamples> blocks,
                               pb::CalibrationState& state) {
  pb::RecallReport report = state.report();
  report.set_query_count(state.query_count());
  const std::vector<uint32_t> ks = GetGateKs(state.model());
  bool has_passed = true;
  for (int i = 0; i < std::ssize(ks); ++i) {
    std::vector<SearchOutcome> outcomes;
    const std::vector<const pb::RecallCurve*> curves = CollectCurves(blocks, i);
    outcomes.reserve(curves.size());
    for (const pb::RecallCurve* curve : curves) {
      outcomes.push_back({curve->list_counts(0), curve->recalls(0)});
    }
    absl::StatusOr<pb::RecallAtK> result = CheckRecallAtK(report.promise(), ks[i], outcomes);
    if (!result.ok()) {
      if (!DisableInterpolation(ks[i], *state.mutable_model())) return result.status();
      has_passed = false;
      continue;
    }
    ReportOverlapAndRoutingBytes(curves, *result);
    *report.add_results() = *std::move(result);
  }
  if (has_passed) *state.mutable_report() = std::move(report);
  return has_passed;
}

}  // namespace

absl::Status ValidateRecallPromise(const pb::RecallPromise& promise) {
  if (!(promise.target() >= 0.5 && promise.target() <= 0.99)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the recall target is %g; expected 0.5 to 0.99", promise.target()));
  }
  if (promise.quantile() != 0 && !(promise.quantile() >= 0.01 && promise.quantile() <= 0.99)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the recall quantile is %g; expected 0.01 to 0.99", promise.quantile()));
  }
  if (promise.min_k() < 1 || promise.min_k() > promise.max_k() || promise.max_k() > kMaxK) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the k range is %d:%d; expected an ascending range within 1:%d",
                        promise.min_k(), promise.max_k(), kMaxK));
  }
  return absl::OkStatus();
}

size_t GetCalibrationQueryCount(uint64_t vector_count) {
  const size_t min_count = std::clamp<uint64_t>(vector_count / 4, kMinCalibrationQueryCount, 2000);
  return RoundDownToBlocks(
      std::clamp<uint64_t>(vector_count / 50, min_count, kMaxCalibrationQueryCount));
}

size_t GetGroundTruthDepth(const pb::RecallPromise& promise, uint64_t vector_count) {
  return std::min<uint64_t>(vector_count, promise.max_k() + 1);
}

pb::CalibrationState StartCalibration(const pb::RecallPromise& promise, pb::QuerySource source,
                                      size_t query_count, uint64_t vector_count) {
  CHECK_GE(query_count, kMinCalibrationQueryCount);
  pb::CalibrationState state;
  state.set_total_query_count(query_count);
  state.set_vector_count(vector_count);
  *state.mutable_report()->mutable_promise() = promise;
  state.mutable_report()->set_query_source(source);
  for (const uint32_t k : GetKnotKs(promise, vector_count)) {
    pb::ProbeKnot& knot = *state.mutable_model()->add_knots();
    knot.set_k(k);
    knot.set_feature_list_count(64 + k / 6);
    knot.set_group_count(1);
    knot.set_max_list_count(1);
  }
  EnterRound(pb::CALIBRATION_ROUND_PILOT, state);
  return state;
}

absl::StatusOr<pb::CalibrationSamples> MeasureCalibrationQueries(
    const pb::CalibrationState& state, LocalSearcher& searcher, const CalibrationQueries& queries,
    const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(state.model()));
  pb::CalibrationSamples samples;
  for (size_t i = 0; i < queries.vectors.row_count(); ++i) {
    if (stop_token.stop_requested()) return absl::CancelledError("calibration was cancelled");
    const std::span<const float> query = queries.vectors.row(i);
    QueryEvaluator evaluator(
        searcher, query, queries.exact_neighbors[i],
        queries.own_ids.empty() ? std::nullopt : std::optional(queries.own_ids[i]));
    pb::QuerySample& sample = *samples.add_queries();
    if (state.round() == pb::CALIBRATION_ROUND_PILOT) {
      RETURN_IF_ERROR(MeasurePilotCurves(state.report().promise(), model, evaluator, sample));
    } else if (state.round() == pb::CALIBRATION_ROUND_FIT) {
      RETURN_IF_ERROR(MeasureFitCurves(state, model, queries.first_query + i, evaluator, sample));
    } else {
      RETURN_IF_ERROR(MeasureGateOutcomes(model, evaluator, sample));
    }
  }
  return samples;
}

absl::StatusOr<pb::CalibrationState> FinishCalibrationRound(
    const pb::CalibrationState& state, std::span<const pb::CalibrationSamples> blocks) {
  CHECK_NE(state.round(), pb::CALIBRATION_ROUND_DONE);
  pb::CalibrationState next = state;
  if (state.round() == pb::CALIBRATION_ROUND_GATE) {
    ASSIGN_OR_RETURN(const bool has_passed, ApplyGate(blocks, next));
    if (!has_passed) return next;
  } else {
    RETURN_IF_ERROR(FitKnots(blocks, next));
  }
  EnterRound(static_cast<pb::CalibrationRound>(state.round() + 1), next);
  return next;
}

}  // namespace flashvec
