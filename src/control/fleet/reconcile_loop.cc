#include "control/fleet/reconcile_loop.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kMaxInterval(1);
// Lets the reports of many nodes share one pass.
constexpr std::chrono::milliseconds kMinInterval(5);

void LogChanges(const pb::IndexRecord& old_index, const pb::IndexRecord& index) {
  for (const auto& [model_tag, old_tag] : old_index.tags()) {
    const uint64_t version = old_tag.pending_version();
    if (!index.versions().contains(version)) continue;
    const pb::VersionRecord& record = index.versions().at(version);
    if (record.has_load_refusal()) {
      spdlog::warn(
          "{}", (old_tag.is_pending_canary() ? record.load_refusal() : record.refusal()).message());
    } else if (index.tags().at(model_tag).current_version() == version) {
      spdlog::info("index {} serves version {} at epoch {}", index.name(), version, index.epoch());
    }
  }
}

}  // namespace

ReconcileLoop::ReconcileLoop(const FleetOptions& options, EtcdClient& etcd, CatalogLeader& leader)
    : etcd_(etcd),
      leader_(leader),
      reconciler_(options),
      thread_([this](const std::stop_token& stop_token) {
        while (SleepUnlessStopped(kMinInterval, stop_token)) {
          const absl::Status status = ReconcileNextChange(stop_token);
          if (!status.ok() && SleepUnlessStopped(kMaxInterval, stop_token)) {
            spdlog::warn("cannot update the placement: {}", status.message());
          }
        }
      }) {}

absl::Status ReconcileLoop::ReconcileNextChange(const std::stop_token& stop_token) {
  const auto has_changed = [&](const Catalog& copy) {
    return copy.revision != reconciled_revision_;
  };
  editor_.WaitUntil(has_changed, next_sample_time_, stop_token).IgnoreError();
  ASSIGN_OR_RETURN(const Catalog catalog, editor_.WaitUntil([](const Catalog&) { return true; },
                                                            TimePoint::max(), stop_token));
  reconciled_revision_ = catalog.revision;

  const TimePoint now = Clock::now();
  if (now >= next_sample_time_) RETURN_IF_ERROR(SampleLoad(now));
  return ReconcileCatalog(catalog, now);
}

absl::Status ReconcileLoop::ReconcileCatalog(Catalog catalog, TimePoint now) {
  std::vector<pb::IndexRecord> indexes = reconciler_.ReconcileIndexes(catalog, now);
  const auto is_switched = [&](const pb::IndexRecord& index) {
    return index.epoch() != catalog.FindIndex(index.name())->epoch();
  };
  // An etcd lease outlasts its node by seconds, so a switch is decided again after a probe.
  if (std::ranges::any_of(indexes, is_switched)) {
    const absl::StatusOr<Catalog> probed = leader_.ProbeMembers();
    if (!absl::IsFailedPrecondition(probed.status())) {
      ASSIGN_OR_RETURN(catalog, probed);
    }
    indexes = reconciler_.ReconcileIndexes(catalog, now, probed.status());
  }
  for (pb::IndexRecord& index : indexes) {
    const CatalogEntry<pb::IndexRecord>& entry = catalog.indexes.at(index.name());
    const auto written = editor_.WriteIndex(entry, std::move(index));
    // The watcher will deliver the conflicting change. The remaining records may count on space
    // that this write would have freed.
    if (absl::IsAborted(written.status())) break;
    RETURN_IF_ERROR(written.status());
    LogChanges(*entry, **written);
  }
  return absl::OkStatus();
}

absl::Status ReconcileLoop::SampleLoad(TimePoint now) {
  ASSIGN_OR_RETURN(const EtcdRange range, etcd_.GetPrefix(kLoadReportPrefix));
  std::vector<pb::LoadReport> reports;
  for (const EtcdEntry& entry : range.entries) {
    if (!reports.emplace_back().ParseFromString(entry.value)) reports.pop_back();
  }
  reconciler_.AddLoadSample(reports, now);
  next_sample_time_ = now + kMaxInterval;
  return absl::OkStatus();
}

}  // namespace flashvec
