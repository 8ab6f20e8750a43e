#include "build/calibration/pooled_queries.h"

#include <vector>

#include <gtest/gtest.h>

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

// Returns the most lists at k = 10 after a fit to queries without a common component.
uint32_t FitListCount(float pooled_recall) {
  constexpr size_t kQueryCount = 400;
  Matrix queries = MakeGaussianMatrix(kQueryCount, /*dimension=*/16);
  for (size_t row = 0; row < kQueryCount; ++row) NormalizeQuery(kInnerProduct, queries.row(row));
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
  std::vector<pb::QuerySample> samples(kQueryCount);
  std::vector<const pb::QuerySample*> pointers;
  for (pb::QuerySample& sample : samples) {
    const std::span<const float> vector = queries.row(pointers.size());
    sample.mutable_vector()->Assign(vector.begin(), vector.end());
    *sample.mutable_pooled_vector() = sample.vector();
    sample.set_pool_size(2);
    for (const float recall : {pooled_recall, 0.92F}) {
      AddCurve(0.92F, *sample.mutable_curves());
      AddCurve(0.92F, *sample.mutable_relative_curves());
      AddCurve(recall, *sample.mutable_pooled_curves());
    }
    pointers.push_back(&sample);
  }
  FitPooledQueryModel(pointers, kInnerProduct, /*target=*/0.9, model);
  EXPECT_EQ(model.knots(1).max_list_count(), kListCount);
  return model.knots(0).max_list_count();
}

TEST(PooledQueriesTest, MeansThatResembleSingleQueriesRaiseTheKnotAtWhichTheyMissTheTarget) {
  EXPECT_EQ(FitListCount(/*pooled_recall=*/0.905F), kListCount);
  const uint32_t list_count = FitListCount(/*pooled_recall=*/0.88F);
  EXPECT_GT(list_count, 1.15 * kListCount);
  EXPECT_LT(list_count, 1.4 * kListCount);
}

}  // namespace
}  // namespace flashvec
