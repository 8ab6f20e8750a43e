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

namespace flashvec {
namespace {

using Curves = std::span<const pb::RecallCurve* const>;

// The usual margin lets a check on 2,000 fresh queries pass 99 times in 100. Where quantization
// leaves no room for it, the margin is the 95% confidence that the promise requires.
constexpr double kUsualStandardErrorCount = 2.33;
constexpr double kFreshQueryCount = 2000;
constexpr double kMinStandardErrorCount = 1.645;

double GetMaxMeanRecall(Curves curves) {
  SampleMoments recalls;
  for (const pb::RecallCurve* curve : curves) recalls.AddValue(*curve->recalls().rbegin());
  return recalls.GetMean();
}

std::vector<ShareRequirement> GetShareRequirements(const pb::RecallPromise& promise, uint32_t k) {
  std::vector<ShareRequirement> shares;
  if (k >= kTailRuleMinK) shares.push_back({promise.target() - kTailRecallGap, 1 - kMaxTailShare});
  if (promise.quantile() > 0) shares.push_back({promise.target(), promise.quantile()});
  return shares;
}

void AddScaledRegression(const pb::ProbeRegression& difficulty, double slope, double offset,
                         pb::ProbeKnot& knot) {
  pb::ProbeRegression& regression = *knot.add_regressions();
  regression.set_intercept(static_cast<float>(offset + slope * difficulty.intercept()));
  for (const float weight : difficulty.weights()) {
    regression.add_weights(static_cast<float>(slope * weight));
  }
}

void SetListCounts(const pb::ProbeRegression& difficulty, const ProbePolicy& policy,
                   pb::ProbeKnot& knot) {
  knot.set_max_list_count(RoundListCount(policy.max_log_count));
  knot.clear_regressions();
  AddScaledRegression(difficulty, policy.mean_slope, policy.mean_offset, knot);
  AddScaledRegression(difficulty, 0, ProbePolicy::kMinLogCount, knot);
  if (policy.floor_offset) AddScaledRegression(difficulty, 1, *policy.floor_offset, knot);
}

}  // namespace

void FitPilotKnot(const pb::RecallPromise& promise, const pb::ProbeRegression& group_difficulty,
                  Curves curves, pb::ProbeKnot& knot) {
  const DifficultyRegression fit = FitDifficultyRegression(curves, promise.target());
  std::vector<PilotQuery> queries;
  queries.reserve(curves.size());
  for (size_t i = 0; i < curves.size(); ++i) {
    queries.push_back({.curve = curves[i],
                       .list_count = PortableExp2(fit.held_out_predictions[i]),
                       .difficulty = ClampDifficulty(
                           EvaluateRegression(group_difficulty, curves[i]->group_features()))});
  }
  knot.set_group_count(ChooseGroupCount(promise.target(), knot.k(), queries));

  // The pilot has too few queries to judge the promise. It aims slightly above the target, or as
  // high as its curves go, and leaves the verdict to the next round.
  const double miss_rate = (1 - promise.target()) * (promise.quantile() > 0 ? 0.7 : 0.95);
  const RecallRequirements requirements{
      .mean_recall = std::min(1 - miss_rate, 0.995 * GetMaxMeanRecall(curves))};
  const std::optional<ProbePolicy> policy =
      ChooseProbePolicy(curves, fit.held_out_predictions, requirements);
  CHECK(policy.has_value());
  SetListCounts(fit.regression, *policy, knot);
}

absl::Status FitFinalKnot(const pb::RecallPromise& promise, Curves curves, pb::ProbeKnot& knot) {
  const DifficultyRegression fit = FitDifficultyRegression(curves, promise.target());
  const std::vector<ShareRequirement> shares = GetShareRequirements(promise, knot.k());
  for (const RecallRequirements& requirements :
       {RecallRequirements{promise.target(), shares, kUsualStandardErrorCount, kFreshQueryCount},
        RecallRequirements{promise.target(), shares, kMinStandardErrorCount}}) {
    if (const auto policy = ChooseProbePolicy(curves, fit.held_out_predictions, requirements)) {
      knot.set_feature_list_count(GetFinalFeatureListCount(knot));
      SetListCounts(fit.regression, *policy, knot);
      return absl::OkStatus();
    }
  }
  return absl::OutOfRangeError(absl::StrFormat(
      "no list count keeps the recall promise with target %g at k=%d; with the most lists tried, "
      "%d sample queries have a mean recall of %.3f",
      promise.target(), knot.k(), curves.size(), GetMaxMeanRecall(curves)));
}

}  // namespace flashvec
