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

TEST(AuditIntervalTest, KeepsEachBudget) {
  const DriftOptions options;
  EXPECT_EQ(ComputeAuditInterval(options, {.worker_seconds = 1, .read_bytes = 1e6}, 8),
            options.min_audit_interval);
  EXPECT_NEAR(
      ToSeconds(ComputeAuditInterval(options, {.worker_seconds = 80, .read_bytes = 1e9}, 8)), 100,
      1e-6);
  EXPECT_NEAR(
      ToSeconds(ComputeAuditInterval(options, {.worker_seconds = 4e5, .read_bytes = 2e14}, 8000)),
      2e5, 1e-3);
}

}  // namespace
}  // namespace flashvec
