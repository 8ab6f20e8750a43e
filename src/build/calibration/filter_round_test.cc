#include "build/calibration/filter_round.h"

#include <vector>

#include "build/calibration/calibration.h"
#include "util/status_macros.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// Fits the knot of k = 100 to 200 curves, of which every fourth ends at `low_recall`.
absl::StatusOr<pb::FilterKnot> FitKnot(float low_recall, bool has_raw_encoding) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_min_k(100);
  promise.set_max_k(100);
  pb::CalibrationState state = StartCalibration(promise, kL2, pb::QUERY_SOURCE_FILE, 600, 10'000);
  std::vector<pb::QuerySample> samples(200);
  std::vector<const pb::QuerySample*> pointers;
  for (pb::QuerySample& sample : samples) {
    sample.set_has_raw_encoding(has_raw_encoding);
    pb::FilterCurve& filter = *sample.add_filter_curves();
    filter.set_k(100);
    pb::RecallCurve& curve = *filter.mutable_curve();
    curve.mutable_features()->Resize(kFilterFeatureCount, 0);
    const float max_recall = pointers.size() % 4 == 0 ? low_recall : 1;
    for (const uint32_t factor : {1, 2}) {
      curve.add_list_counts(factor * kUnitFilterBudget);
      curve.add_recalls(max_recall * static_cast<float>(factor) / 2);
    }
    pointers.push_back(&sample);
  }
  RETURN_IF_ERROR(FitFilterKnots(pointers, state));
  return state.model().filter_knots(0);
}

TEST(FilterRoundTest, QueriesThatTheMeanHidesMarkTheCodesAsCoarse) {
  EXPECT_FALSE(FitKnot(0.95F, /*has_raw_encoding=*/false).value().has_coarse_codes());
  EXPECT_TRUE(FitKnot(0.85F, /*has_raw_encoding=*/false).value().has_coarse_codes());
}

TEST(FilterRoundTest, RawListsThatNoBudgetFitsCheckThemselves) {
  EXPECT_THAT(FitKnot(0.3F, /*has_raw_encoding=*/false),
              IsError(absl::StatusCode::kOutOfRange, "no list count"));
  EXPECT_TRUE(FitKnot(0.3F, /*has_raw_encoding=*/true).value().has_coarse_codes());
}

}  // namespace
}  // namespace flashvec
