#include "build/calibration/gate_round.h"

#include <vector>

#include "build/calibration/calibration.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

class GateRoundTest : public testing::Test {
 protected:
  GateRoundTest() {
    pb::RecallPromise promise;
    promise.set_target(0.9);
    promise.set_min_k(1000);
    promise.set_max_k(1000);
    state_ = StartCalibration(promise, kL2, pb::QUERY_SOURCE_FILE, 6000, 1'000'000);
    pb::ProbeKnot& knot = *state_.mutable_model()->mutable_knots(0);
    knot.set_max_list_count(64);
    knot.mutable_link()->add_log_counts(6);
  }

  // Of 1,000 queries, `low_count` have `low_recall` at k = 1,000 and the others `high_recall`.
  absl::StatusOr<bool> ApplyGateToRecalls(size_t low_count, float low_recall, float high_recall,
                                          int curve_index = 0) {
    constexpr int kMaxCurveCount = 16;
    std::vector<pb::QuerySample> samples(1000);
    std::vector<const pb::QuerySample*> pointers;
    for (pb::QuerySample& sample : samples) {
      sample.set_weight(1);
      sample.set_has_precise_lists(has_precise_lists_);
      sample.add_vector(static_cast<float>(std::max(pointers.size() + 1, repeat_count_)));
      while (sample.curves_size() < kMaxCurveCount) {
        pb::RecallCurve& curve = *sample.add_curves();
        curve.add_list_counts(64);
        curve.add_routing_bytes(0);
        curve.add_recalls(1);
      }
      sample.mutable_curves(curve_index)
          ->set_recalls(0, pointers.size() < low_count ? low_recall : high_recall);
      if (pointers.size() < denied_counts_.size()) {
        sample.mutable_curves(curve_index)->set_denied_count(denied_counts_[pointers.size()]);
      }
      if (pointers.size() < near_duplicate_count_) sample.add_nearest_ids(7);
      pointers.push_back(&sample);
    }
    return ApplyGate(pointers, attempt_, state_);
  }

  pb::CalibrationState state_;
  CalibrationAttempt attempt_;
  bool has_precise_lists_ = false;
  // The first this many queries have the same vector.
  size_t repeat_count_ = 0;
  // The first this many queries have the same nearest row.
  size_t near_duplicate_count_ = 0;
  // Of the first queries.
  std::vector<uint32_t> denied_counts_;
};

TEST_F(GateRoundTest, RaisesTheListCountsUntilTheMeasuredMeanReachesTheTarget) {
  EXPECT_FALSE(ApplyGateToRecalls(510, 0.85F, 0.95F).value());
  EXPECT_GT(state_.model().knots(0).link().log_counts(0), 6);
  ASSERT_TRUE(ApplyGateToRecalls(490, 0.85F, 0.95F).value());
  EXPECT_NEAR(state_.report().results(0).recall_mean(), 0.901, 1e-6);
}

TEST_F(GateRoundTest, FailsAfterBoundedRetriesIfTheTailStaysAboveOnePercent) {
  for (int retry = 0; retry < 6; ++retry) {
    const uint32_t previous_count = state_.model().knots(0).max_list_count();
    ASSERT_FALSE(ApplyGateToRecalls(11, 0.7F, 0.95F).value());
    EXPECT_GT(state_.model().knots(0).max_list_count(), previous_count);
  }
  EXPECT_THAT(ApplyGateToRecalls(11, 0.7F, 0.95F),
              IsError(absl::StatusCode::kOutOfRange, "below 0.8 for 1.10%"));
  EXPECT_TRUE(ApplyGateToRecalls(10, 0.7F, 0.95F).value());
}

TEST_F(GateRoundTest, RaisesTheProbeKUntilTheMeanWithExclusionsReachesTheTarget) {
  constexpr int kExclusionCurveIndex = 1;
  state_.mutable_model()->mutable_knots(0)->add_exclusions()->set_probe_k(4000);
  EXPECT_FALSE(ApplyGateToRecalls(510, 0.85F, 0.95F, kExclusionCurveIndex).value());
  EXPECT_GT(state_.model().knots(0).exclusions(0).probe_k(), 4000);
  EXPECT_EQ(state_.model().knots(0).max_list_count(), 64);
  EXPECT_TRUE(ApplyGateToRecalls(490, 0.85F, 0.95F, kExclusionCurveIndex).value());
}

