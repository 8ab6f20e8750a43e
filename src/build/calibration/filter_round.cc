#include "build/calibration/filter_round.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "build/calibration/difficulty_regression.h"
#include "build/calibration/interpolated_curve.h"
#include "build/calibration/query_evaluator.h"
#include "build/calibration/recall_curve.h"
#include "build/calibration/recall_gate.h"
#include "build/calibration/recall_requirements.h"
#include "index/recall_promise.h"
#include "util/sample_statistics.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The ends of a curve.
constexpr uint32_t kMinBudget = kUnitFilterBudget / 256;
constexpr uint32_t kMaxBudget = 256 * kUnitFilterBudget;

// With fewer curves, a knot is left out.
constexpr size_t kMinCurveCount = 40;

// The regression aims this share of the miss rate above the target, near the final mean. An offset
// alone would raise steep curves more than flat ones, and so the variance between filters.
constexpr double kFitLevelShare = 0.1;

// The worst queries of value lists crowd in the widest filters, so the level of a share rises by
// this part of its miss rate.
constexpr double kValueListTailMargin = 0.15;

// The codes may take this share of the allowed misses of every query.
constexpr double kMaxCodeMissShare = 0.5;
// The share of the curves that may end below the target at any k, and the significance of an
// excess.
constexpr double kMinShortCurveShare = 0.02;
constexpr double kShortCurveSignificance = 0.01;

struct FilterMargin {
  Margin margin;
  // The mean recall of a filter must reach the target at this many standard deviations below that
  // of all filters.
  double filter_deviation_count = 0;
  // Is added to the base-2 logarithm of the budget.
  double extra_offset = 0;
  // See RecallRequirements. A curve can end on a plateau just above the target.
  bool accepts_saturation = false;
};
// Where quantization or a small sample leaves no room for one margin, the fit takes the next.
constexpr FilterMargin kMargins[] = {
    {{2.33, 2000}, 3}, {{1.645}, 2.33}, {{}, 1.645, 1}, {{}, 1.645, 1, true}};

// The offset of a knot that reaches none of them.
constexpr double kUnfittedOffset = 2;

// The ends of the range, and the powers of 10 that are well within it.
std::vector<uint32_t> GetFilterKs(const pb::ProbeModel& model) {
  std::vector<uint32_t> ks = {model.knots(0).k()};
  const uint32_t max_k = model.knots().rbegin()->k();
  for (uint32_t k = 10; 2 * k <= max_k; k *= 10) {
    if (k >= 2 * ks.back()) ks.push_back(k);
  }
  if (max_k > ks.back()) ks.push_back(max_k);
  return ks;
}

bool IsCurveComplete(double target, uint32_t k, const pb::RecallCurve& curve) {
  const int last = curve.recalls_size() - 1;
  const double recall = curve.recalls(last);
  // Quantization keeps some neighbors out of reach. Below the target, a flat curve may still jump.
  return recall >= (1 + target) / 2 || curve.list_counts(last) >= kMaxBudget ||
         (k >= kMinSmoothK && last >= 3 && recall >= target &&
          recall - curve.recalls(last - 3) < (1 - target) / 20);
}

// The `list_counts` of the curve are budgets. It stays empty if the budget makes no difference.
absl::Status MeasureCurve(double target, const ProbeModel& model, LocalSearcher& searcher,
                          QuerySpec query, QueryEvaluator& evaluator, pb::FilterCurve& result) {
  const uint32_t k = query.k = result.k();
  uint32_t& budget = query.fixed_filter_budget = k >= kMinSmoothK ? 16 * kMinBudget : kMinBudget;
  ASSIGN_OR_RETURN(const FilteredRanking* ranking, searcher.RankFilteredLists(model, query));
  if (ranking == nullptr || ranking->IsExhaustive(budget)) return absl::OkStatus();
  result.set_uses_value_lists(ranking->uses_value_lists());
  pb::RecallCurve& curve = *result.mutable_curve();
  curve.mutable_features()->Assign(ranking->features().begin(), ranking->features().end());
  while (ranking != nullptr) {
    ASSIGN_OR_RETURN(const auto outcome, evaluator.EvaluateLists(k, ranking->GetLists(budget)));
    curve.add_list_counts(budget);
    curve.add_recalls(outcome.recall);
    if (IsCurveComplete(target, k, curve) || ranking->IsExhaustive(budget)) break;
    budget += k >= kMinSmoothK && outcome.recall < 0.7 * target ? budget : budget / 3;
    if (!ranking->IsWideEnough(budget)) {
      ASSIGN_OR_RETURN(ranking, searcher.RankFilteredLists(model, query));
    }
  }
  return absl::OkStatus();
}

// Scores the answer that a node would give, after any further scans.
absl::Status MeasureOutcome(const ProbeModel& model, QueryEvaluator& evaluator,
                            pb::FilterCurve& result) {
  ASSIGN_OR_RETURN(const LocalAnswer answer, evaluator.SearchWithModel(result.k(), model));
  if (answer.is_refused) return absl::OkStatus();
  const SearchOutcome outcome = evaluator.ScoreAnswer(result.k(), answer);
  result.mutable_curve()->add_list_counts(outcome.list_count);
  result.mutable_curve()->add_recalls(outcome.recall);
  return absl::OkStatus();
}

