#include "build/calibration/calibration.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/log/check.h>
#include <absl/strings/str_format.h>
#include <absl/types/span.h>

#include "build/calibration/cluster_centers.h"
#include "build/calibration/difficulty_regression.h"
#include "build/calibration/exclusion_curve.h"
#include "build/calibration/filter_round.h"
#include "build/calibration/frequent_query_gate.h"
#include "build/calibration/gate_round.h"
#include "build/calibration/interpolated_curve.h"
#include "build/calibration/knot_fit.h"
#include "build/calibration/pooled_queries.h"
#include "build/calibration/query_evaluator.h"
#include "build/calibration/recall_curve.h"
#include "build/calibration/recall_requirements.h"
#include "build/calibration/sample_bounds.h"
#include "build/calibration/tied_distances.h"
#include "build/calibration/tier_limits.h"
#include "index/kernels/kmeans.h"
#include "index/query/query_anchors.h"
#include "index/recall_promise.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The logarithm of the list count is usually convex in log k, so interpolation between knots errs
// toward more lists. Knots are denser where queries are expensive.
constexpr uint32_t kKnotGrid[] = {3,    10,   30,     100,    300,    kTailRuleMinK, 1700,
                                  3000, 5500, 10'000, 18'000, 32'000, 56'000};

constexpr size_t kQueriesPerAnchor = 24;
// Limits the anchors, which every query scans, to 128 KiB up to 1,024 dimensions.
constexpr size_t kMaxAnchorValueCount = 32'768;
constexpr size_t kMinAnchorLimit = 32;

constexpr double kOutlierShare = 0.005;

// Counts never fall as k grows, so a small k whose codes barely suffice would raise those of all.
// With a precise tier, it may have this multiple of the lists of the k that the codes are sized
// for.
constexpr double kMaxSmallKListRatio = 1.1;

using Samples = std::span<const pb::QuerySample* const>;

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

void EnterRound(pb::CalibrationRound round, pb::CalibrationState& state) {
  const QueryRange queries = GetRoundQueries(state.report().promise(), round,
                                             state.total_query_count(), state.vector_count());
  state.set_round(round);
  state.set_first_query(queries.begin);
  state.set_query_count(queries.size());
}

std::vector<ExclusionCase> GetExclusionCases(const pb::CalibrationState& state) {
  return ListExclusionCases(state.model(),
                            GetMaxExcludedCount(state.report().promise(), state.vector_count()));
}

// The cost of a curve grows with k while its noise falls, so the fit skips queries at a large k,
// above all in a small index, where a wider margin costs little.
bool IsQueryMeasured(const pb::CalibrationState& state, size_t query_index, uint32_t k) {
  if (k < 100) return true;
  const uint64_t sampled_count =
      std::clamp<uint64_t>(state.vector_count() / 100, 400, k > 3000 ? 1500 : UINT64_MAX);
  return query_index % kCalibrationBlockSize * state.query_count() / kCalibrationBlockSize <
         sampled_count;
}

absl::Status MeasureFitCurves(const pb::CalibrationState& state, const ProbeModel& model,
                              size_t query_index, QueryEvaluator& evaluator,
                              pb::QuerySample& sample) {
  for (int i = 0; i < state.model().knots_size(); ++i) sample.add_curves();
  const auto measured_ks = ChooseMeasuredKs(ListKnotKs(state.model()), evaluator.scorer());
  // The largest k comes first, so that most lists are fetched in one batch.
  for (int i = state.model().knots_size() - 1; i >= 0; --i) {
    const pb::ProbeKnot& knot = state.model().knots(i);
    if (knot.k() < state.model().tier_limits().min_compact_k()) {
      // The sample bounds need the features of the first curve.
      *sample.mutable_curves(0) = sample.curves(i + 1);
      break;
    }
    if (!IsQueryMeasured(state, query_index, knot.k())) continue;
    ASSIGN_OR_RETURN(*sample.mutable_curves(i),
                     MeasureFitCurve(state.report().promise(), model, knot, measured_ks[i],
                                     state.has_extended_curves(), evaluator));
  }
  return absl::OkStatus();
}