TEST_F(GateRoundTest, RetriesIfOnlyAFrequentQueryIsFarBelowTheTarget) {
  EXPECT_THAT(ApplyGateToRecalls(400, 0.6F, 0.95F),
              IsError(absl::StatusCode::kFailedPrecondition, "fails the recall gate"));
  repeat_count_ = 400;
  EXPECT_FALSE(ApplyGateToRecalls(400, 0.6F, 0.95F).value());
  EXPECT_GT(state_.model().knots(0).max_list_count(), 64);
}

TEST_F(GateRoundTest, RetriesIfOnlyQueriesWithTheSameNeighborsAreFarBelowTheTarget) {
  near_duplicate_count_ = 400;
  EXPECT_THAT(ApplyGateToRecalls(800, 0.6F, 0.95F),
              IsError(absl::StatusCode::kFailedPrecondition, "fails the recall gate"));
  EXPECT_FALSE(ApplyGateToRecalls(400, 0.6F, 0.95F).value());
  EXPECT_GT(state_.model().knots(0).max_list_count(), 64);
}

TEST_F(GateRoundTest, QueriesWithFewDeniedResultsDoNotHideADeniedTopic) {
  denied_counts_.assign(5, 8000);
  denied_counts_.resize(200, 300);
  EXPECT_THAT(ApplyGateToRecalls(5, 0.81F, 0.95F),
              IsError(absl::StatusCode::kOutOfRange, "too coarse for the denylist"));
  EXPECT_TRUE(ApplyGateToRecalls(5, 0.89F, 0.95F).value());
}

TEST_F(GateRoundTest, AuditedRequestsBelowTheRangeGetMoreBits) {
  constexpr int kCurveIndexOfK10 = 4;
  const auto is_too_coarse = IsError(absl::StatusCode::kOutOfRange, "codes are too coarse");
  attempt_.missed_request.set_k(30);
  EXPECT_TRUE(ApplyGateToRecalls(510, 0.85F, 0.95F, kCurveIndexOfK10).value());
  state_.mutable_report()->clear_exclusion_limits();
  attempt_.missed_request.set_k(20);
  EXPECT_THAT(ApplyGateToRecalls(510, 0.85F, 0.95F, kCurveIndexOfK10), is_too_coarse);
  denied_counts_.assign(30, 50);
  EXPECT_THAT(ApplyGateToRecalls(30, 0.85F, 0.95F, kCurveIndexOfK10), is_too_coarse);
  attempt_.can_add_bits = false;
  EXPECT_TRUE(ApplyGateToRecalls(510, 0.85F, 0.95F, kCurveIndexOfK10).value());
}

TEST_F(GateRoundTest, UnprovenKAboveTheLimitMovesToThePreciseListsOnlyForAMeasuredShortfall) {
  constexpr int kCurveIndexOfK10 = 4;
  has_precise_lists_ = true;
  const pb::CalibrationState initial_state = state_;
  const auto find_max_unproven_k = [&](size_t low_count, uint32_t unproven_k_limit) {
    state_ = initial_state;
    attempt_.unproven_k_limit = unproven_k_limit;
    EXPECT_TRUE(ApplyGateToRecalls(low_count, 0.85F, 0.95F, kCurveIndexOfK10).value());
    return state_.model().max_unproven_k();
  };
  // The mean is 0.901 with 490 low recalls, and 0.899 with 510.
  EXPECT_EQ(find_max_unproven_k(490, /*unproven_k_limit=*/0), 0);
  EXPECT_EQ(find_max_unproven_k(490, /*unproven_k_limit=*/2), 2);
  EXPECT_GE(find_max_unproven_k(490, /*unproven_k_limit=*/UINT32_MAX), 10);
  EXPECT_GE(find_max_unproven_k(510, /*unproven_k_limit=*/0), 10);
}

}  // namespace
}  // namespace flashvec