// The curves of one knot.
struct KnotSample {
  pb::FilterKnot knot;
  std::vector<FitQuery> queries;
  std::vector<size_t> filter_indices;  // For each query, ascending.

  std::string attribute;  // Empty for conjunctions.

  std::string Describe() const {
    return absl::StrFormat("with filters on %s at k=%d",
                           attribute.empty() ? "several attributes" : "'" + attribute + "'",
                           knot.k());
  }
};

// Ascending in k for each kind.
auto GroupCurvesByKnot(std::span<const pb::QuerySample* const> samples) {
  std::map<std::tuple<uint32_t, bool, uint32_t>, KnotSample> knot_samples;
  for (size_t query = 0; query < samples.size(); ++query) {
    for (const pb::FilterCurve& curve : samples[query]->filter_curves()) {
      if (curve.curve().recalls().empty()) continue;
      KnotSample& sample = knot_samples[{curve.kind(), curve.uses_value_lists(), curve.k()}];
      sample.knot.set_kind(curve.kind());
      sample.knot.set_uses_value_lists(curve.uses_value_lists());
      sample.knot.set_k(curve.k());
      sample.attribute = curve.attribute();
      sample.queries.push_back({.curve = &curve.curve()});
      sample.filter_indices.push_back(query / kQueriesPerFilter);
    }
  }
  return knot_samples;
}

// The standard deviation of the filters' mean recalls, by analysis of variance. Only the part that
// exceeds the noise of their queries by a standard error counts.
double EstimateFilterDeviation(const KnotSample& sample, std::span<const double> recalls) {
  SampleMoments total;
  std::map<size_t, SampleMoments> filters;
  for (size_t i = 0; i < recalls.size(); ++i) {
    total.AddValue(recalls[i]);
    filters[sample.filter_indices[i]].AddValue(recalls[i]);
  }
  const auto sum_squares = [](const SampleMoments& moments) {
    return moments.GetVariance() * (moments.count() - 1);
  };
  double within_sum = 0;
  for (const auto& [index, moments] : filters) within_sum += sum_squares(moments);
  const double degrees = filters.size() - 1;
  const double noise = within_sum / std::max<size_t>(1, recalls.size() - filters.size());
  const double excess =
      (sum_squares(total) - within_sum) / degrees - noise * (1 + std::sqrt(2 / degrees));
  return std::sqrt(std::max(0.0, excess) * filters.size() / recalls.size());
}

// Returns the least addition to the base-2 logarithms `predictions` that keeps `promise`.
std::optional<double> FindOffset(const pb::RecallPromise& promise, const FilterMargin& margin,
                                 const KnotSample& sample, std::span<const double> predictions) {
  RecallRequirements requirements{.shares = GetShareRequirements(promise, sample.knot.k()),
                                  .mean_margin = margin.margin,
                                  .share_margin = {.standard_error_count = 1},
                                  .accepts_saturation = margin.accepts_saturation};
  for (ShareRequirement& share : requirements.shares) {
    if (sample.knot.uses_value_lists()) {
      share.recall_level += kValueListTailMargin * (1 - share.recall_level);
    }
  }
  const RequirementChecker checker(sample.queries, predictions, requirements);
  std::vector<InterpolatedCurve> curves;
  curves.reserve(sample.queries.size());
  for (const FitQuery& query : sample.queries) curves.emplace_back(*query.curve);
  std::vector<double> recalls(curves.size());
  constexpr int kStepsPerDoubling = 64;
  for (int step = -kStepsPerDoubling / 4; step < 8 * kStepsPerDoubling; ++step) {
    const double offset = static_cast<double>(step) / kStepsPerDoubling;
    for (size_t i = 0; i < curves.size(); ++i) {
      recalls[i] = curves[i].GetRecall(PortableExp2(predictions[i] + offset));
    }
    requirements.mean_recall =
        promise.target() + margin.filter_deviation_count * EstimateFilterDeviation(sample, recalls);
    if (!IsRecallBelow(std::ranges::min(checker.ComputeSlacks(recalls)), 0)) {
      return offset + margin.extra_offset;
    }
  }
  return std::nullopt;
}

// The mean over all sampled filters can hide one kind of query whose results under one of them are
// too dense for the codes. More of the curves then end below `target` than chance explains.
bool AreCodesTooCoarse(double target, const KnotSample& sample) {
  const uint32_t k = sample.knot.k();
  const size_t short_count = std::ranges::count_if(sample.queries, [target](const FitQuery& query) {
    return IsRecallBelow(*query.curve->recalls().rbegin(), target);
  });
  const auto allowed_miss_count = static_cast<size_t>((1 - target) * k + 1e-6);
  const double chance_share = std::max(
      kMinShortCurveShare,
      GetBinomialTailProbability(allowed_miss_count + 1, k, kMaxCodeMissShare * (1 - target)));
  return GetBinomialTailProbability(short_count, sample.queries.size(), chance_share) <
         kShortCurveSignificance;
}

