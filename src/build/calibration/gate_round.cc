#include "build/calibration/gate_round.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>
#include <absl/types/span.h>

#include "build/calibration/calibration_rounds.h"
#include "build/calibration/changed_region_gate.h"
#include "build/calibration/exclusion_curve.h"
#include "build/calibration/frequent_query_gate.h"
#include "build/calibration/recall_curve.h"
#include "build/calibration/recall_gate.h"
#include "build/calibration/tier_limits.h"
#include "build/calibration/written_rows_gate.h"
#include "index/kernels/exact_search.h"
#include "index/query/query_anchors.h"
#include "index/recall_promise.h"
#include "index/routing/centroid_block.h"
#include "util/portable_math.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Samples = std::span<const pb::QuerySample* const>;

// For each retry, the factor for the counts of the knots at which the gate measured a shortfall.
constexpr std::array kRetryCountFactors = {1.05, 1.1, 1.2, 1.5, 2.0, 2.0};

// A small k whose shortfall outlasts this many retries lacks precision, not lists.
constexpr uint32_t kMaxCompactRetryCount = 2;

// The gate raises the counts for the written rows until they reach this multiple.
constexpr double kMaxWrittenCountFactor = 1024;

// The standard error of fewer queries is too unreliable to refuse a k.
constexpr size_t kMinBelowRangeSampleCount = 8;

// Two queries are compared by this many of their exact neighbors.
constexpr size_t kComparedNeighborCount = 10;
// The standard error of fewer queries is too unreliable to fail a build.
constexpr size_t kMinUncorrelatedQueryCount = 20;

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

// The measured values of k below the range, in ascending order.
std::vector<uint32_t> GetKsBelowRange(const pb::ProbeModel& model) {
  std::vector<uint32_t> ks;
  const uint32_t min_k = model.knots(0).k();
  for (uint32_t k = 1; k < min_k; k *= 10) {
    ks.push_back(k);
    if (3 * k < min_k) ks.push_back(3 * k);
  }
  return ks;
}

// Adds the knots that determine the counts of `k` to `indices`.
void AddKnotIndices(const pb::ProbeModel& model, uint32_t k, std::set<uint32_t>& indices) {
  const auto upper = std::ranges::lower_bound(model.knots(), k, {}, &pb::ProbeKnot::k);
  indices.insert(upper - model.knots().begin());
  if (upper->k() > k) indices.insert(upper - model.knots().begin() - 1);
}

uint32_t ScaleCount(double factor, uint32_t count) {
  return static_cast<uint32_t>(std::min<double>(std::ceil(factor * count), UINT32_MAX));
}

void ScalePreciseCounts(double factor, pb::ProbeKnot& knot) {
  for (pb::PrecisePoint& point : *knot.mutable_precise_points()) {
    point.set_list_count(ScaleCount(factor, point.list_count()));
  }
}

// `factors` are by knot, and at least 1.
void ScaleKnots(std::span<const double> factors, pb::ProbeModel& model) {
  // The counts of a k in the precise tier may be interpolated between any of the knots.
  double precise_factor = 1;
  for (size_t index = 0; const pb::ProbeKnot& knot : model.knots()) {
    if (knot.k() >= model.tier_limits().min_compact_k()) break;
    precise_factor = std::max(precise_factor, factors[index++]);
  }
  uint32_t min_group_count = 0;
  for (size_t index = 0; pb::ProbeKnot& knot : *model.mutable_knots()) {
    const double factor = factors[index++];
    if (factor > 1) ScaleCounts(factor, knot);
    if (precise_factor > factor) ScalePreciseCounts(precise_factor / factor, knot);
    min_group_count = std::max(min_group_count, knot.group_count());
    knot.set_group_count(min_group_count);
  }
}

void RaiseKnots(const std::set<uint32_t>& indices, pb::CalibrationState& state) {
  std::vector<double> factors(state.model().knots_size(), 1);
  for (const uint32_t index : indices) {
    factors[index] = kRetryCountFactors[state.gate_retry_count()];
  }
  ScaleKnots(factors, *state.mutable_model());
  state.set_gate_retry_count(state.gate_retry_count() + 1);
}