// The precise counts are interpolated between values of k, like those of the knots.
void MoveFirstPagesToTieEnds(const RecallScorer& scorer, std::span<ExclusionCase> cases) {
  std::vector<uint32_t> ks;
  std::vector<ExclusionCase*> first_pages;
  for (ExclusionCase& exclusion : std::views::reverse(cases)) {
    if (exclusion.excluded_count > 0) continue;
    ks.push_back(exclusion.k);
    first_pages.push_back(&exclusion);
  }
  for (size_t i = 0; const uint32_t k : ChooseMeasuredKs(ks, scorer)) first_pages[i++]->k = k;
}

// With a precise tier, the deep cases are costly and rare, so only some queries measure them.
absl::Status MeasureExclusions(const pb::CalibrationState& state, const ProbeModel& model,
                               size_t query_index, QueryEvaluator& evaluator,
                               pb::QuerySample& sample) {
  std::vector<ExclusionCase> cases = GetExclusionCases(state);
  if (state.model().has_tier_limits() &&
      query_index >= std::max<size_t>(kCalibrationBlockSize, state.query_count() * 2 / 5)) {
    for (ExclusionCase& exclusion : cases) {
      exclusion.is_skipped = exclusion.excluded_count >= kMinSmoothK || exclusion.k > kMinSmoothK;
    }
  }
  MoveFirstPagesToTieEnds(evaluator.scorer(), cases);
  return MeasureExclusionCurves(state.report().promise().target(), state.has_extended_curves(),
                                model, cases, evaluator, sample);
}

// Returns one query, without a curve or affinities, for each of `samples`.
std::vector<FitQuery> ClusterQueries(Samples samples, const pb::CalibrationState& state) {
  const Clustering clustering = RunKMeans(CollectVectors(samples), kQueryClusterCount, /*seed=*/1);
  std::vector<FitQuery> queries(samples.size());
  absl::flat_hash_map<absl::Span<const float>, uint32_t> first_index_by_vector;
  for (size_t i = 0; i < samples.size(); ++i) {
    queries[i] = {.weight = samples[i]->weight(), .cluster = clustering.assignments[i]};
    // Equal base vectors are different queries, since each omits its own id.
    if (state.report().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) continue;
    const auto [entry, is_new] = first_index_by_vector.try_emplace(samples[i]->vector(), i);
    if (!is_new) queries[i].repeat_id = queries[entry->second].repeat_id = entry->second;
  }
  return queries;
}

// Returns those of `queries` whose sample has a curve at `curve_index`, with that curve.
std::vector<FitQuery> SelectCurves(Samples samples, std::vector<FitQuery> queries,
                                   int curve_index) {
  for (size_t i = 0; i < samples.size(); ++i) queries[i].curve = &samples[i]->curves(curve_index);
  std::erase_if(queries, [](const FitQuery& query) { return query.curve->recalls().empty(); });
  return queries;
}

// Keeps the fit from measuring long curves at a small k whose codes are too coarse.
void LimitSmallPilotKnots(Samples samples, pb::CalibrationState& state) {
  pb::ProbeModel& model = *state.mutable_model();
  for (int i = model.knots_size() - 1; i >= 0; --i) {
    pb::ProbeKnot& knot = *model.mutable_knots(i);
    if (!MayLeaveCompactTier(state, knot.k())) continue;
    SampleMoments recalls;
    for (const pb::QuerySample* sample : samples) {
      const auto& values = sample->curves(i).recalls();
      if (!values.empty()) recalls.AddValue(*values.rbegin());
    }
    if (IsRecallBelow(recalls.GetMean(), state.report().promise().target())) {
      return MoveToPreciseTier(knot.k(), model);
    }
    knot.set_max_list_count(std::min(knot.max_list_count(), model.knots(i + 1).max_list_count()));
  }
}

