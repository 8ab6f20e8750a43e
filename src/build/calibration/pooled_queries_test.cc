#include "build/calibration/pooled_queries.h"

#include <array>
#include <vector>

#include <gtest/gtest.h>

#include "index/query/probe_features.h"
#include "index/query/query_anchors.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr uint32_t kListCount = 32;

// At k = 10, `recall` with kListCount lists and 0.08 more with twice as many.
void AddCurve(float recall, google::protobuf::RepeatedPtrField<pb::RecallCurve>& curves) {
  pb::RecallCurve& curve = *curves.Add();
  curve.add_features(0);
  for (const uint32_t factor : {1, 2}) {
    curve.add_list_counts(factor * kListCount);
    curve.add_recalls(recall + 0.08F * static_cast<float>(factor - 1));
  }
}

// Fits a model with the knots 10 and 100 to queries whose means have the same positions, and
// `pooled_recalls` at the knots. Only the first group feature is higher for the means, by 1.
pb::ProbeModel FitModel(size_t query_count, std::array<float, 2> pooled_recalls) {
  Matrix queries = MakeGaussianMatrix(query_count, /*dimension=*/16);
  for (size_t row = 0; row < query_count; ++row) NormalizeQuery(kInnerProduct, queries.row(row));
  pb::ProbeModel model;
  *model.mutable_anchors() = TrainQueryAnchors(queries, /*anchor_count=*/16);
  for (const uint32_t k : {10, 100}) {
    pb::ProbeKnot& knot = *model.add_knots();
    knot.set_k(k);
    knot.set_max_list_count(kListCount);
    knot.add_regressions()->add_weights(0);
    knot.mutable_link()->add_predictions(0);
    knot.mutable_link()->add_log_counts(5);
  }
  std::vector<pb::QuerySample> samples(query_count);
  std::vector<const pb::QuerySample*> pointers;
  for (pb::QuerySample& sample : samples) {
    const std::span<const float> vector = queries.row(pointers.size());
    sample.mutable_vector()->Assign(vector.begin(), vector.end());
    *sample.mutable_pooled_vector() = sample.vector();
    sample.set_pool_size(2);
    sample.mutable_group_features()->Resize(kProbeFeatureCount, 0);
    sample.set_group_features(0, vector[0]);
    *sample.mutable_pooled_group_features() = sample.group_features();
    sample.set_pooled_group_features(0, vector[0] + 1);
    for (const float recall : pooled_recalls) {
      AddCurve(0.92F, *sample.mutable_curves());
      AddCurve(0.92F, *sample.mutable_relative_curves());
      AddCurve(recall, *sample.mutable_pooled_curves());
    }
    pointers.push_back(&sample);
  }
  FitPooledQueryModel(pointers, kInnerProduct, /*target=*/0.9, model);
  return model;
}

// Returns the most lists at k = 10.
uint32_t FitListCount(float pooled_recall) {
  const pb::ProbeModel model = FitModel(/*query_count=*/400, {pooled_recall, 0.92F});
  EXPECT_EQ(model.knots(1).max_list_count(), kListCount);
  return model.knots(0).max_list_count();
}

TEST(PooledQueriesTest, MeansThatResembleSingleQueriesRaiseTheKnotAtWhichTheyMissTheTarget) {
  EXPECT_EQ(FitListCount(/*pooled_recall=*/0.905F), kListCount);
  const uint32_t list_count = FitListCount(/*pooled_recall=*/0.88F);
  EXPECT_GT(list_count, 1.15 * kListCount);
  EXPECT_LT(list_count, 1.4 * kListCount);
}

TEST(PooledQueriesTest, ALargeSampleTellsMeansFromSingleQueriesByTheirNearestGroups) {
  const pb::ProbeModel model = FitModel(/*query_count=*/2400, {0.88F, 0.88F});
  EXPECT_EQ(model.knots(1).max_list_count(), kListCount);
  const pb::ProbeRegression& regression = model.pooled_queries().group_log_factor();
  ASSERT_EQ(regression.weights_size(), kProbeFeatureCount);
  EXPECT_GT(regression.weights(0), 1);
  // A node that lacks this term treats every query like a typical mean.
  EXPECT_NEAR(regression.intercept() / regression.weights(0), -1, 0.05);
}

}  // namespace
}  // namespace flashvec
