#include "control/drift/drift_monitor.h"

#include <algorithm>
#include <set>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/version_lineage.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(2);

}  // namespace

DriftMonitor::DriftMonitor(const DriftOptions& options, BuildManager& builds, LiveTraffic& traffic)
    : options_(options),
      builds_(builds),
      traffic_(traffic),
      thread_([this](const std::stop_token& stop_token) { MonitorUntilStopped(stop_token); }) {}

void DriftMonitor::MonitorUntilStopped(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(std::min(kPollInterval, options_.min_audit_interval), stop_token)) {
    const absl::Status status = CheckServedVersions(stop_token);
    if (!status.ok()) spdlog::warn("cannot check for drift: {}", status.ToString());
  }
}

absl::Status DriftMonitor::CheckServedVersions(const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, builds_.context().fleet.GetClusterStatus());
  absl::Status status = UpdateStreams(cluster);

  pb::ReportAuditsRequest request;
  std::vector<std::string> warnings;
  for (const auto& [key, state] : states_) {
    const v1::RecallAudit& report = state.auditor->report();
    if (report.query_count() > 0 || !report.error().empty()) *request.add_audits() = report;
    if (const std::optional<RecallViolation>& violation = state.auditor->violation()) {
      warnings.push_back(absl::StrFormat("version %d of index %s misses its recall target: %s",
                                         report.version(), report.index(), violation->description));
    }
  }
  builds_.context().fleet.ReportRecallWarnings(std::move(warnings));
  const std::set<StreamKey> pending_streams = traffic_.ReportAudits(cluster, request);
  // An audit of a large index takes minutes.
  TimePoint next_poll_time = Clock::now() + kPollInterval;
  const auto poll_corrections = [&] {
    if (Clock::now() < next_poll_time) return;
    status.Update(AdvanceCorrections());
    next_poll_time = Clock::now() + kPollInterval;
  };
  for (const auto& [key, state] : states_) {
    if (stop_token.stop_requested()) break;
    if (pending_streams.contains(key) && state.auditor->IsAuditDue()) {
      state.auditor->RunAudit(stop_token, poll_corrections);
    }
  }
  return status;
}

absl::Status DriftMonitor::AdvanceCorrections() {
  ASSIGN_OR_RETURN(const v1::ClusterStatus cluster, builds_.context().fleet.GetClusterStatus());
  absl::Status status;
  for (const v1::IndexInfo& index : cluster.indexes()) {
    for (const v1::VersionInfo& version : index.versions()) {
      const auto entry = states_.find({index.name(), version.summary().model_tag()});
      if (entry == states_.end() || version.state() != v1::VERSION_STATE_SERVING) continue;
      if (entry->second.original_version != GetOriginalVersion(version)) continue;
      status.Update(entry->second.AdvanceCorrection(version));
    }
  }
  return status;
}

absl::Status DriftMonitor::UpdateStreams(const v1::ClusterStatus& cluster) {
  auto previous_states = std::exchange(states_, {});
  absl::Status status;
  for (const v1::IndexInfo& index : cluster.indexes()) {
    for (const v1::VersionInfo& version : index.versions()) {
      if (version.state() != v1::VERSION_STATE_SERVING) continue;
      const StreamKey key(index.name(), version.summary().model_tag());
      if (!states_.insert(previous_states.extract(key)).inserted) {
        states_.emplace(key, StreamState{{options_, builds_, traffic_, key.first, key.second}});
      }
      status.Update(UpdateStream(index, version, states_.at(key)));
    }
  }
  return status;
}

absl::Status DriftMonitor::UpdateStream(const v1::IndexInfo& index, const v1::VersionInfo& version,
                                        StreamState& state) {
  const uint64_t original_version = GetOriginalVersion(version);
  if (std::exchange(state.original_version, original_version) != original_version) {
    state.auditor =
        std::make_unique<VersionAuditor>(options_, builds_.context(), traffic_, index, version);
  }
  state.auditor->FollowCompaction(version);
  state.auditor->TrackDenylistSize(index.denied_id_count());
  return state.AdvanceCorrection(version);
}

absl::Status DriftMonitor::StreamState::AdvanceCorrection(const v1::VersionInfo& version) {
  return corrector.AdvanceCorrection(version, auditor->violation());
}

}  // namespace flashvec