void FitPilotModel(Samples samples, pb::CalibrationState& state) {
  const pb::RecallPromise& promise = state.report().promise();
  pb::ProbeModel& model = *state.mutable_model();
  const std::vector<FitQuery> queries(samples.size());
  // Difficulty depends little on k, and the largest k has the smoothest curves.
  *model.mutable_difficulty() = FitGroupDifficultyRegression(
      SelectCurves(samples, queries, model.knots_size() - 1), promise.target());
  uint32_t min_group_count = 1;
  for (int i = 0; i < model.knots_size(); ++i) {
    pb::ProbeKnot& knot = *model.mutable_knots(i);
    FitPilotKnot(promise, model.difficulty(), SelectCurves(samples, queries, i), knot);
    min_group_count = std::max(min_group_count, knot.group_count());
    knot.set_group_count(min_group_count *
                         (state.has_extended_curves() ? kCurveExtensionFactor : 1));
  }
  if (samples[0]->has_precise_tier()) model.mutable_tier_limits();
  LimitSmallPilotKnots(samples, state);
  // The penalty saves lists where results come from many groups, and costs some elsewhere.
  SampleMoments gains;
  for (const pb::QuerySample* sample : samples) {
    gains.AddValue(sample->curves().rbegin()->penalty_gain());
  }
  if (gains.GetMean() > 2 * gains.GetStandardError()) {
    model.set_redundancy_penalty(kRedundancyPenalty);
  }
  // The pilot itself compares group counts, for which it needs the lists of all shards.
  model.set_uses_score_threshold(true);
}

void FitOutlierScores(Samples samples, pb::ProbeModel& model) {
  std::vector<double> scores;
  for (const pb::QuerySample* sample : samples) {
    if (!sample->curves(0).recalls().empty()) scores.push_back(sample->curves(0).best_list_score());
  }
  const double min_score = GetQuantile(scores, 1 - kOutlierShare);
  model.set_min_outlier_score(min_score);
  model.set_max_outlier_score(min_score + (min_score - GetQuantile(scores, 0.5)) / 4);
}

// `queries` are the result of ClusterQueries.
void StoreFrequentQueries(Samples samples, std::span<const FitQuery> queries,
                          pb::QueryAnchors& anchors) {
  for (const size_t index : FindFrequentQueries(queries)) {
    anchors.mutable_frequent_queries()->MergeFrom(samples[index]->vector());
  }
}

// At the knots for which `sample` has a curve.
SampleMoments ComputeFittedRecalls(const pb::ProbeModel& model, const pb::QuerySample& sample,
                                   std::span<const float> affinities) {
  SampleMoments recalls;
  for (int i = 0; i < model.knots_size(); ++i) {
    const pb::ProbeKnot& knot = model.knots(i);
    const pb::RecallCurve& curve = sample.curves(i);
    if (curve.recalls().empty() || knot.k() < model.tier_limits().min_compact_k()) continue;
    const size_t list_count = PredictListCount(knot, curve, affinities);
    recalls.AddValue(InterpolatedCurve(curve).GetRecall(static_cast<double>(list_count)));
  }
  return recalls;
}

// From the largest k downward, until one belongs in the precise tier.
absl::Status FitFinalKnots(Samples samples, const std::vector<FitQuery>& queries,
                           bool accepts_saturation, pb::CalibrationState& state) {
  pb::ProbeModel& model = *state.mutable_model();
  double max_mean_count = 0;
  for (int i = model.knots_size() - 1; i >= 0; --i) {
    pb::ProbeKnot& knot = *model.mutable_knots(i);
    if (knot.k() < model.tier_limits().min_compact_k()) {
      MoveToPreciseTier(knot.k(), model);
      break;
    }
    const bool may_leave = MayLeaveCompactTier(state, knot.k());
    const std::vector<FitQuery> knot_queries = SelectCurves(samples, queries, i);
    absl::Status status = FitFinalKnot(state.report().promise(), knot_queries, knot,
                                       accepts_saturation && !may_leave);
    if (!status.ok() && !may_leave) return status;
    SampleMoments counts;
    for (const FitQuery& query : knot_queries) {
      counts.AddValue(static_cast<double>(PredictListCount(knot, *query.curve, query.affinities)));
    }
    if (!may_leave) {
      max_mean_count = kMaxSmallKListRatio * counts.GetMean();
    } else if (!status.ok() || counts.GetMean() > max_mean_count) {
      MoveToPreciseTier(knot.k(), model);
      break;
    }
  }
  return absl::OkStatus();
}

