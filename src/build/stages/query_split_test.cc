#include "build/stages/query_split.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "build/calibration/calibration_rounds.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 48;

// Row r belongs to user r / `rows_per_user`, and differs from its vector by `relative_change`.
WeightedRows MakeLog(size_t user_count, size_t rows_per_user, float relative_change) {
  const Matrix users = MakeGaussianMatrix(user_count, kDimension, 1);
  WeightedRows log{MakeGaussianMatrix(user_count * rows_per_user, kDimension, 2),
                   std::vector<float>(user_count * rows_per_user, 1)};
  for (size_t row = 0; row < log.weights.size(); ++row) {
    for (size_t i = 0; float& value : log.rows.row(row)) {
      value = users.row(row / rows_per_user)[i++] + relative_change * value;
    }
  }
  return log;
}

class RecurringUserTest : public testing::TestWithParam<std::tuple<size_t, float>> {};

TEST_P(RecurringUserTest, NoUserIsInBothCalibrationAndTraining) {
  const auto [rows_per_user, relative_change] = GetParam();
  const WeightedRows log = MakeLog(1000, rows_per_user, relative_change);
  const QuerySplitter splitter(kInnerProduct, log, {});
  ASSERT_OK_AND_ASSIGN(const CalibrationSample sample, splitter.DrawCalibrationSample(700));
  std::set<size_t> users;
  for (const uint32_t row : sample.ListRows()) users.insert(row / rows_per_user);
  EXPECT_GE(users.size(), rows_per_user == 2 ? 550 : 690);

  const auto trained_rows = splitter.ListRowsOutside(sample.groups, &GroupRadii::region);
  // A few users are near each other by chance.
  EXPECT_GE(trained_rows.size(), (995 - users.size()) * rows_per_user);
  for (const uint32_t row : trained_rows) ASSERT_FALSE(users.contains(row / rows_per_user));
}

TEST_P(RecurringUserTest, RecalibrationOmitsTheUsersWithATrainedQuery) {
  const auto [rows_per_user, relative_change] = GetParam();
  const WeightedRows log = MakeLog(1000, rows_per_user, relative_change);
  const auto draw_sample = [&](size_t trained_user_count) {
    std::vector<uint64_t> hashes(trained_user_count);
    for (size_t user = 0; user < hashes.size(); ++user) {
      hashes[user] = HashRow(log.rows.row(user * rows_per_user));
    }
    std::ranges::sort(hashes);
    return QuerySplitter(kL2, log, hashes).DrawCalibrationSample(700).value().ListRows();
  };
  const std::vector<uint32_t> rows = draw_sample(400);
  ASSERT_GE(rows.size(), kMinCalibrationQueryCount);
  EXPECT_GE(std::ranges::min(rows) / rows_per_user, 400);
  EXPECT_THAT(draw_sample(1000), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(RowsPerUserAndChange, RecurringUserTest,
                         testing::Combine(testing::Values(2, 50), testing::Values(0.01F, 0.3F)));

TEST(QuerySplitTest, FindsUsersWhoseQueriesHaveACosineOfThreeQuarters) {
  const WeightedRows log = MakeLog(500, 20, 0.58F);
  const QuerySplitter splitter(kInnerProduct, log, {});
  ASSERT_OK_AND_ASSIGN(const CalibrationSample sample, splitter.DrawCalibrationSample(3000));
  EXPECT_LT(splitter.ListRowsOutside(sample.groups, &GroupRadii::region).size(),
            log.weights.size() / 10);
}

TEST(QuerySplitTest, UsersWithoutAGapBetweenTheirQueriesDoNotTrainTheLists) {
  const WeightedRows log = MakeLog(200, 30, 0.9F);
  const QuerySplitter splitter(kInnerProduct, log, {});
  ASSERT_OK_AND_ASSIGN(const CalibrationSample sample, splitter.DrawCalibrationSample(1000));
  EXPECT_THAT(splitter.ListTrainingRows(sample.groups), testing::IsEmpty());
}

TEST(QuerySplitTest, KeepsIndependentQueries) {
  const WeightedRows log = MakeLog(2000, 1, 0);
  const QuerySplitter splitter(kL2, log, {});
  ASSERT_OK_AND_ASSIGN(const CalibrationSample sample, splitter.DrawCalibrationSample(600));
  EXPECT_EQ(sample.groups.size(), 600);
  EXPECT_GE(splitter.ListTrainingRows(sample.groups).size(), 1390);
}

TEST(QuerySplitTest, EveryPartOfTheSampleHasAFrequentQueryByItsRequests) {
  WeightedRows log = MakeLog(9000, 1, 0);
  log.weights[0] = 1000;
  ASSERT_OK_AND_ASSIGN(const CalibrationSample sample,
                       QuerySplitter(kL2, log, {}).DrawCalibrationSample(900));
  const std::vector<uint32_t> rows = sample.ListRows();
  for (size_t first = 0; first + 200 <= rows.size(); first += 100) {
    EXPECT_NEAR(std::ranges::count(std::span(rows).subspan(first, 200), 0), 20, 4);
  }
  EXPECT_LT(std::ranges::max(sample.weights), 1.2);
}

}  // namespace
}  // namespace flashvec