// The gate measures exclusions only at the smallest k, and all exclusion points share their
// queries.
void RaiseExclusionPoints(double factor, pb::ProbeModel& model) {
  for (pb::ProbeKnot& knot : *model.mutable_knots()) {
    for (pb::ExclusionPoint& point : *knot.mutable_exclusions()) {
      point.set_probe_k(ScaleCount(factor, point.probe_k()));
    }
    ScalePreciseCounts(factor, knot);
  }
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
  copy.clear_precise_points();
  if (copy.SerializeAsString() == lower.SerializeAsString()) return false;
  copy.set_k(lower.k() + 1);
  const auto index = upper - knots.begin();
  knots.Add(std::move(copy));
  std::rotate(knots.pointer_begin() + index, knots.pointer_end() - 1, knots.pointer_end());
  return true;
}

bool CanMoveToPreciseTier(const pb::CalibrationState& state, uint32_t k) {
  return k >= state.model().tier_limits().min_compact_k() && MayLeaveCompactTier(state, k);
}

void AddOutcome(const SearchOutcome& outcome, pb::RecallCurve& curve) {
  curve.add_list_counts(outcome.list_count);
  curve.add_recalls(outcome.recall);
}

std::vector<SearchOutcome> CollectOutcomes(Samples samples, int curve_index,
                                           uint64_t min_denied_count = 0) {
  absl::flat_hash_map<absl::Span<const float>, size_t> count_by_vector;
  for (const pb::QuerySample* sample : samples) ++count_by_vector[sample->vector()];
  std::vector<SearchOutcome> outcomes;
  for (const pb::QuerySample* sample : samples) {
    if (curve_index >= sample->curves_size()) continue;
    const pb::RecallCurve& curve = sample->curves(curve_index);
    if (curve.recalls().empty() || curve.denied_count() < min_denied_count) continue;
    outcomes.push_back({curve.list_counts(0), curve.recalls(0), sample->weight(),
                        count_by_vector[sample->vector()] > 1});
  }
  return outcomes;
}

// Queries that have most of their nearest rows in common with others miss the same rows, so their
// shortfall is no evidence against the version. This marks them as repeats.
std::vector<SearchOutcome> CollectUncorrelatedOutcomes(Samples samples, int curve_index) {
  absl::flat_hash_map<uint64_t, size_t> query_count_by_id;
  for (const pb::QuerySample* sample : samples) {
    for (const uint64_t id : sample->nearest_ids()) ++query_count_by_id[id];
  }
  std::vector<SearchOutcome> outcomes = CollectOutcomes(samples, curve_index);
  auto outcome = outcomes.begin();
  for (const pb::QuerySample* sample : samples) {
    if (sample->curves(curve_index).recalls().empty()) continue;
    const auto shared_count = std::ranges::count_if(
        sample->nearest_ids(), [&](uint64_t id) { return query_count_by_id[id] > 1; });
    outcome++->is_repeated |= 2 * shared_count > sample->nearest_ids_size();
  }
  if (std::cmp_less(std::ranges::count(outcomes, false, &SearchOutcome::is_repeated),
                    kMinUncorrelatedQueryCount)) {
    for (SearchOutcome& repeat : outcomes) repeat.is_repeated = true;
  }
  return outcomes;
}