absl::Status FitFinalModel(Samples samples, bool accepts_saturation, pb::CalibrationState& state) {
  pb::ProbeModel& model = *state.mutable_model();
  FitOutlierScores(samples, model);
  const size_t anchor_limit =
      std::max(kMinAnchorLimit, kMaxAnchorValueCount / samples[0]->vector_size());
  const Matrix vectors = CollectVectors(samples);
  *model.mutable_anchors() =
      TrainQueryAnchors(vectors, std::min(anchor_limit, samples.size() / kQueriesPerAnchor));
  const auto center_regions = FindClusterCenterRegions(state.metric(), vectors, model.anchors());
  model.mutable_shortfall_regions()->Assign(center_regions.begin(), center_regions.end());
  std::vector<FitQuery> queries = ClusterQueries(samples, state);
  StoreFrequentQueries(samples, queries, *model.mutable_anchors());
  std::vector<std::vector<float>> affinities(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) {
    ComputeAffinities(model.anchors(), state.metric(), samples[i]->vector(), affinities[i]);
    queries[i].affinities = affinities[i];
  }
  RETURN_IF_ERROR(FitFinalKnots(samples, queries, accepts_saturation, state));
  std::vector<SampleMoments> recalls(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) {
    recalls[i] = ComputeFittedRecalls(model, *samples[i], affinities[i]);
  }
  *model.mutable_sample_bounds() =
      FitSampleBounds(samples, model.anchors(), recalls, state.report().promise().target());
  FitPooledQueryModel(samples, state.metric(), state.report().promise().target(), model);
  state.clear_pooling_sources();
  return absl::OkStatus();
}

// A knot within a large group of ties needs few lists, but a k just above the previous group needs
// as many as the end of that group.
void MakePreciseCountsMonotonic(pb::ProbeModel& model) {
  uint32_t min_count = 0;
  for (pb::ProbeKnot& knot : *model.mutable_knots()) {
    for (pb::PrecisePoint& point : *knot.mutable_precise_points()) {
      point.set_list_count(std::max(point.list_count(), min_count));
    }
    if (!knot.precise_points().empty()) min_count = knot.precise_points(0).list_count();
  }
}

absl::Status FitExclusions(Samples samples, bool accepts_saturation, pb::CalibrationState& state) {
  const std::vector<FitQuery> queries = ClusterQueries(samples, state);
  const std::vector<ExclusionCase> cases = GetExclusionCases(state);
  const pb::RecallPromise& promise = state.report().promise();
  const bool has_precise_tier = state.model().has_tier_limits();
  std::vector<pb::ProbeKnot*> coarse_knots;
  for (int i = 0; i < std::ssize(cases); ++i) {
    pb::ProbeKnot& knot = *state.mutable_model()->mutable_knots(cases[i].knot_index);
    const std::vector<FitQuery> case_queries = SelectCurves(samples, queries, i);
    if (cases[i].tier == ListTier::kPrecise) {
      FitPrecisePoint(promise, cases[i].excluded_count, case_queries, knot);
      continue;
    }
    absl::Status status = FitExclusionPoint(promise, cases[i].excluded_count, case_queries, knot,
                                            accepts_saturation && !has_precise_tier);
    if (!status.ok() && !has_precise_tier) return status;
    if (!status.ok()) coarse_knots.push_back(&knot);
  }
  for (pb::ProbeKnot* knot : coarse_knots) knot->clear_exclusions();
  MakePreciseCountsMonotonic(*state.mutable_model());
  state.mutable_model()->set_calibrated_page_count(kMaxPageCount);
  return absl::OkStatus();
}

