#include "control/fleet/retention.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/records.h"

namespace flashvec {
namespace {

// The record of a deleted tag only stops unfinished builds, which end long before this many later
// builds have started.
constexpr uint64_t kDeletedTagRetentionBuildCount = 1000;

std::set<uint64_t> ListProtectedVersions(const pb::IndexRecord& index) {
  std::set<uint64_t> versions = {index.last_default_version()};
  for (const uint64_t version : ListLoadedVersions(index)) versions.insert(version);
  for (const auto& [name, tag] : index.tags()) versions.insert(tag.displaced_canary_version());
  for (const auto& [name, tag] : index.unpublished_tags()) {
    versions.insert(tag.last_served_version());
  }
  return versions;
}

// True between the registration of a recalibration or rebuild and the start of its publication.
bool IsNewCorrection(const pb::VersionRecord& record) {
  return (record.recalibrated_version() != 0 || record.rebuilt_version() != 0) &&
         !record.was_publication_requested();
}

void ExpireDeletedTags(pb::IndexRecord& index) {
  auto& tags = *index.mutable_unpublished_tags();
  for (auto entry = tags.begin(); entry != tags.end();) {
    const pb::UnpublishedTag& tag = entry->second;
    const bool has_expired = tag.last_served_version() == 0 &&
                             index.last_reserved_version() >
                                 tag.last_reserved_version() + kDeletedTagRetentionBuildCount;
    entry = has_expired ? tags.erase(entry) : std::next(entry);
  }
}

}  // namespace

void ExpireVersions(pb::IndexRecord& index, uint32_t stored_version_count) {
  ExpireDeletedTags(index);
  const std::set<uint64_t> protected_versions = ListProtectedVersions(index);
  // A registration_change_count identifies an input.
  std::set<uint64_t> retained_inputs;
  // By model tag and IsNewCorrection. A new correction must neither expire nor displace a build.
  std::map<std::pair<std::string, bool>, std::vector<uint64_t>> version_groups;
  for (const auto& [version, record] : index.versions()) {
    if (protected_versions.contains(version)) {
      retained_inputs.insert(record.registration_change_count());
    } else {
      version_groups[{record.summary().model_tag(), IsNewCorrection(record)}].push_back(version);
    }
  }
  // A version is unloaded between its registration and its publication.
  const size_t kept_count = std::max(stored_version_count, 1U);
  for (auto& [group, versions] : version_groups) {
    std::ranges::sort(versions, std::greater<>(), [&](uint64_t version) {
      const pb::VersionRecord& record = index.versions().at(version);
      return std::tuple(record.registration_change_count(), !record.has_refusal(), version);
    });
    std::set<uint64_t> superseded_versions;
    for (const uint64_t version : versions) {
      const uint64_t input = index.versions().at(version).registration_change_count();
      if (!retained_inputs.insert(input).second) superseded_versions.insert(version);
    }
    std::ranges::stable_partition(
        versions, [&](uint64_t version) { return !superseded_versions.contains(version); });
    for (const uint64_t version : versions | std::views::drop(kept_count)) {
      index.mutable_versions()->erase(version);
    }
  }
}

}  // namespace flashvec
