#include "control/compaction/write_progress.h"

#include <algorithm>
#include <set>

#include "catalog/records.h"

namespace flashvec {

IndexWriteReport WriteProgress::AddSample(const pb::IndexRecord& index, uint64_t head_revision,
                                          std::span<const v1::NodeStats> nodes, TimePoint now) {
  // Limits the reported lag to this many polls.
  constexpr size_t kMaxHeadCount = 1200;
  head_times_.try_emplace(head_revision, now);
  if (head_times_.size() > kMaxHeadCount) head_times_.erase(head_times_.begin());

  IndexWriteReport report = {.head_revision = head_times_.rbegin()->first};
  for (const uint64_t version : ListLoadedVersions(index)) {
    report.versions[version].set_applied_revision(report.head_revision);
  }
  std::set<uint64_t> reported_versions;
  for (const v1::NodeStats& node : nodes) {
    for (const v1::VersionWriteStats& stats : node.version_writes()) {
      if (stats.index() != index.name() || !report.versions.contains(stats.version())) continue;
      reported_versions.insert(stats.version());
      v1::VersionWriteInfo& info = report.versions.at(stats.version());
      info.set_applied_revision(std::min(info.applied_revision(), stats.applied_revision()));
      info.set_memory_bytes(std::max(info.memory_bytes(), stats.memory_bytes()));
      info.set_changed_row_count(std::max(info.changed_row_count(), stats.changed_row_count()));
    }
  }
  for (auto& [version, info] : report.versions) {
    // Without a report, only the writes in the version's lists are known to be applied.
    const auto record = index.versions().find(version);
    const uint64_t base_revision =
        record != index.versions().end() ? record->second.summary().base_revision() : 0;
    info.set_applied_revision(
        std::max(reported_versions.contains(version) ? info.applied_revision() : 0,
                 std::min(base_revision, report.head_revision)));
    const auto missing_head = head_times_.upper_bound(info.applied_revision());
    if (missing_head != head_times_.end()) {
      info.set_lag_seconds(ToSeconds(now - missing_head->second));
    }
  }
  return report;
}

}  // namespace flashvec