// Updates the model or the report of `state`, and returns the next round.
absl::StatusOr<pb::CalibrationRound> ReduceRound(Samples samples, const CalibrationAttempt& attempt,
                                                 bool accepts_saturation,
                                                 pb::CalibrationState& state) {
  const pb::CalibrationRound round_after_exclusions =
      samples[0]->has_filters() ? pb::CALIBRATION_ROUND_FILTERS : pb::CALIBRATION_ROUND_GATE;
  switch (state.round()) {
    case pb::CALIBRATION_ROUND_PILOT:
      FitPilotModel(samples, state);
      StorePoolingSources(samples, state);
      return pb::CALIBRATION_ROUND_FIT;
    case pb::CALIBRATION_ROUND_FIT:
      RETURN_IF_ERROR(FitFinalModel(samples, accepts_saturation, state));
      return GetExclusionCases(state).empty() ? round_after_exclusions
                                              : pb::CALIBRATION_ROUND_EXCLUSIONS;
    case pb::CALIBRATION_ROUND_EXCLUSIONS:
      RETURN_IF_ERROR(FitExclusions(samples, accepts_saturation, state));
      return round_after_exclusions;
    case pb::CALIBRATION_ROUND_FILTERS:
      RETURN_IF_ERROR(FitFilterKnots(samples, state));
      return pb::CALIBRATION_ROUND_GATE;
    default:
      ASSIGN_OR_RETURN(const bool have_filters_passed, ApplyFilterGate(samples, state));
      if (!have_filters_passed) return pb::CALIBRATION_ROUND_GATE;
      ASSIGN_OR_RETURN(const bool has_passed, ApplyGate(samples, attempt, state));
      return has_passed ? pb::CALIBRATION_ROUND_DONE : pb::CALIBRATION_ROUND_GATE;
  }
}

absl::Status MeasureQuery(const pb::CalibrationState& state, const ProbeModel& model,
                          size_t query_index, std::span<const uint64_t> written_ids,
                          QueryEvaluator& evaluator, pb::QuerySample& sample) {
  const pb::RecallPromise& promise = state.report().promise();
  switch (state.round()) {
    case pb::CALIBRATION_ROUND_PILOT:
      return MeasurePilotCurves(promise, model, evaluator, sample);
    case pb::CALIBRATION_ROUND_FIT:
      return MeasureFitCurves(state, model, query_index, evaluator, sample);
    case pb::CALIBRATION_ROUND_EXCLUSIONS:
      return MeasureExclusions(state, model, query_index, evaluator, sample);
    default:
      return MeasureGateOutcomes(state, model, query_index, written_ids, evaluator, sample);
  }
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
  if (promise.max_excluded_ids() > kMaxExcludeIdCount) {
    return absl::InvalidArgumentError(absl::StrFormat("max_excluded_ids is %d; expected 0 to %d",
                                                      promise.max_excluded_ids(),
                                                      kMaxExcludeIdCount));
  }
  return absl::OkStatus();
}

