#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include <gmock/gmock.h>

#include "index/metric.h"
#include "util/sample_statistics.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kQueryCount = 1000;
constexpr int kDrawCount = 100'000;

Matrix MakeQueries() {
  Matrix queries(kQueryCount, 64);
  std::fill_n(queries.data(), kQueryCount * 64, 1.0F);
  return queries;
}

// The share of the requests at `offset` that each query receives, counting only those of one kind.
std::map<uint32_t, double> MeasureShares(const Workload& workload, Duration offset, bool is_hot) {
  Random random(7);
  std::map<uint32_t, double> shares;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const BenchRequest request = workload.DrawRequest(offset, random);
    if ((request.perturbation_seed != 0) == is_hot) shares[request.query_index] += 1.0 / kDrawCount;
  }
  return shares;
}

std::pair<uint32_t, double> FindMostPopular(const std::map<uint32_t, double>& shares) {
  return *std::ranges::max_element(shares, {}, [](const auto& entry) { return entry.second; });
}

TEST(WorkloadTest, ArrivalsArePoissonAndKIsUniform) {
  const Matrix queries = MakeQueries();
  const Workload workload(queries, {.min_k = 10, .max_k = 12});
  ASSERT_OK_AND_ASSIGN(const auto schedule, workload.DrawSchedule(1000, seconds(100)));
  SampleMoments gaps_ms;
  std::map<uint32_t, int> counts_by_k;
  for (size_t index = 1; index < schedule.size(); ++index) {
    gaps_ms.AddValue(ToMilliseconds(schedule[index].offset - schedule[index - 1].offset));
    ++counts_by_k[schedule[index].k];
  }
  EXPECT_NEAR(gaps_ms.GetMean(), 1, 0.02);
  EXPECT_NEAR(gaps_ms.GetVariance(), 1, 0.05);
  ASSERT_EQ(counts_by_k.size(), 3);
  for (const uint32_t k : {10, 11, 12}) EXPECT_NEAR(counts_by_k[k], schedule.size() / 3.0, 700);
}

TEST(WorkloadTest, PopularityIsZipfAndChangesEverySecond) {
  const Matrix queries = MakeQueries();
  const Workload workload(queries, {});
  double total_weight = 0;
  for (size_t rank = 1; rank <= kQueryCount; ++rank) total_weight += std::pow(rank, -0.9);

  std::set<uint32_t> most_popular_queries;
  for (int second = 0; second < 5; ++second) {
    const auto shares = MeasureShares(workload, seconds(second), false);
    EXPECT_EQ(shares.size(), kQueryCount);
    EXPECT_NEAR(FindMostPopular(shares).second, 1 / total_weight, 0.005);
    EXPECT_EQ(shares, MeasureShares(workload, seconds(second) + milliseconds(999), false));
    most_popular_queries.insert(FindMostPopular(shares).first);
  }
  EXPECT_EQ(most_popular_queries.size(), 5);
}

TEST(WorkloadTest, HotSpotRampsUpAndMoves) {
  const Matrix queries = MakeQueries();
  const Workload workload(queries, {.hot_spot = {.item_count = 1}});
  EXPECT_TRUE(MeasureShares(workload, milliseconds(1999), true).empty());
  const auto [first_item, ramp_share] =
      FindMostPopular(MeasureShares(workload, milliseconds(2250), true));
  EXPECT_NEAR(ramp_share, 0.2, 0.01);
  EXPECT_NEAR(MeasureShares(workload, seconds(4), true)[first_item], 0.8, 0.01);

  auto moving_shares = MeasureShares(workload, milliseconds(7500), true);
  EXPECT_EQ(moving_shares.size(), 2);
  EXPECT_NEAR(moving_shares[first_item], 0.4, 0.01);
  EXPECT_FALSE(MeasureShares(workload, seconds(9), true).contains(first_item));
}

TEST(WorkloadTest, HotSpotJumpsToDistinctVectorsNearItsItems) {
  const Matrix queries = MakeQueries();
  const Workload workload(queries, {.hot_spot = {.item_count = 5, .ramp = seconds(0)}});
  const auto shares = MeasureShares(workload, seconds(2), true);
  EXPECT_EQ(shares.size(), 5);
  EXPECT_NEAR(FindMostPopular(shares).second, 0.16, 0.01);

  std::vector<float> first;
  std::vector<float> second;
  workload.GetVector({.perturbation_seed = 1}, first);
  workload.GetVector({.perturbation_seed = 2}, second);
  EXPECT_NE(first, second);
  EXPECT_NEAR(std::sqrt(ComputeDistance(kL2, first, queries.row(0))), 0.1 * 8, 0.25);
}

TEST(WorkloadTest, RefusesAScheduleBeyondTheLimit) {
  const Matrix queries = MakeQueries();
  EXPECT_THAT(Workload(queries, {}).DrawSchedule(1e8, seconds(60)),
              IsError(absl::StatusCode::kInvalidArgument, "limit"));
}

}  // namespace
}  // namespace flashvec
