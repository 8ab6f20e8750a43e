#include "index/query/probe_model.h"

#include <cmath>
#include <limits>
#include <vector>

#include "index/query/probe_features.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

std::vector<ScoredList> MakeCandidates(size_t count, float first_score, float step) {
  std::vector<ScoredList> candidates(count);
  for (uint32_t i = 0; i < count; ++i) {
    candidates[i] = {first_score + step * static_cast<float>(i), {0, i}, 28};
  }
  return candidates;
}

// Adds a knot that predicts `list_count` lists for every query, up to ten times as many.
pb::ProbeKnot& AddKnot(uint32_t k, uint32_t list_count, pb::ProbeModel& model) {
  pb::ProbeKnot& knot = *model.add_knots();
  knot.set_k(k);
  knot.set_group_count(list_count / 2);
  knot.set_max_list_count(10 * list_count);
  knot.set_feature_list_count(128);
  pb::ProbeRegression& regression = *knot.add_regressions();
  regression.set_intercept(std::log2(static_cast<float>(list_count)));
  regression.mutable_weights()->Resize(kProbeFeatureCount, 0);
  return knot;
}

TEST(ProbeModelTest, InterpolatesAsAPowerLawAndExtrapolatesLinearly) {
  pb::ProbeModel proto;
  AddKnot(10, 10, proto);
  AddKnot(1000, 160, proto);
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(proto));
  const std::vector<ScoredList> candidates = MakeCandidates(5000, 1, 0.1F);
  EXPECT_EQ(model.CountLists(1, candidates), 10U);
  EXPECT_EQ(model.CountLists(10, candidates), 10U);
  EXPECT_EQ(model.CountLists(100, candidates), 40U);
  EXPECT_EQ(model.CountLists(1000, candidates), 160U);
  EXPECT_EQ(model.CountLists(3000, candidates), 480U);
  EXPECT_EQ(model.GetGroupCount(100), 20U);
  EXPECT_EQ(model.GetCandidateLimit(100), 400U);
  EXPECT_EQ(model.GetCandidateLimit(10), 128U);
}

TEST(ProbeModelTest, TakesTheLargestPredictionWithinTheLimits) {
  pb::ProbeModel proto;
  pb::ProbeKnot& knot = AddKnot(10, 10, proto);
  const pb::ProbeRegression first = knot.regressions(0);
  *knot.add_regressions() = first;
  const auto count_lists = [&](float second_intercept, size_t candidate_count) {
    knot.mutable_regressions(1)->set_intercept(second_intercept);
    return ProbeModel::FromProto(proto)->CountLists(10, MakeCandidates(candidate_count, 1, 1));
  };
  EXPECT_EQ(count_lists(-50, 1000), 10U);
  EXPECT_EQ(count_lists(5, 1000), 32U);
  EXPECT_EQ(count_lists(1e30F, 1000), 100U);
  EXPECT_EQ(count_lists(5, 7), 7U);
  EXPECT_EQ(count_lists(5, 0), 0U);
}

TEST(ProbeModelTest, NeverReadsFewerListsForALargerK) {
  pb::ProbeModel proto;
  proto.mutable_anchors();
  AddKnot(1000, 236, proto);
  AddKnot(1700, 150, proto);
  AddKnot(3000, 178, proto);
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(proto));
  for (const size_t k : {1000, 1300, 2000, 3000}) {
    EXPECT_EQ(model.CountLists(k, MakeCandidates(5000, 1, 0.1F)), 236U) << "k=" << k;
  }
}

TEST(ProbeModelTest, InterpolatesTheProbeKBetweenExclusionPointsAndKnots) {
  pb::ProbeModel proto;
  for (const auto& [k, probe_k] : {std::pair{10, 1000}, {1000, 4000}}) {
    pb::ExclusionPoint& point = *AddKnot(k, 10, proto).add_exclusions();
    point.set_excluded_count(100);
    point.set_probe_k(probe_k);
  }
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(proto));
  EXPECT_EQ(model.GetProbeK(77, 0), 77U);
  EXPECT_NEAR(model.GetProbeK(1000, 50), 2005, 1);
  EXPECT_EQ(model.GetProbeK(100, 100), 2000U);
  EXPECT_EQ(model.GetProbeK(1000, 200), 4300U);
}

