#include "build/calibration/recall_gate.h"

#include <vector>

#include "util/random.h"
#include "util/sample_statistics.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

pb::RecallPromise MakePromise(double quantile = 0) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_quantile(quantile);
  return promise;
}

// 1,000 outcomes, of which `low_count` have `low_recall` and the others `high_recall`.
std::vector<SearchOutcome> MakeOutcomes(size_t low_count, float low_recall, float high_recall) {
  std::vector<SearchOutcome> outcomes(low_count, {200, low_recall});
  outcomes.resize(1000, {100, high_recall});
  return outcomes;
}

auto IsRefusal(const char* text) { return IsError(absl::StatusCode::kFailedPrecondition, text); }

TEST(RecallGateTest, ReportsRecallAndReadsWithIntervals) {
  ASSERT_OK_AND_ASSIGN(const pb::RecallAtK result,
                       CheckRecallAtK(MakePromise(), 10, MakeOutcomes(500, 0.9F, 1)));
  EXPECT_NEAR(result.recall_mean(), 0.95, 1e-6);
  EXPECT_NEAR(result.recall_mean_lower(), 0.9469, 1e-4);
  EXPECT_NEAR(result.recall_p01(), 0.9, 1e-6);
  EXPECT_EQ(result.on_target_share(), 1);
  EXPECT_EQ(result.reads_mean(), 150);
  EXPECT_NEAR(result.reads_mean_upper(), 153.1, 0.1);
  EXPECT_EQ(result.reads_max(), 200U);
}

TEST(RecallGateTest, RefusesEachKindOfShortfall) {
  EXPECT_THAT(CheckRecallAtK(MakePromise(), 10, MakeOutcomes(500, 0.85F, 0.93F)),
              IsRefusal("k=10: 1000 held-out queries have a mean recall of 0.8900"));
  const std::vector<SearchOutcome> heavy_tail = MakeOutcomes(40, 0.7F, 0.95F);
  EXPECT_OK(CheckRecallAtK(MakePromise(), 999, heavy_tail));
  EXPECT_THAT(CheckRecallAtK(MakePromise(), 1000, heavy_tail), IsRefusal("recall below 0.8"));
  EXPECT_THAT(CheckRecallAtK(MakePromise(0.9), 10, MakeOutcomes(200, 0.85F, 1)),
              IsRefusal("recall below 0.9"));
}

TEST(RecallGateTest, RefusesFewQueriesWithALowRecallNearDeniedIds) {
  for (const bool can_add_bits : {false, true}) {
    const auto check_recalls = [&](size_t count, float recall) {
      return CheckRecallNearDeniedIds(0.9, 10, std::vector(count, SearchOutcome{.recall = recall}),
                                      can_add_bits);
    };
    EXPECT_THAT(check_recalls(12, 0.4F), IsError(absl::StatusCode::kOutOfRange, "denylist"));
    EXPECT_OK(check_recalls(12, 0.85F));
    EXPECT_OK(check_recalls(1, 0));
  }
}

// A query whose nearest list is missed loses most of its results at once.
TEST(RecallGateTest, FewHealthyQueriesNearDeniedIdsDoNotFailABuild) {
  Random random(1);
  int failure_count = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<SearchOutcome> outcomes(3 + random.NextBelow(17));
    for (SearchOutcome& outcome : outcomes) {
      const uint64_t miss_percent = random.NextBelow(20) == 0 ? 50 : 6;
      for (int i = 0; i < 10; ++i) {
        outcome.recall += random.NextBelow(100) < miss_percent ? 0 : 0.1F;
      }
    }
    failure_count +=
        CheckRecallNearDeniedIds(0.9, 10, outcomes, /*can_add_bits=*/false).ok() ? 0 : 1;
  }
  EXPECT_LE(failure_count, 3);
}

TEST(RecallGateTest, OneQueryNearDeniedIdsDoesNotRaiseThePrecision) {
  const std::vector<SearchOutcome> outcomes = {{.recall = 0.2F}, {.recall = 0.95F}, {.recall = 1}};
  EXPECT_OK(CheckRecallNearDeniedIds(0.9, 100, outcomes, /*can_add_bits=*/true));
}

// The exact probability of a refusal if each query has `low_recall` with `low_probability`, and
// otherwise a recall of 1.
double GetRefusalProbability(const pb::RecallPromise& promise, uint32_t k, float low_recall,
                             double low_probability) {
  size_t low_count = 0;
  while (CheckRecallAtK(promise, k, MakeOutcomes(low_count, low_recall, 1)).ok()) ++low_count;
  return GetBinomialTailProbability(low_count, 1000, low_probability);
}

// The worst healthy version is exactly at the limit of all three rules.
TEST(RecallGateTest, RefusesAtMostOneHealthyVersionInAThousand) {
  constexpr int kMaxCheckedKCount = 29;
  const double probability = GetRefusalProbability(MakePromise(), 1, 0, 0.1) +
                             GetRefusalProbability(MakePromise(), 1000, 0.7F, 0.01) +
                             GetRefusalProbability(MakePromise(0.9), 10, 0.8F, 0.1);
  EXPECT_LE(kMaxCheckedKCount * probability, 0.001);
}

}  // namespace
}  // namespace flashvec
