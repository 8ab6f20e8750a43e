#include "util/parallel.h"

#include <vector>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

TEST(RunInParallelTest, VisitsEveryIndexOnce) {
  std::vector<int> visit_counts(1000);
  RunInParallel(visit_counts.size(), 4, [&](size_t index) { ++visit_counts[index]; });
  EXPECT_THAT(visit_counts, testing::Each(1));
}

}  // namespace
}  // namespace flashvec