TEST(ProbeModelTest, AFewExcludedIdsDoNotGetTheProbeKOfASmallerKnotsSecondPage) {
  pb::ProbeModel proto;
  proto.mutable_anchors();
  proto.mutable_tier_limits();
  for (const auto& [k, probe_k] : {std::pair{10, 60'000}, {1000, 11'000}}) {
    pb::ExclusionPoint& point = *AddKnot(k, 10, proto).add_exclusions();
    point.set_excluded_count(k);
    point.set_probe_k(probe_k);
  }
  ASSERT_OK_AND_ASSIGN(const ProbeModel model, ProbeModel::FromProto(proto));
  EXPECT_LT(model.GetProbeK(1000, 50), 1200U);
  EXPECT_EQ(model.GetProbeK(1000, 1000), 11'000U);
}

TEST(ProbeModelTest, LinkIsPiecewiseLinearWithALowerLimit) {
  pb::ProbeLink link;
  link.set_min_log_count(3);
  for (const auto& [prediction, log_count] : {std::pair{4.F, 5.F}, {6.F, 9.F}}) {
    link.add_predictions(prediction);
    link.add_log_counts(log_count);
  }
  for (const auto& [prediction, expected] : {std::pair{0, 3}, {3, 4}, {5, 7}, {6, 9}, {8, 11}}) {
    EXPECT_EQ(ApplyLink(link, prediction), expected);
  }
}

TEST(ProbeModelTest, FixedModelIgnoresK) {
  const ProbeModel model = ProbeModel::CreateFixed(3, 777);
  for (const size_t k : {1, 1000, 100'000}) {
    EXPECT_EQ(model.GetGroupCount(k), 3U);
    EXPECT_EQ(model.GetCandidateLimit(k), 777U);
    EXPECT_EQ(model.CountLists(k, MakeCandidates(777, 1, 1)), 777U);
  }
}

TEST(ProbeModelTest, ScalesTheGroupCountWithTheDifficulty) {
  pb::ProbeModel proto;
  AddKnot(10, 200, proto);
  const std::vector<ScoredGroup> groups = {{1, {0, 0}}, {2, {0, 1}}};
  const auto count_groups = [&] {
    const ProbeModel model = ProbeModel::FromProto(proto).value();
    const double difficulty = model.PredictDifficulty(groups);
    EXPECT_EQ(model.CopyWithFixedCounts(1, 1).PredictDifficulty(groups), difficulty);
    return model.GetGroupCount(10, difficulty);
  };
  EXPECT_EQ(count_groups(), 100U);
  proto.mutable_difficulty()->mutable_weights()->Resize(kProbeFeatureCount, 0);
  for (const auto& [log_difficulty, expected_count] :
       {std::pair{1.F, 141U}, {1e30F, 200U}, {-1e30F, 50U}}) {
    proto.mutable_difficulty()->set_intercept(log_difficulty);
    EXPECT_EQ(count_groups(), expected_count);
  }
  proto.mutable_anchors();
  EXPECT_EQ(count_groups(), 50U);
  proto.mutable_difficulty()->set_intercept(1e30F);
  EXPECT_EQ(count_groups(), 400U);
  proto.mutable_difficulty()->add_weights(0);
  EXPECT_THAT(ProbeModel::FromProto(proto),
              IsError(absl::StatusCode::kInvalidArgument, "malformed difficulty"));
}

TEST(ProbeModelTest, RejectsMalformedModels) {
  EXPECT_FALSE(ProbeModel::FromProto({}).ok());
  using Damage = void (*)(pb::ProbeKnot&);
  for (const Damage damage : std::initializer_list<Damage>{
           [](pb::ProbeKnot& knot) { knot.set_k(10); },
           [](pb::ProbeKnot& knot) { knot.add_exclusions(); },
           [](pb::ProbeKnot& knot) { knot.mutable_link()->add_predictions(1); },
           [](pb::ProbeKnot& knot) { knot.set_group_count(0); },
           [](pb::ProbeKnot& knot) { knot.set_max_list_count(0); },
           [](pb::ProbeKnot& knot) { knot.set_feature_list_count(0); },
           [](pb::ProbeKnot& knot) { knot.mutable_regressions(0)->add_weights(0); },
           [](pb::ProbeKnot& knot) { knot.mutable_regressions(0)->set_weights(3, NAN); }}) {
    pb::ProbeModel proto;
    AddKnot(10, 10, proto);
    damage(AddKnot(20, 20, proto));
    EXPECT_THAT(ProbeModel::FromProto(proto),
                IsError(absl::StatusCode::kInvalidArgument, "malformed knot"));
  }
}

TEST(ProbeFeaturesTest, AreFiniteForDegenerateScores) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  for (const size_t count : {1, 2, 5, 300}) {
    for (const auto& [first_score, step] :
         {std::pair{0.F, 0.F}, {-3.F, 0.1F}, {1e-44F, 1e-45F}, {3e38F, 1e37F}, {kInfinity, 0.F}}) {
      for (const float feature : ComputeProbeFeatures(MakeCandidates(count, first_score, step))) {
        EXPECT_TRUE(std::isfinite(feature)) << count << " scores from " << first_score;
      }
    }
  }
}

TEST(ProbeModelTest, RaisesTheProbeKOnlyBeyondTheScoresOfTheSample) {
  pb::ProbeModel proto = ProbeModel::CreateFixed(1, 1).proto();
  const auto get_factor = [&](float score) {
    return ProbeModel::FromProto(proto).value().GetOutlierFactor(1, score);
  };
  EXPECT_EQ(get_factor(5), 1);
  proto.set_min_outlier_score(-2);
  proto.set_max_outlier_score(-1);
  EXPECT_EQ(get_factor(-3), 1);
  EXPECT_EQ(get_factor(-1.5F), 2);
  EXPECT_EQ(get_factor(5), 3);
}

TEST(OutlierFactorTest, TheProbeKNeverFallsAsKGrows) {
  pb::ProbeModel proto = ProbeModel::CreateFixed(/*group_count=*/8, /*list_count=*/200).proto();
  proto.mutable_anchors();
  proto.mutable_sample_bounds();
  proto.set_max_outlier_score(1);
  proto.mutable_knots(0)->set_k(100);
  proto.mutable_knots(0)->set_feature_list_count(300);
  pb::ProbeKnot& upper = *proto.add_knots();
  upper = proto.knots(0);
  upper.set_k(200);
  upper.set_feature_list_count(500);
  const ProbeModel model = ProbeModel::FromProto(proto).value();
  const auto get_probe_k = [&](size_t k) {
    return static_cast<size_t>(model.GetOutlierFactor(k, /*best_list_score=*/1) * k);
  };
  for (size_t k = 1; k < 400; ++k) EXPECT_GE(get_probe_k(k + 1), get_probe_k(k)) << k;
}

}  // namespace
}  // namespace flashvec
