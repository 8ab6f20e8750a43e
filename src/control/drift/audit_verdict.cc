#include "control/drift/audit_verdict.h"

#include <algorithm>
#include <cmath>

namespace flashvec {
namespace {

constexpr uint64_t kMinQueryCount = 30;
constexpr double kStandardErrorCount = 3;

// Every estimate is anchored to the gate's results, so their error does not average out. It is that
// of a paired difference, assumed to have this share of the variance of an estimate.
constexpr double kGateVarianceShare = 0.25;

}  // namespace

AuditVerdict EvaluateAudits(std::span<const v1::RecallAudit> audits, std::string_view index,
                            const v1::VersionInfo& version) {
  AuditVerdict verdict;
  double sum = 0;
  double squared_sum = 0;
  for (const v1::RecallAudit& audit : audits) {
    if (audit.index() != index || audit.version() != version.version()) continue;
    const double count = audit.query_count();
    verdict.query_count += audit.query_count();
    sum += count * audit.recall_mean();
    squared_sum +=
        count * audit.recall_mean() * audit.recall_mean() + (count - 1) * audit.recall_variance();
  }
  if (verdict.query_count < kMinQueryCount) return verdict;

  const auto count = static_cast<double>(verdict.query_count);
  verdict.recall_mean = sum / count;
  const double variance = std::max(0.0, squared_sum - sum * verdict.recall_mean) / (count - 1);
  const v1::RecallSummary& gate = version.summary().recall();
  const double inverse_count = 1 / count + kGateVarianceShare / std::max(gate.query_count(), 1U);
  const double shortfall = gate.target() - verdict.recall_mean;
  if (shortfall <= 0) {
    verdict.kind = AuditVerdict::Kind::kOnTarget;
  } else if (shortfall > kStandardErrorCount * std::sqrt(variance * inverse_count)) {
    verdict.kind = AuditVerdict::Kind::kBelowTarget;
  }
  return verdict;
}

}  // namespace flashvec
