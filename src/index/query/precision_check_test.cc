#include "index/query/precision_check.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(PrecisionCheckTest, AFewDeniedResultsDisplaceASmallKUnlessManyRowsAreDenied) {
  pb::RecallPromise promise;
  promise.set_min_k(1000);
  promise.set_max_excluded_ids(10'000);
  const auto is_displaced = [&](size_t k, size_t denied_count, double denied_share) {
    const MergedResult answer{.ids = std::vector<uint64_t>(k), .excluded_count = denied_count};
    return IsDisplacedBeyondCalibration(promise, k, /*exclude_id_count=*/0, answer, answer,
                                        denied_share);
  };
  EXPECT_TRUE(is_displaced(1, 4, 0.001));
  EXPECT_FALSE(is_displaced(1, 1, 0.001));
  EXPECT_FALSE(is_displaced(1, 4, 0.5));
  EXPECT_FALSE(is_displaced(1000, 10'000, 0.001));
}

}  // namespace
}  // namespace flashvec
