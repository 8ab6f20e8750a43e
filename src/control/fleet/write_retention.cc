#include "control/fleet/write_retention.h"

#include <algorithm>
#include <vector>

#include <absl/strings/str_format.h>

#include "catalog/records.h"

namespace flashvec {
namespace {

// A write expires up to this fraction of the retention period late.
constexpr int kSamplesPerRetentionPeriod = 16;

// A time that a wrong clock left in the future would never expire.
void LowerFutureTimes(int64_t unix_seconds, pb::IndexRecord& index) {
  for (pb::RevisionTime& sample : *index.mutable_revision_times()) {
    sample.set_unix_seconds(std::min(sample.unix_seconds(), unix_seconds));
  }
  for (auto& [version, record] : *index.mutable_versions()) {
    if (record.unload_unix_seconds() > unix_seconds) record.set_unload_unix_seconds(unix_seconds);
  }
}

void AdvanceExpiredRevision(Duration retention, const LogUsage& usage, pb::IndexRecord& index) {
  auto& samples = *index.mutable_revision_times();
  const auto get_age = [&](const pb::RevisionTime& sample) {
    return std::chrono::seconds(usage.unix_seconds - sample.unix_seconds());
  };
  while (!samples.empty() && get_age(samples[0]) > retention) {
    index.set_expired_revision(samples[0].revision());
    samples.erase(samples.begin());
  }
  const bool needs_sample =
      samples.empty() ? usage.head_revision > index.expired_revision()
                      : usage.head_revision > samples.rbegin()->revision() &&
                            get_age(*samples.rbegin()) > retention / kSamplesPerRetentionPeriod;
  if (!needs_sample) return;
  pb::RevisionTime& sample = *samples.Add();
  sample.set_revision(usage.head_revision);
  sample.set_unix_seconds(usage.unix_seconds);
}

void RecordUnloadTimes(int64_t unix_seconds, pb::IndexRecord& index) {
  std::vector<uint64_t> loaded_versions = ListLoadedVersions(index);
  for (const auto& [name, tag] : index.tags()) {
    loaded_versions.push_back(tag.displaced_canary_version());
  }
  for (auto& [version, record] : *index.mutable_versions()) {
    if (std::ranges::count(loaded_versions, version) != 0) {
      record.clear_unload_unix_seconds();
    } else if (!record.has_unload_unix_seconds()) {
      record.set_unload_unix_seconds(unix_seconds);
    }
  }
}

}  // namespace

absl::Status CheckWritesAreRetained(const pb::IndexRecord& index, uint64_t version,
                                    uint64_t base_revision) {
  if (base_revision >= index.trimmed_revision()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "version %d of index \"%s\" has the writes up to revision %d, but the log has only those "
      "after "
      "revision %d, so it would lose writes; use a later version, or build a new export",
      version, index.name(), base_revision, index.trimmed_revision()));
}

void AdvanceTrimmedRevision(const FleetOptions& options, const LogUsage& usage,
                            pb::IndexRecord& index) {
  // After a recent step, the clock may be wrong instead of the recorded times.
  if (usage.wall_clock_age > options.write_retention / kSamplesPerRetentionPeriod) {
    LowerFutureTimes(usage.unix_seconds, index);
  }
  AdvanceExpiredRevision(options.write_retention, usage, index);
  RecordUnloadTimes(usage.unix_seconds, index);
  uint64_t revision = std::min(index.expired_revision(), usage.min_build_revision);
  for (const auto& [version, record] : index.versions()) {
    const std::chrono::seconds unloaded_time(usage.unix_seconds - record.unload_unix_seconds());
    const bool needs_writes =
        !record.has_unload_unix_seconds() ||
        (!record.was_compacted() && unloaded_time <= options.stored_version_write_retention);
    if (needs_writes) revision = std::min(revision, record.summary().base_revision());
  }
  // The log of an index that was created again starts above 0, and has lost no write by that.
  if (index.trimmed_revision() == 0 && revision <= usage.start_revision) return;
  index.set_trimmed_revision(std::max(index.trimmed_revision(), revision));
}

}  // namespace flashvec
