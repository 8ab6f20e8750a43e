#include "build/stages/weighted_row_sampler.h"

#include <set>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// The value 0 has a quarter of the weight, the next 1,000 values another quarter, and 20,000 more
// values the rest.
absl::Status ReadSkewedLog(RowConsumer consume) {
  const auto add_row = [&](int value, double weight) {
    consume(std::vector{static_cast<float>(value)}, weight);
  };
  for (int i = 0; i < 20'000; ++i) {
    add_row(1001 + i, 1);
    if (i % 2 == 0) add_row(0, 1);
    if (i < 1000) add_row(1 + i, 10);
  }
  return absl::OkStatus();
}

double GetWeightShare(const WeightedRows& sample, float max_value) {
  double weight = 0;
  for (size_t row = 0; row < sample.weights.size(); ++row) {
    if (sample.rows.row(row)[0] <= max_value) weight += sample.weights[row];
  }
  return weight / static_cast<double>(sample.weights.size());
}

TEST(WeightedRowSamplerTest, DrawsDistinctRowsWithTheWeightsOfTheLog) {
  ASSERT_OK_AND_ASSIGN(const WeightedRows sample, SampleWeightedRows(ReadSkewedLog, 1, 2000));
  std::set<float> values;
  for (size_t row = 0; row < sample.rows.row_count(); ++row) values.insert(sample.rows.row(row)[0]);
  EXPECT_EQ(values.size(), 2000U);
  EXPECT_NEAR(GetWeightShare(sample, 0), 0.25, 0.02);
  EXPECT_NEAR(GetWeightShare(sample, 1000), 0.5, 0.03);
}

TEST(WeightedRowSamplerTest, WeightsAreExactIfAllRowsAreDrawn) {
  ASSERT_OK_AND_ASSIGN(const WeightedRows sample, SampleWeightedRows(ReadSkewedLog, 1, 30'000));
  EXPECT_EQ(sample.weights.size(), 21'001U);
  EXPECT_NEAR(GetWeightShare(sample, 0), 0.25, 1e-6);
}

}  // namespace
}  // namespace flashvec