absl::Status FitKnot(const pb::RecallPromise& promise, bool has_raw_encoding, KnotSample& sample) {
  // The tail rule sets the margin of value lists.
  std::optional<double> tail_level;
  if (sample.knot.uses_value_lists() && sample.knot.k() >= kTailRuleMinK) {
    tail_level = promise.target() - kTailRecallGap;
  }
  const DifficultyRegression fit = FitDifficultyRegression(
      sample.queries, promise.target() + kFitLevelShare * (1 - promise.target()), tail_level);
  pb::FilterKnot& knot = sample.knot;
  knot.set_has_coarse_codes(AreCodesTooCoarse(promise.target(), sample));
  *knot.mutable_weights() = fit.regression.weights();
  for (int i = 0; i < knot.weights_size(); ++i) {
    const auto [min, max] = std::ranges::minmax(
        sample.queries, {}, [i](const FitQuery& query) { return query.curve->features(i); });
    knot.add_min_features(min.curve->features(i));
    knot.add_max_features(max.curve->features(i));
  }
  for (const FilterMargin& margin : kMargins) {
    if (const auto offset = FindOffset(promise, margin, sample, fit.held_out_predictions)) {
      knot.set_intercept(static_cast<float>(fit.regression.intercept() + *offset));
      return absl::OkStatus();
    }
  }
  if (has_raw_encoding) {
    // No further bits can follow, and a query that checks itself reads until its recall suffices.
    knot.set_has_coarse_codes(true);
    knot.set_intercept(static_cast<float>(fit.regression.intercept() + kUnfittedOffset));
    return absl::OkStatus();
  }
  return absl::OutOfRangeError(
      absl::StrFormat("%s: no list count keeps the recall promise with target %g",
                      sample.Describe(), promise.target()));
}

// Makes the filtered queries up to the next calibrated k after `k` check their codes. Returns false
// if they already do, or have no precise tier to change to.
bool RaiseMinFilteredK(uint32_t k, pb::ProbeModel& model) {
  if (!model.has_tier_limits() || k < model.tier_limits().min_filtered_k()) return false;
  const std::vector<uint32_t> ks = GetFilterKs(model);
  const auto next = std::ranges::upper_bound(ks, k);
  model.mutable_tier_limits()->set_min_filtered_k(next == ks.end() ? UINT32_MAX : *next);
  return true;
}

}  // namespace

absl::Status MeasureFilterCases(const pb::CalibrationState& state, const ProbeModel& model,
                                LocalSearcher& searcher, QuerySpec query,
                                std::span<const FilterCase> cases, pb::QuerySample& sample) {
  for (const FilterCase& filter_case : cases) {
    query.filter = &filter_case.filter;
    query.k = filter_case.max_k;
    QueryEvaluator evaluator(searcher, query, filter_case.exact_neighbors);
    for (const uint32_t k : GetFilterKs(model.proto())) {
      if (k > filter_case.max_k) break;
      pb::FilterCurve& curve = *sample.add_filter_curves();
      curve.set_kind(filter_case.kind);
      curve.set_k(k);
      if (filter_case.kind != kConjunctionKind) {
        curve.set_attribute(
            searcher.codec().ToProto().attributes(static_cast<int>(filter_case.kind)).name());
      }
      RETURN_IF_ERROR(state.round() == pb::CALIBRATION_ROUND_GATE
                          ? MeasureOutcome(model, evaluator, curve)
                          : MeasureCurve(state.report().promise().target(), model, searcher, query,
                                         evaluator, curve));
    }
  }
  return absl::OkStatus();
}

absl::Status FitFilterKnots(std::span<const pb::QuerySample* const> samples,
                            pb::CalibrationState& state) {
  for (auto& [key, sample] : GroupCurvesByKnot(samples)) {
    if (sample.queries.size() < kMinCurveCount) continue;
    if (absl::Status status =
            FitKnot(state.report().promise(), samples[0]->has_raw_encoding(), sample);
        !status.ok()) {
      if (!state.model().has_tier_limits()) return status;
      RaiseMinFilteredK(sample.knot.k(), *state.mutable_model());
      continue;
    }
    *state.mutable_model()->add_filter_knots() = std::move(sample.knot);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> ApplyFilterGate(std::span<const pb::QuerySample* const> samples,
                                     pb::CalibrationState& state) {
  const pb::RecallPromise& promise = state.report().promise();
  for (const auto& [key, sample] : GroupCurvesByKnot(samples)) {
    std::vector<SearchOutcome> outcomes;
    outcomes.reserve(sample.queries.size());
    for (const FitQuery& query : sample.queries) {
      outcomes.push_back({query.curve->list_counts(0), query.curve->recalls(0)});
    }
    if (const auto result = CheckRecallAtK(promise, sample.knot.k(), outcomes); !result.ok()) {
      if (RaiseMinFilteredK(sample.knot.k(), *state.mutable_model())) return false;
      return absl::OutOfRangeError(
          absl::StrCat(sample.Describe(), ": ", result.status().message()));
    }
  }
  return true;
}

}  // namespace flashvec
