#include "serve/coordinator/query_refusals.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(CostCauseTest, BlamesTheFilterOnlyIfFewIdsAreRemoved) {
  v1::SearchRequest request;
  request.set_k(1000);
  request.mutable_filter()->add_conditions();
  EXPECT_THAT(FindCostCause(request, /*removed_count=*/10).remedies, HasSubstr("widen the filter"));
  const CostCause cause = FindCostCause(request, /*removed_count=*/5000);
  EXPECT_THAT(cause.subject, HasSubstr("5000 denied or excluded ids"));
  EXPECT_THAT(cause.remedies, Not(HasSubstr("filter")));
}

}  // namespace
}  // namespace flashvec
