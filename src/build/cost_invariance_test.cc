// A change of the input that changes no ranking must not change the bytes that a query reads.
#include <cmath>
#include <functional>

#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "dataset/testing/dataset_files.h"
#include "index/kernels/exact_search.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 24;
constexpr size_t kK = 100;

// Takes a component, its row index and its column index.
using ComponentFunction = std::function<float(float, size_t, size_t)>;

float KeepComponent(float value, size_t /*row*/, size_t /*column*/) { return value; }

Matrix MakeClusteredVectors(size_t row_count, uint64_t seed, const ComponentFunction& change) {
  const Matrix centers = MakeGaussianMatrix(40, kDimension, /*seed=*/9);
  Matrix vectors = MakeGaussianMatrix(row_count, kDimension, seed);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < kDimension; ++i) {
      float& value = vectors.row(row)[i];
      value = change(value + centers.row(row % centers.row_count())[i], row, i);
    }
  }
  return vectors;
}

class CostInvarianceTest : public BuildFixture {
 protected:
  // Also checks the recall and the distances of the answers.
  double MeasureBytesPerQuery(Metric metric, const ComponentFunction& change_row = KeepComponent,
                              const ComponentFunction& change_query = KeepComponent) {
    const Matrix rows = MakeClusteredVectors(8000, /*seed=*/1, change_row);
    pb::BuildSpec spec = MakeSpec(metric, rows);
    spec.set_encoding(kResidualEncoding);
    spec.set_bits_per_dimension(5);
    spec.set_list_bytes(4096);
    spec.set_copies(4);
    spec.set_partition_vector_count(2000);
    spec.mutable_promise()->set_min_k(kK);
    spec.mutable_promise()->set_max_k(kK);
    spec.mutable_promise()->set_max_excluded_ids(0);
    spec.set_queries_file(GetPath("queries.fbin").string());
    EXPECT_OK(WriteVectors(spec.queries_file(), MakeClusteredVectors(4000, 2, change_query)));
    const pb::VersionManifest manifest = Build(spec).value().manifest;

    const Matrix queries = MakeClusteredVectors(300, /*seed=*/3, change_query);
    const GroundTruth expected = SearchExactly(metric, rows, queries, kK);
    size_t hit_count = 0;
    size_t list_count = 0;
    double error_sum = 0;
    for (size_t query = 0; const LocalAnswer& answer : Search(manifest, queries, kK)) {
      const double last_distance = expected[query].back().distance;
      for (size_t rank = 0; rank < answer.ids.size(); ++rank) {
        const double distance =
            ComputeExactDistance(metric, queries.row(query), rows.row(answer.ids[rank]));
        hit_count += distance <= last_distance ? 1 : 0;
        error_sum += std::abs(answer.distances[rank] - distance) /
                     (last_distance - expected[query][0].distance);
      }
      list_count += answer.scanned_list_count;
      ++query;
    }
    const auto query_count = static_cast<double>(queries.row_count());
    EXPECT_GE(hit_count, 0.9 * kK * query_count);
    EXPECT_LT(error_sum, 0.04 * kK * query_count);
    return static_cast<double>(list_count * spec.list_bytes()) / query_count;
  }
};

TEST_F(CostInvarianceTest, InnerProductIgnoresAnOffsetOfTheRows) {
  const double bytes = MeasureBytesPerQuery(kInnerProduct);
  for (const float offset : {2.0F, 1000.0F}) {
    const auto shift = [offset](float value, size_t, size_t) { return value + offset; };
    EXPECT_NEAR(MeasureBytesPerQuery(kInnerProduct, shift), bytes, 0.1 * bytes) << offset;
  }
}

TEST_F(CostInvarianceTest, InnerProductIgnoresTheScalesOfTheRowsAndOfEachQuery) {
  const double bytes = MeasureBytesPerQuery(kInnerProduct);
  const auto scale_row = [](float value, size_t, size_t) { return value * 3e-4F; };
  const auto scale_query = [](float value, size_t row, size_t) {
    return value * std::pow(10.0F, static_cast<float>(row % 7) - 2);
  };
  EXPECT_NEAR(MeasureBytesPerQuery(kInnerProduct, scale_row, scale_query), bytes, 0.1 * bytes);
}

TEST_F(CostInvarianceTest, InnerProductIgnoresALinearMapThatTheQueriesInvert) {
  const double bytes = MeasureBytesPerQuery(kInnerProduct);
  const auto get_factor = [](size_t column) { return 1 + static_cast<float>(column % 4); };
  const auto multiply = [&](float value, size_t, size_t i) { return value * get_factor(i); };
  const auto divide = [&](float value, size_t, size_t i) { return value / get_factor(i); };
  EXPECT_NEAR(MeasureBytesPerQuery(kInnerProduct, multiply, divide), bytes, 0.15 * bytes);
}

TEST_F(CostInvarianceTest, L2IgnoresACommonOffsetAndScale) {
  const double bytes = MeasureBytesPerQuery(kL2);
  for (const float scale : {3e-4F, 7e3F}) {
    const auto change = [scale](float value, size_t, size_t) { return scale * (value + 30); };
    EXPECT_NEAR(MeasureBytesPerQuery(kL2, change, change), bytes, 0.1 * bytes) << scale;
  }
}

}  // namespace
}  // namespace flashvec
