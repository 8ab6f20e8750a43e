#include "control/drift/audit_verdict.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using Kind = AuditVerdict::Kind;

v1::RecallAudit MakeAudit(uint32_t query_count, double recall_mean, uint64_t version = 1,
                          const char* index = "items") {
  v1::RecallAudit audit;
  audit.set_index(index);
  audit.set_version(version);
  audit.set_query_count(query_count);
  audit.set_recall_mean(recall_mean);
  audit.set_recall_variance(0.05 * 0.05);
  return audit;
}

Kind EvaluateVersionOne(const std::vector<v1::RecallAudit>& audits) {
  v1::VersionInfo version;
  version.set_version(1);
  version.mutable_summary()->mutable_recall()->set_target(0.9);
  version.mutable_summary()->mutable_recall()->set_query_count(1000);
  return EvaluateAudits(audits, "items", version).kind;
}

TEST(AuditVerdictTest, RequiresAShortfallBeyondNoise) {
  EXPECT_EQ(EvaluateVersionOne({}), Kind::kUndecided);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(29, 0.5)}), Kind::kUndecided);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(100, 0.89)}), Kind::kUndecided);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(100, 0.88)}), Kind::kBelowTarget);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(1'000'000, 0.899)}), Kind::kUndecided);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(100, 0.9)}), Kind::kOnTarget);
}

TEST(AuditVerdictTest, PoolsTheNodesAuditsOfOneVersion) {
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(200, 0.89), MakeAudit(200, 0.89)}), Kind::kBelowTarget);
  EXPECT_EQ(EvaluateVersionOne({MakeAudit(10, 0.8), MakeAudit(200, 0.91), MakeAudit(200, 0.1, 2),
                                MakeAudit(200, 0.1, 1, "ads")}),
            Kind::kOnTarget);
}

}  // namespace
}  // namespace flashvec
