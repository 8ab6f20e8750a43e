#pragma once

#include <algorithm>

#include "control/drift/drift_options.h"
#include "util/clock.h"

namespace flashvec {

// The worker time that an audit is charged. An outage of the store is no cost of the audit, and
// charging it would suspend audits for many times its length. The time per CPU second may therefore
// at most double from one successful audit to the next.
class AuditCostEstimator {
 public:
  // The first two arguments are sums over the attempts of one audit.
  double ChargeAudit(double attempt_seconds, double cpu_seconds, bool has_succeeded) {
    const double charged_seconds = std::min(attempt_seconds, max_time_ratio_ * cpu_seconds);
    if (has_succeeded && cpu_seconds > 0) {
      max_time_ratio_ = std::max(kMinTimeRatioLimit, 2 * charged_seconds / cpu_seconds);
    }
    return charged_seconds;
  }

 private:
  // Waits for a healthy store and for spare CPUs rarely exceed this.
  static constexpr double kMinTimeRatioLimit = 8;

  double max_time_ratio_ = kMinTimeRatioLimit;
};

struct AuditCost {
  double worker_seconds = 0;
  double read_bytes = 0;
};

// The time from the start of an audit to that of the next, with `thread_count` worker threads.
inline Duration ComputeAuditInterval(const DriftOptions& options, const AuditCost& cost,
                                     double thread_count) {
  return std::max({options.min_audit_interval,
                   FromSeconds(cost.worker_seconds / (options.audit_worker_share * thread_count)),
                   FromSeconds(cost.read_bytes / (1e6 * options.audit_read_mb_per_s))});
}

}  // namespace flashvec
