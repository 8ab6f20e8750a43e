#include "control/drift/audit_cost.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(AuditCostEstimatorTest, ChargesLittleOfAnOutage) {
  AuditCostEstimator estimator;
  EXPECT_EQ(estimator.ChargeAudit(3, 1, /*has_succeeded=*/true), 3);
  for (const bool has_succeeded : {false, false, false, true}) {
    EXPECT_LE(estimator.ChargeAudit(3600, 1, has_succeeded), 8);
  }
}

TEST(AuditCostEstimatorTest, ChargesAllOfAStoreThatStaysSlow) {
  AuditCostEstimator estimator;
  for (const double expected : {8, 16, 30, 30}) {
    EXPECT_EQ(estimator.ChargeAudit(30, 1, /*has_succeeded=*/true), expected);
  }
}

}  // namespace
}  // namespace flashvec
