#include "build/calibration/knot_fit.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "build/calibration/difficulty_regression.h"
#include "build/calibration/group_count.h"
#include "build/calibration/probe_policy.h"
#include "build/calibration/recall_curve.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Queries = std::span<const FitQuery>;

// The usual margin lets a check on 2,000 fresh queries pass 99 times in 100. Where quantization
// leaves no room for it, the margin is the 95% confidence that the promise requires.
constexpr Margin kUsualMargin = {.standard_error_count = 2.33, .fresh_query_count = 2000};
constexpr Margin kMinMargin = {.standard_error_count = 1.645};

// The usual margin of a stratum, in standard errors. No regression equalizes the strata of requests
// with exclusions, and a few hundred queries can hide a cluster that lacks 0.1 at k = 1.
constexpr double kStratumErrorCount = 1;
constexpr double kExclusionStratumErrorCount = 2;

// A few queries whose recall hardly grows with their lists can make the usual margin of a share or
// a stratum arbitrarily costly. From kMinSmoothK, it may raise the cost by at most this factor.
constexpr double kMaxMarginCostRatio = 1.15;

// The tail of a smaller sample has too few queries to learn from.
constexpr size_t kMinTailFitQueryCount = 2000;

// No query reads fewer lists than this quantile of the sample. The easier queries are too few to
// verify the regression, which underestimates the lists of traffic that is nearer to the rows.
constexpr double kMinListCountQuantile = 0.05;

double GetMaxMeanRecall(Queries queries) {
  SampleMoments recalls;
  for (const FitQuery& query : queries) recalls.AddValue(*query.curve->recalls().rbegin());
  return recalls.GetMean();
}

double GetReachableRecall(Queries queries, double recall) {
  return std::min(recall, 0.995 * GetMaxMeanRecall(queries));
}

// Returns OUT_OF_RANGE if no policy keeps `promise`.
absl::StatusOr<ProbePolicy> ChoosePolicyWithMargin(
    decltype(ChooseProbePolicy)& search, const pb::RecallPromise& promise, uint32_t k,
    Queries queries, std::span<const double> difficulties, double usual_stratum_error_count,
    std::optional<double> rare_stratum_variance, bool accepts_saturation) {
  const auto choose_policy = [&](Margin mean_margin, Margin share_margin,
                                 double stratum_error_count, bool is_saturation_accepted = false) {
    return search(queries, difficulties,
                  {promise.target(), GetShareRequirements(promise, k), mean_margin, share_margin,
                   stratum_error_count, is_saturation_accepted, rare_stratum_variance});
  };
  const auto usual = choose_policy(kUsualMargin, kUsualMargin, usual_stratum_error_count);
  if (usual && k < kMinSmoothK) return *usual;
  if (const auto reduced = choose_policy(kUsualMargin, kMinMargin, usual_stratum_error_count - 1)) {
    return usual && usual->cost <= kMaxMarginCostRatio * reduced->cost ? *usual : *reduced;
  }
  if (const auto minimal = choose_policy(kMinMargin, kMinMargin, 0, accepts_saturation)) {
    return *minimal;
  }
  if (promise.quantile() > 0 && promise.max_k() > 0) {
    // The curves may end below the rounded target. The gate then checks the k between knots.
    pb::RecallPromise unrounded = promise;
    unrounded.clear_max_k();
    return ChoosePolicyWithMargin(search, unrounded, k, queries, difficulties,
                                  usual_stratum_error_count, rare_stratum_variance,
                                  accepts_saturation);
  }
  const double max_recall = GetMaxMeanRecall(queries);
  return absl::OutOfRangeError(absl::StrFormat(
      "no list count keeps the recall promise with target %g at k=%d; with the most lists tried, "
      "%d sample queries have a mean recall of %.3f%s",
      promise.target(), k, queries.size(), max_recall,
      max_recall < promise.target()
          ? ""
          : ", but its confidence bound, a quantile or one kind of query is below its limit"));
}

absl::StatusOr<ProbePolicy> ChooseExclusionPolicy(const pb::RecallPromise& promise, uint32_t k,
                                                  Queries queries, bool accepts_saturation) {
  std::vector<double> difficulties(queries.size());
  std::ranges::transform(queries, difficulties.begin(), [](const FitQuery& query) {
    return PortableLog2(query.curve->first_list_count());
  });
  // The lists at each point of the curves already follow the query's difficulty.
  return ChoosePolicyWithMargin(ChooseConstantPolicy, promise, k, queries, difficulties,
                                kExclusionStratumErrorCount,
                                /*rare_stratum_variance=*/std::nullopt, accepts_saturation);
}

void SetListCounts(const pb::ProbeRegression& difficulty, const ProbePolicy& policy,
                   pb::ProbeKnot& knot) {
  knot.set_max_list_count(RoundListCount(policy.GetMaxLogCount()));
  knot.clear_regressions();
  *knot.add_regressions() = difficulty;
  *knot.mutable_link() = policy.link;
}

}  // namespace

