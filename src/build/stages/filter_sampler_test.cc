#include "build/stages/filter_sampler.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(FilterShareTest, ReachesOneRowInAThousandAtEveryK) {
  for (const uint32_t min_k : {1, 1000, 100'000}) {
    double min_share = 1;
    for (uint32_t index = 0; index < 100; ++index) {
      min_share = std::min(min_share, ChooseFilterShare(min_k, 1'000'000'000, index));
    }
    EXPECT_NEAR(min_share, 0.001, 0.0001) << min_k;
  }
}

}  // namespace
}  // namespace flashvec