pb::CalibrationState StartCalibration(const pb::RecallPromise& promise, Metric metric,
                                      pb::QuerySource source, size_t query_count,
                                      uint64_t vector_count) {
  CHECK_GE(query_count, kMinCalibrationQueryCount);
  pb::CalibrationState state;
  state.set_total_query_count(query_count);
  state.set_vector_count(vector_count);
  state.set_metric(metric);
  *state.mutable_report()->mutable_promise() = promise;
  state.mutable_report()->set_query_source(source);
  state.mutable_model()->mutable_anchors();  // See UsesFormat2Rules.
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
  absl::flat_hash_set<absl::Span<const float>> measured_frequent_queries;
  for (size_t i = 0; i < queries.vectors.row_count(); ++i) {
    if (stop_token.stop_requested()) return absl::CancelledError("calibration was cancelled");
    QuerySpec query{.vector = queries.vectors.row(i),
                    .k = model.GetMaxKnotK(),
                    .denied_count = queries.denied_count,
                    .is_denied = queries.is_denied};
    if (!queries.own_ids.empty()) query.own_id = queries.own_ids[i];
    pb::QuerySample& sample = *samples.add_queries();
    sample.set_weight(queries.weights.empty() ? 1 : queries.weights[i]);
    sample.mutable_vector()->Assign(query.vector.begin(), query.vector.end());
    NormalizeQuery(state.metric(), {sample.mutable_vector()->mutable_data(), query.vector.size()});
    sample.set_has_raw_encoding(searcher.codec().encoding() == kRawEncoding);
    sample.set_has_precise_tier(searcher.codec().ToProto().has_precise_tier());
    sample.set_has_precise_lists(searcher.codec().GetPreciseListCodec() != nullptr);
    sample.set_has_filters(!searcher.codec().ToProto().attributes().empty());
    if (!queries.filter_cases.empty()) {
      RETURN_IF_ERROR(MeasureFilterCases(state, model, searcher,
                                         {.vector = query.vector, .own_id = query.own_id},
                                         queries.filter_cases[i], sample));
    }
    if (state.round() == pb::CALIBRATION_ROUND_FILTERS) continue;
    QueryEvaluator evaluator(searcher, query, queries.exact_neighbors[i]);
    RETURN_IF_ERROR(MeasureQuery(state, model, queries.first_query + i, queries.written_ids,
                                 evaluator, sample));
    if (state.round() == pb::CALIBRATION_ROUND_GATE &&
        IsFrequentQuery(state.model().anchors(), state.metric(), query.vector) &&
        measured_frequent_queries.insert(sample.vector()).second) {
      RETURN_IF_ERROR(MeasureFrequentQuery(model, evaluator, sample));
    }
    if (state.round() != pb::CALIBRATION_ROUND_FIT) continue;
    RETURN_IF_ERROR(
        MeasurePooledQuery(state, model, queries.first_query + i, query, searcher, sample));
  }
  return samples;
}

absl::StatusOr<pb::CalibrationState> FinishCalibrationRound(
    const pb::CalibrationState& state, std::span<const pb::CalibrationSamples> blocks,
    const CalibrationAttempt& attempt) {
  CHECK_NE(state.round(), pb::CALIBRATION_ROUND_DONE);
  pb::CalibrationState next = state;
  std::vector<const pb::QuerySample*> samples;
  for (const pb::CalibrationSamples& block : blocks) {
    for (const pb::QuerySample& sample : block.queries()) samples.push_back(&sample);
  }
  if (samples.size() != state.query_count()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the measure stage delivered %d samples; expected %d", samples.size(),
                        state.query_count()));
  }
  // With exact distances, enough groups and lists reach any target.
  const bool can_extend_curves =
      attempt.is_last && samples[0]->has_raw_encoding() && !state.has_extended_curves();
  const absl::StatusOr<pb::CalibrationRound> round =
      ReduceRound(samples, attempt, attempt.is_last && !can_extend_curves, next);
  if (absl::IsOutOfRange(round.status()) && can_extend_curves) {
    next = StartCalibration(state.report().promise(), state.metric(), state.report().query_source(),
                            state.total_query_count(), state.vector_count());
    next.set_has_extended_curves(true);
    return next;
  }
  if (absl::IsOutOfRange(round.status()) && attempt.may_add_precise_tier &&
      state.round() != pb::CALIBRATION_ROUND_FIT && !state.model().has_tier_limits()) {
    next = state;
    AddPreciseTier(next);
    EnterRound(pb::CALIBRATION_ROUND_EXCLUSIONS, next);
    return next;
  }
  RETURN_IF_ERROR(round.status());
  EnterRound(*round, next);
  return next;
}

}  // namespace flashvec
