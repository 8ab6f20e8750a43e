#include "index/query/answer_comparison.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(AnswerComparisonTest, BelowTheRangeOfKAResultWithinTheErrorOfTheCodesIsAHit) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_min_k(10);
  const MergedResult reference{.ids = {1}, .distances = {10}, .errors = {1}};
  EXPECT_TRUE(ReachesTarget(promise, {.ids = {2}, .distances = {11}}, reference));
  EXPECT_FALSE(ReachesTarget(promise, {.ids = {2}, .distances = {20}}, reference));
  promise.set_min_k(1);
  EXPECT_FALSE(ReachesTarget(promise, {.ids = {2}, .distances = {11}}, reference));
}

}  // namespace
}  // namespace flashvec