// Tests each doubling of `min_denied_count`, since the many queries with few denied results would
// otherwise hide those of a denied topic.
absl::Status CheckDenialStrata(const pb::RecallPromise& promise, uint32_t k, Samples samples,
                               int curve_index, bool can_add_bits) {
  // Within the range of k, the model is calibrated for fewer denied ids, as it is for exclusions.
  const uint32_t calibrated_count =
      k < promise.min_k() ? 0 : std::min(promise.max_excluded_ids(), kMaxCalibratedExcludeIdCount);
  for (uint64_t min_denied_count = std::max(calibrated_count, k / 4) + 1;; min_denied_count *= 2) {
    const auto outcomes = CollectOutcomes(samples, curve_index, min_denied_count);
    if (outcomes.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(CheckRecallNearDeniedIds(promise.target(), k, outcomes, can_add_bits));
  }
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

// Returns the k before the first one from which no measured k below the range `is_below_target`, or
// 0. Such a k already reads the lists of a larger one, so only finer codes raise its recall.
uint32_t FindMaxMissedK(Samples samples, const pb::CalibrationState& state, int first_curve_index,
                        bool (*is_below_target)(double, std::span<const SearchOutcome>)) {
  const std::vector<uint32_t> ks = GetKsBelowRange(state.model());
  uint32_t min_accepted_k = state.model().knots(0).k();
  for (int i = std::ssize(ks) - 1; i >= 0; min_accepted_k = ks[i--]) {
    if (is_below_target(state.report().promise().target(),
                        CollectOutcomes(samples, first_curve_index + i))) {
      return min_accepted_k - 1;
    }
  }
  return 0;
}

// Wherever the gate does not show that the compact codes reach the target, a k below the range
// reads the precise lists, or is refused if there are none.
void RestrictUnprovenKs(Samples samples, int first_curve_index, const CalibrationAttempt& attempt,
                        pb::CalibrationState& state) {
  const uint32_t max_k = FindMaxMissedK(samples, state, first_curve_index, MayRecallBeBelow);
  if (max_k == 0 || samples[0]->has_raw_encoding()) return;
  pb::ProbeModel& model = *state.mutable_model();
  if (model.has_tier_limits()) {
    pb::TierLimits& limits = *model.mutable_tier_limits();
    limits.set_min_compact_k(std::max(limits.min_compact_k(), max_k + 1));
  } else if (samples[0]->has_precise_lists()) {
    const uint32_t missed_k = FindMaxMissedK(samples, state, first_curve_index, IsMeanRecallBelow);
    model.set_max_unproven_k(
        std::max({model.max_unproven_k(), missed_k, std::min(max_k, attempt.unproven_k_limit)}));
  } else {
    pb::RecallReport& report = *state.mutable_report();
    report.set_max_refused_k(
        std::max(report.max_refused_k(), std::min(max_k, attempt.unproven_k_limit)));
  }
}

// Returns the samples that are the nearest to any of the canonical queries in `query_values`.
std::vector<const pb::QuerySample*> FindNearestSamples(Samples samples, Metric metric,
                                                       std::span<const float> query_values) {
  if (query_values.empty()) return {};
  const size_t dimension = samples[0]->vector_size();
  Matrix queries(0, dimension);
  for (; query_values.size() >= dimension; query_values = query_values.subspan(dimension)) {
    queries.AppendRow(query_values.first(dimension));
    NormalizeQuery(metric, queries.row(queries.row_count() - 1));
  }
  std::set<uint64_t> indices;
  std::vector<const pb::QuerySample*> nearest_samples;
  for (const auto& neighbors : SearchExactly(kL2, CollectVectors(samples), queries, 1)) {
    if (indices.insert(neighbors[0].id).second) nearest_samples.push_back(samples[neighbors[0].id]);
  }
  return nearest_samples;
}

// The numbers of excluded ids that are measured below the range, in ascending order.
std::vector<uint32_t> ListExcludedCounts(const pb::CalibrationState& state) {
  std::vector<uint32_t> counts;
  for (uint32_t count = GetMaxExcludedCount(state.report().promise(), state.vector_count());
       count > 0; count /= 3) {
    counts.insert(counts.begin(), count);
  }
  return counts;
}

// Appends a curve for each of ListExcludedCounts, each of the two excluded sets and each of
// GetKsBelowRange. The answer for such a k is a prefix of that for a larger one.
absl::Status MeasureExclusionsBelowRange(const pb::CalibrationState& state, const ProbeModel& model,
                                         QueryEvaluator& evaluator, pb::QuerySample& sample) {
  const std::vector<uint32_t> ks = GetKsBelowRange(model.proto());
  if (ks.empty()) return absl::OkStatus();
  for (const uint32_t count : ListExcludedCounts(state)) {
    ASSIGN_OR_RETURN(const LocalAnswer previous, evaluator.SearchWithModel(count, model));
    for (const std::vector<uint64_t>& ids : {evaluator.ListNearestIds(count), previous.ids}) {
      ASSIGN_OR_RETURN(const LocalAnswer answer,
                       evaluator.SearchWithExclusions(ks.back(), ids, model));
      const RecallScorer scorer = evaluator.CreateScorer(ks.back(), {ids.begin(), ids.end()});
      for (const uint32_t k : ks) {
        const auto prefix = std::span(answer.ids).first(std::min<size_t>(k, answer.ids.size()));
        AddOutcome({.recall = static_cast<float>(scorer.ComputeRecall(prefix, k))},
                   *sample.add_curves());
      }
    }
  }
  return absl::OkStatus();
}

// `first_curve_index` is that of MeasureExclusionsBelowRange, in the samples that have its curves.
void ReportExclusionLimits(Samples samples, const pb::CalibrationState& state,
                           int first_curve_index, pb::RecallReport& report) {
  const std::vector<uint32_t> ks = GetKsBelowRange(state.model());
  const double target = report.promise().target();
  for (size_t i = 0; i < ks.size(); ++i) {
    const auto has_shortfall = [&](size_t curve_index) {
      const auto outcomes = CollectOutcomes(samples, static_cast<int>(curve_index));
      if (outcomes.empty()) return false;
      if (ks[i] < kMinSmoothK) return IsRecallIntervalBelow(target, outcomes);
      const auto row = CheckRecallAtK(report.promise(), ks[i], outcomes);
      return !row.ok() || IsRecallBelow(row->recall_mean(), target);
    };
    pb::ExclusionLimit& limit = *report.add_exclusion_limits();
    limit.set_k(ks[i]);
    limit.set_max_excluded_ids(kMaxExcludeIdCount);
    size_t curve_index = first_curve_index + i;
    for (uint32_t previous_count = 0; const uint32_t count : ListExcludedCounts(state)) {
      if (has_shortfall(curve_index) || has_shortfall(curve_index + ks.size())) {
        limit.set_max_excluded_ids(previous_count);
        break;
      }
      previous_count = count;
      curve_index += 2 * ks.size();
    }
  }
}

// Returns OUT_OF_RANGE unless the values of k from that of `request` to the range keep the target.
// `report` has its exclusion limits.
absl::Status CheckMissedRequest(const pb::ExclusionLimit& request, Samples samples,
                                int first_curve_index, const pb::RecallReport& report) {
  if (request.k() == 0) return absl::OkStatus();
  const pb::RecallPromise& promise = report.promise();
  for (int i = report.exclusion_limits_size() - 1; i >= 0; --i) {
    const pb::ExclusionLimit& limit = report.exclusion_limits(i);
    const uint32_t k = limit.k();
    RETURN_IF_ERROR(
        CheckDenialStrata(promise, k, samples, first_curve_index + i, /*can_add_bits=*/true));
    const uint64_t excluded_count = std::min<uint64_t>(
        uint64_t{request.max_excluded_ids()} * k / request.k(), promise.max_excluded_ids());
    if (limit.max_excluded_ids() < excluded_count ||
        IsMeanRecallBelow(promise.target(), CollectOutcomes(samples, first_curve_index + i))) {
      return absl::OutOfRangeError(absl::StrFormat(
          "the codes are too coarse for the audited requests below --k-range: k=%d with up to %d "
          "excluded ids misses the recall target of %g",
          k, excluded_count, promise.target()));
    }
    if (k <= request.k()) break;
  }
  return absl::OkStatus();
}

// Fills QuerySample.displaced_curves at one knot for each factor of 10. Codes misrank a smaller
// share of more results, so it ends at the first k with the tail rule.
absl::Status MeasureDisplacedAnswers(uint32_t max_excluded_count, const ProbeModel& model,
                                     QueryEvaluator& evaluator, pb::QuerySample& sample) {
  for (uint32_t min_k = 0; const pb::ProbeKnot& knot : model.proto().knots()) {
    pb::RecallCurve& curve = *sample.add_displaced_curves();
    if (knot.k() < min_k) continue;
    min_k = knot.k() < kTailRuleMinK ? 10 * knot.k() : UINT32_MAX;
    const auto ids = evaluator.ListNearestIds(std::min(knot.k(), max_excluded_count));
    ASSIGN_OR_RETURN(const auto outcome, evaluator.EvaluateExclusions(knot.k(), ids, model));
    AddOutcome(outcome, curve);
  }
  return absl::OkStatus();
}

// Returns whether more lists must correct `outcomes`, or OUT_OF_RANGE if they cannot.
absl::StatusOr<bool> HasExclusionShortfall(const pb::CalibrationState& state, uint32_t k,
                                           uint32_t excluded_count,
                                           std::span<const SearchOutcome> outcomes) {
  if (outcomes.empty()) return false;
  const pb::RecallPromise& promise = state.report().promise();
  const auto row = CheckRecallAtK(promise, k, outcomes);
  const absl::Status status = row.ok() ? CheckMeasuredRecall(promise, *row) : row.status();
  if (status.ok()) return false;
  if (row.ok() && state.gate_retry_count() < kRetryCountFactors.size()) return true;
  return absl::OutOfRangeError(absl::StrFormat("with %d excluded ids (see --max-excluded-ids): %s",
                                               excluded_count, status.message()));
}

// Moves the requests of a knot that miss the target with the codes to the precise tier, and then
// sets `has_passed` to false. Otherwise returns the result of HasExclusionShortfall.
absl::StatusOr<bool> CheckDisplacedAnswers(Samples samples, pb::CalibrationState& state,
                                           bool& has_passed) {
  bool has_any_shortfall = false;
  for (int i = 0; i < state.model().knots_size(); ++i) {
    std::vector<SearchOutcome> outcomes;
    for (const pb::QuerySample* sample : samples) {
      if (i >= sample->displaced_curves_size()) continue;
      for (const float recall : sample->displaced_curves(i).recalls()) {
        outcomes.push_back({.recall = recall, .weight = sample->weight()});
      }
    }
    pb::ProbeKnot& knot = *state.mutable_model()->mutable_knots(i);
    const auto has_shortfall = HasExclusionShortfall(state, knot.k(), knot.k(), outcomes);
    if (has_shortfall.value_or(true) &&
        (CanMoveToPreciseTier(state, knot.k()) || !knot.exclusions().empty())) {
      // The codes also decide whether a row counts as displaced.
      if (knot.exclusions().empty()) MoveToPreciseTier(knot.k(), *state.mutable_model());
      knot.clear_exclusions();
      has_passed = false;
      continue;
    }
    RETURN_IF_ERROR(has_shortfall.status());
    has_any_shortfall |= *has_shortfall;
  }
  return has_any_shortfall;
}

// Returns whether the written rows need more lists, which it then adds, or OUT_OF_RANGE.
absl::StatusOr<bool> RaiseCountsForWrittenRows(Samples samples, pb::CalibrationState& state) {
  const std::vector<uint32_t> ks = GetGateKs(state.model());
  std::vector<WrittenRecall> recalls(ks.size());
  for (int i = 0; i < std::ssize(ks); ++i) {
    recalls[i] = SumWrittenNeighbors(samples, i);
    recalls[i].overall_recall = ComputeWeightedRecall(CollectOutcomes(samples, i)).mean;
    recalls[i].has_unusual_rows = HasUncheckedWrittenRegion(state.model(), ks[i]);
  }
  const double target = state.report().promise().target();
  const double total_factor = std::max(1.0, state.written_count_factor());
  std::vector<double> factors = ChooseWrittenCountFactors(target, total_factor, recalls);
  for (size_t i = 0; i < ks.size(); ++i) {
    const bool needs_bits = DoWrittenRowsNeedBits(target, recalls[i]);
    if (!needs_bits && total_factor >= kMaxWrittenCountFactor &&
        recalls[i].miss_count <= (1 - target) * recalls[i].neighbor_count) {
      // More lists cannot add the margin.
      factors[i] = 1;
    }
    if (!needs_bits && (factors[i] == 1 || total_factor < kMaxWrittenCountFactor)) continue;
    return absl::OutOfRangeError(absl::StrFormat(
        "the written rows have a recall of %.3f at k=%d, and %s for the target of %g",
        1 - recalls[i].miss_count / recalls[i].neighbor_count, ks[i],
        needs_bits ? "their codes are too coarse" : "no list count suffices", target));
  }
  const double max_factor = std::ranges::max(factors);
  if (max_factor == 1) return false;
  state.set_written_count_factor(total_factor * max_factor);
  std::vector<double> knot_factors(state.model().knots_size(), 1);
  for (size_t i = 0; i < ks.size(); ++i) {
    std::set<uint32_t> indices;
    AddKnotIndices(state.model(), ks[i], indices);
    for (const uint32_t index : indices) {
      knot_factors[index] = std::max(knot_factors[index], factors[i]);
    }
  }
  ScaleKnots(knot_factors, *state.mutable_model());
  return true;
}

}  // namespace

void ScaleCounts(double factor, pb::ProbeKnot& knot) {
  const auto increase = static_cast<float>(PortableLog2(factor));
  pb::ProbeLink& link = *knot.mutable_link();
  for (float& log_count : *link.mutable_log_counts()) log_count += increase;
  link.set_min_log_count(link.min_log_count() + increase);
  knot.set_max_list_count(ScaleCount(factor, knot.max_list_count()));
  knot.set_group_count(ScaleCount(factor, knot.group_count()));
  ScalePreciseCounts(factor, knot);
}

// A sample has one curve for each of GetGateKs, one for the smallest k with the most exclusions,
// one for each of GetKsBelowRange, and possibly those of MeasureExclusionsBelowRange. Each has at
// most one point.
absl::Status MeasureGateOutcomes(const pb::CalibrationState& state, const ProbeModel& model,
                                 size_t query_index, std::span<const uint64_t> written_ids,
                                 QueryEvaluator& evaluator, pb::QuerySample& sample) {
  const std::vector<uint32_t> ks = GetGateKs(model.proto());
  for (size_t i = 0; i <= ks.size(); ++i) sample.add_curves();
  for (const uint64_t id : evaluator.ListNearestIds(kComparedNeighborCount)) {
    sample.add_nearest_ids(id);
  }
  // The largest k comes first, so that most lists are fetched in one batch.
  for (int i = std::ssize(ks) - 1; i >= 0; --i) {
    pb::RecallCurve& curve = *sample.mutable_curves(i);
    const uint64_t start_bytes = GetThreadScannedCentroidBytes();
    ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(ks[i], model));
    curve.add_routing_bytes(GetThreadScannedCentroidBytes() - start_bytes);
    curve.set_denied_count(answer.excluded_count);
    AddOutcome(evaluator.ScoreAnswer(ks[i], answer), curve);
    curve.set_near_region_mask(evaluator.FindNearRegions(ks[i], model, answer));
    RETURN_IF_ERROR(MeasureWrittenNeighbors(ks[i], model, answer, written_ids, evaluator, curve));
  }
  for (const uint32_t k : GetKsBelowRange(model.proto())) {
    ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(k, model));
    pb::RecallCurve& curve = *sample.add_curves();
    curve.set_denied_count(answer.excluded_count);
    AddOutcome(evaluator.ScoreAnswer(k, answer), curve);
  }

  const uint32_t excluded_count =
      GetMaxExcludedCount(state.report().promise(), state.vector_count());
  const QueryRange exclusion_queries =
      GetRoundQueries(state.report().promise(), pb::CALIBRATION_ROUND_EXCLUSIONS,
                      state.total_query_count(), state.vector_count());
  const size_t gate_index = query_index - state.first_query();
  const size_t measured_count = exclusion_queries.size() / 3;
  if (excluded_count == 0 || gate_index >= std::max(measured_count, kCalibrationBlockSize)) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(
      const SearchOutcome outcome,
      evaluator.EvaluateExclusions(ks.front(), evaluator.ListNearestIds(excluded_count), model));
  AddOutcome(outcome, *sample.mutable_curves(std::ssize(ks)));
  if (model.proto().has_tier_limits()) {
    RETURN_IF_ERROR(MeasureDisplacedAnswers(excluded_count, model, evaluator, sample));
  }
  if (gate_index >= measured_count) return absl::OkStatus();
  return MeasureExclusionsBelowRange(state, model, evaluator, sample);
}

