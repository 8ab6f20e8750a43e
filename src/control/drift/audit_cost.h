#pragma once

#include <algorithm>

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

}  // namespace flashvec
