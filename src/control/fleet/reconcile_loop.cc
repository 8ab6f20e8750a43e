#include "control/fleet/reconcile_loop.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "catalog/denylist_record.h"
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

bool HasOnlyRecentDenials(const Catalog& earlier, const Catalog& later) {
  const auto get_record = [](const auto& node) { return node.second.record.get(); };
  return std::ranges::equal(earlier.nodes, later.nodes, {}, get_record, get_record) &&
         earlier.leased_nodes == later.leased_nodes && earlier.silent_nodes == later.silent_nodes &&
         ListRecentDenials(earlier, later).has_value();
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
    return copy.revision != reconciled_catalog_.revision;
  };
  editor_.WaitUntil(has_changed, next_sample_time_, stop_token).IgnoreError();
  ASSIGN_OR_RETURN(const Catalog catalog, editor_.WaitUntil([](const Catalog&) { return true; },
                                                            TimePoint::max(), stop_token));
  const Catalog previous = std::exchange(reconciled_catalog_, catalog);

  const TimePoint now = Clock::now();
  if (is_pass_complete_ && now < next_sample_time_ && HasOnlyRecentDenials(previous, catalog)) {
    return absl::OkStatus();
  }
  is_pass_complete_ = false;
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
  for (const pb::IndexRecord& index : indexes) {
    const CatalogEntry<pb::IndexRecord>& entry = catalog.indexes.at(index.name());
    const auto written = WriteIndex(entry, index);
    // The watcher will deliver the conflicting change. The remaining records may count on space
    // that this write would have freed.
    if (absl::IsAborted(written.status())) return absl::OkStatus();
    RETURN_IF_ERROR(written.status());
    LogChanges(*entry, **written);
  }
  is_pass_complete_ = true;
  return absl::OkStatus();
}

// A pass can take longer than the time between two denials, which must not starve a publication.
absl::StatusOr<IndexEntry> ReconcileLoop::WriteIndex(const IndexEntry& entry,
                                                     const pb::IndexRecord& index) {
  absl::StatusOr<IndexEntry> written = editor_.WriteIndex(entry, index);
  if (!absl::IsAborted(written.status())) return written;
  const auto add_denials = [&](pb::IndexRecord& record) {
    if (!DiffersOnlyInRecentDenials(*entry, record)) return written.status();
    const pb::IndexRecord latest = std::exchange(record, index);
    CopyRecentDenials(*entry, latest, record);
    return absl::OkStatus();
  };
  return editor_.EditIndex(index.name(), add_denials, /*may_create=*/true);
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
