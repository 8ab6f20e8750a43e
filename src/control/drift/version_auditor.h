// Audits the answers of one served version and its compactions, a batch at a time and within a
// share of the workers' time; see docs/internals/calibration.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "build/planning/stage_plan.h"
#include "control/builds/build_context.h"
#include "control/builds/live_traffic.h"
#include "control/drift/audit_cost.h"
#include "control/drift/audit_verdict.h"
#include "control/drift/drift_options.h"
#include "util/clock.h"

namespace flashvec {

// Owns the objects under "audits/", so only one auditor may run at a time. Not thread-safe.
class VersionAuditor {
 public:
  // The first three arguments must outlive the auditor.
  VersionAuditor(const DriftOptions& options, const BuildContext& context, LiveTraffic& traffic,
                 const v1::IndexInfo& index, const v1::VersionInfo& version);

  // Continues with `version`, which must be the audited version or one of its compactions.
  void FollowCompaction(const v1::VersionInfo& version);

  // If the denylist has grown or shrunk much, the next audit may start early, and the answers from
  // then on are also judged without the earlier ones.
  void TrackDenylistSize(uint64_t denied_id_count);

  bool IsAuditDue() const;

  // Takes the nodes' sampled answers and blocks until the workers have scored them. A failure
  // appears in `report()`. Meanwhile it calls `on_progress` about 10 times a second.
  void RunAudit(const std::stop_token& stop_token, absl::FunctionRef<void()> on_progress);

  const v1::RecallAudit& report() const { return report_; }
  // As of the last successful audit.
  const std::optional<RecallViolation>& violation() const { return violation_; }

 private:
  absl::StatusOr<std::vector<AuditedAnswer>> ScoreBatch(const std::stop_token& stop_token,
                                                        absl::FunctionRef<void()> on_progress);
  absl::StatusOr<StageResults> RunStage(StagePlan plan, const std::string& object_prefix,
                                        const std::stop_token& stop_token,
                                        absl::FunctionRef<void()> on_progress);
  void EvaluateBatch(std::vector<AuditedAnswer> batch);

  const DriftOptions& options_;
  const BuildContext& context_;
  LiveTraffic& traffic_;
  v1::VersionSummary summary_;

  // The latest audited answers, oldest batch first.
  std::vector<AuditedAnswer> window_;
  // The recalls that clients got, for the report. An answer with several vectors or a cap has its
  // own here, and that of one vector in `window_` if that was searched completely, since a
  // correction changes the lists of single vectors.
  std::deque<double> client_recalls_;
  uint64_t window_denied_id_count_;
  // The number of answers that were audited since the last large change of the denylist.
  size_t answer_count_since_change_ = 0;
  v1::RecallAudit report_;
  std::optional<RecallViolation> violation_;

  // The time that worker threads have spent on the running or the last audit.
  double attempt_seconds_ = 0;
  double cpu_seconds_ = 0;
  AuditCostEstimator cost_estimator_;
  // When the budget will have paid for all audits so far, and for all but the last.
  TimePoint due_time_;
  TimePoint early_due_time_;
  bool may_start_early_ = false;
};

}  // namespace flashvec