void FitPilotKnot(const pb::RecallPromise& promise, const pb::ProbeRegression& group_difficulty,
                  Queries queries, pb::ProbeKnot& knot) {
  const DifficultyRegression fit =
      FitDifficultyRegression(queries, GetReachableRecall(queries, promise.target()));
  std::vector<PilotQuery> pilot_queries;
  pilot_queries.reserve(queries.size());
  for (size_t i = 0; i < queries.size(); ++i) {
    pilot_queries.push_back({.curve = queries[i].curve,
                             .list_count = PortableExp2(fit.held_out_predictions[i]),
                             .difficulty = ClampDifficulty(EvaluateRegression(
                                 group_difficulty, queries[i].curve->group_features()))});
  }
  knot.set_group_count(ChooseGroupCount(promise.target(), knot.k(), pilot_queries));

  // The pilot has too few queries to judge the promise. It aims slightly above the target, or as
  // high as its curves go, and leaves the verdict to the next round.
  const double miss_rate = (1 - promise.target()) * (promise.quantile() > 0 ? 0.7 : 0.95);
  const RecallRequirements requirements{.mean_recall = GetReachableRecall(queries, 1 - miss_rate)};
  const std::optional<ProbePolicy> policy =
      ChooseProbePolicy(queries, fit.held_out_predictions, requirements);
  CHECK(policy.has_value());
  SetListCounts(fit.regression, *policy, knot);
}

absl::Status FitFinalKnot(const pb::RecallPromise& promise, Queries queries, pb::ProbeKnot& knot,
                          bool accepts_saturation) {
  std::optional<double> tail_level;
  if (knot.k() >= kTailRuleMinK && queries.size() >= kMinTailFitQueryCount) {
    tail_level = promise.target() - kTailRecallGap;
  }
  const DifficultyRegression fit =
      FitDifficultyRegression(queries, GetReachableRecall(queries, promise.target()), tail_level);
  ASSIGN_OR_RETURN(const ProbePolicy policy,
                   ChoosePolicyWithMargin(ChooseProbePolicy, promise, knot.k(), queries,
                                          fit.held_out_predictions, kStratumErrorCount,
                                          EstimateRecallVariance(promise.target(), knot.k()),
                                          accepts_saturation));
  knot.set_feature_list_count(GetFinalFeatureListCount(knot));
  SetListCounts(fit.regression, policy, knot);
  knot.mutable_link()->set_min_log_count(static_cast<float>(
      policy.GetLogCount(GetQuantile(fit.held_out_predictions, kMinListCountQuantile))));
  return absl::OkStatus();
}

size_t PredictListCount(const pb::ProbeKnot& knot, const pb::RecallCurve& curve,
                        std::span<const float> affinities) {
  const double prediction = EvaluateRegression(knot.regressions(0), curve.features(), affinities);
  return std::min<size_t>(RoundListCount(ApplyLink(knot.link(), prediction)),
                          knot.max_list_count());
}

absl::Status FitExclusionPoint(const pb::RecallPromise& promise, uint32_t excluded_count,
                               Queries queries, pb::ProbeKnot& knot, bool accepts_saturation) {
  const absl::StatusOr<ProbePolicy> policy =
      ChooseExclusionPolicy(promise, knot.k(), queries, accepts_saturation);
  RETURN_IF_ERROR(
      AddContext(policy.status(),
                 absl::StrFormat("with %d excluded ids (see --max-excluded-ids)", excluded_count)));
  auto& points = *knot.mutable_exclusions();
  const auto probe_k =
      std::max<size_t>({RoundListCount(policy->GetMaxLogCount()), knot.k() + excluded_count,
                        points.empty() ? 0 : points.rbegin()->probe_k()});
  if (points.empty() || points.rbegin()->excluded_count() < excluded_count) {
    points.Add()->set_excluded_count(excluded_count);
  }
  points.rbegin()->set_probe_k(probe_k);
  return absl::OkStatus();
}

void FitPrecisePoint(const pb::RecallPromise& promise, uint32_t removed_count, Queries queries,
                     pb::ProbeKnot& knot) {
  auto& points = *knot.mutable_precise_points();
  size_t list_count = points.empty() ? 1 : points.rbegin()->list_count();
  const auto policy =
      ChooseExclusionPolicy(promise, knot.k(), queries, /*accepts_saturation=*/true);
  for (const FitQuery& query : queries) {
    list_count = std::max<size_t>(list_count, policy.ok() ? RoundListCount(policy->GetMaxLogCount())
                                                          : *query.curve->list_counts().rbegin());
  }
  if (points.empty() || points.rbegin()->removed_count() < removed_count) {
    points.Add()->set_removed_count(removed_count);
  }
  points.rbegin()->set_list_count(list_count);
}

}  // namespace flashvec