absl::StatusOr<bool> ApplyGate(Samples samples, const CalibrationAttempt& attempt,
                               pb::CalibrationState& state) {
  pb::RecallReport report = state.report();
  const pb::RecallPromise& promise = state.report().promise();
  report.set_query_count(state.query_count());
  const std::vector<uint32_t> ks = GetGateKs(state.model());
  if (!state.has_checked_regions()) {
    state.set_has_checked_regions(true);
    if (ChooseCheckedRegions(samples, ks, *state.mutable_model())) return false;
  }
  report.set_max_refused_k(
      FindMaxMissedK(samples, state, std::ssize(ks) + 1, IsRecallIntervalBelow));
  // The queries that request a k below the range may be a small share of `samples`.
  const auto below_range_samples =
      FindNearestSamples(samples, state.metric(), attempt.queries_below_range);
  if (below_range_samples.size() >= kMinBelowRangeSampleCount) {
    report.set_max_refused_k(std::max(
        report.max_refused_k(),
        FindMaxMissedK(below_range_samples, state, std::ssize(ks) + 1, IsRecallIntervalBelow)));
  }
  ReportExclusionLimits(samples, state,
                        std::ssize(ks) + 1 + std::ssize(GetKsBelowRange(state.model())), report);
  bool has_passed = true;
  ASSIGN_OR_RETURN(bool has_exclusion_shortfall, CheckDisplacedAnswers(samples, state, has_passed));
  for (int i = 0; i < std::ssize(ks); ++i) {
    const absl::Status denial_status =
        CheckDenialStrata(promise, ks[i], samples, i, attempt.can_add_bits);
    absl::StatusOr<pb::RecallAtK> result =
        CheckRecallAtK(promise, ks[i], CollectOutcomes(samples, i));
    if (CanMoveToPreciseTier(state, ks[i]) && (!denial_status.ok() || !result.ok() ||
                                               (state.gate_retry_count() >= kMaxCompactRetryCount &&
                                                !CheckMeasuredRecall(promise, *result).ok()))) {
      MoveToPreciseTier(ks[i], *state.mutable_model());
      has_passed = false;
      continue;
    }
    RETURN_IF_ERROR(denial_status);
    if (!result.ok()) {
      if (DisableInterpolation(ks[i], *state.mutable_model())) {
        has_passed = false;
        continue;
      }
      ASSIGN_OR_RETURN(result,
                       CheckRecallAtK(promise, ks[i], CollectUncorrelatedOutcomes(samples, i)));
    }
    ReportRoutingBytes(samples, i, *result);
    *report.add_results() = *std::move(result);
  }
  const bool can_retry = state.gate_retry_count() < kRetryCountFactors.size();
  ASSIGN_OR_RETURN(
      const bool has_deep_shortfall,
      HasExclusionShortfall(state, ks.front(), GetMaxExcludedCount(promise, state.vector_count()),
                            attempt.is_last ? CollectUncorrelatedOutcomes(samples, std::ssize(ks))
                                            : CollectOutcomes(samples, std::ssize(ks))));
  has_exclusion_shortfall |= has_deep_shortfall;
  if (!has_passed) return false;

  std::vector<pb::RecallAtK> rows =
      FindFrequentQueryShortfalls(samples, state.model(), ks, promise.target());
  std::ranges::copy(FindRemovedRegionShortfalls(samples, state.model(), ks, promise.target()),
                    std::back_inserter(rows));
  for (const pb::RecallAtK& row : std::views::reverse(rows)) {
    if (state.gate_retry_count() < kMaxCompactRetryCount || !CanMoveToPreciseTier(state, row.k())) {
      continue;
    }
    MoveToPreciseTier(row.k(), *state.mutable_model());
    return false;
  }
  rows.insert(rows.end(), report.results().begin(), report.results().end());
  std::set<uint32_t> raised_knot_indices;
  for (const pb::RecallAtK& row : rows) {
    absl::Status status = CheckMeasuredRecall(promise, row);
    if (status.ok()) continue;
    if (!can_retry) return status;
    AddKnotIndices(state.model(), row.k(), raised_knot_indices);
  }
  if (has_exclusion_shortfall) {
    RaiseExclusionPoints(kRetryCountFactors[state.gate_retry_count()], *state.mutable_model());
  }
  if (has_exclusion_shortfall || !raised_knot_indices.empty()) {
    RaiseKnots(raised_knot_indices, state);
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_written_shortfall, RaiseCountsForWrittenRows(samples, state));
  if (has_written_shortfall) return false;
  if (attempt.can_add_bits) {
    RETURN_IF_ERROR(
        CheckMissedRequest(attempt.missed_request, samples, std::ssize(ks) + 1, report));
  }
  *state.mutable_report() = std::move(report);
  RestrictUnprovenKs(samples, std::ssize(ks) + 1, attempt, state);
  return true;
}

}  // namespace flashvec
