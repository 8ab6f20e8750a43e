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
#include "catalog/version_lineage.h"
#include "control/fleet/build_log.h"

namespace flashvec {
namespace {

// The record of a deleted tag stops unfinished builds, which end long before this many later builds
// have started.
constexpr uint64_t kDeletedTagRetentionBuildCount = 1000;
// It also makes publications count the tag's upserts, so this many older records remain.
constexpr size_t kRetainedDeletedTagCount = 64;

// The last build from input files and the last correction of each model tag, and the last
// compaction of each loaded version; 0 for one whose runner has requested the publication. Until
// then, the runner may be compacting its version or waiting for another to load.
std::vector<uint64_t> ListVersionsBeforePublication(const pb::IndexRecord& index) {
  const std::vector<uint64_t> loaded_versions = ListLoadedVersions(index);
  std::map<std::tuple<std::string, bool, uint64_t>, uint64_t> last_versions;
  for (const pb::BuildLogEntry& build : index.build_log()) {
    const auto entry = index.versions().find(build.version());
    if (!build.should_publish() || entry == index.versions().end()) continue;
    const pb::VersionRecord& record = entry->second;
    const uint64_t base = record.compacted_version();
    if (base != 0 && std::ranges::count(loaded_versions, base) == 0) continue;
    last_versions[{record.summary().model_tag(), IsDerivedVersion(record), base}] =
        record.was_publication_requested() ? 0 : build.version();
  }
  const auto versions = std::views::values(last_versions);
  return {versions.begin(), versions.end()};
}

std::set<uint64_t> ListProtectedVersions(const pb::IndexRecord& index) {
  std::set<uint64_t> versions;
  for (const uint64_t version : ListLoadedVersions(index)) versions.insert(version);
  for (const auto& [name, tag] : index.tags()) {
    versions.insert(tag.displaced_canary_version());
    // Its runner may have to repeat the request.
    if (!tag.is_pending_compaction()) {
      versions.insert(GetOriginalVersion(index, tag.pending_version()));
    }
  }
  for (const auto& [name, tag] : index.unpublished_tags()) {
    versions.insert(tag.last_served_version());
  }
  for (const uint64_t version : ListVersionsBeforePublication(index)) {
    versions.insert({version, FollowCompactions(index, version)});
  }
  return versions;
}

// Whether `version` is a recalibration or rebuild whose publication is still to start or was
// refused.
bool IsUnservedCorrection(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  if (!IsDerivedVersion(record)) return false;
  const pb::BuildLogEntry* build = FindBuildLogEntry(index, version);
  if (build != nullptr) return build->state() != pb::BuildLogEntry::STATE_PUBLISHED;
  return !record.was_publication_requested() || record.has_refusal();
}

// Whether `version` is the last build of its tag's input that is to be published, and neither it
// nor a later build has been. Its runner needs the record to request the publication or read the
// refusal.
bool IsLatestUnpublishedBuild(const pb::IndexRecord& index, uint64_t version) {
  const std::string& model_tag = index.versions().at(version).summary().model_tag();
  const auto tag = index.tags().find(model_tag);
  if (tag != index.tags().end() && tag->second.newest_build_version() >= version) return false;
  for (const pb::BuildLogEntry& build : std::views::reverse(index.build_log())) {
    const auto entry = index.versions().find(build.version());
    if (!build.should_publish() || entry == index.versions().end()) continue;
    const pb::VersionRecord& record = entry->second;
    if (record.summary().model_tag() != model_tag || IsDerivedVersion(record)) continue;
    return build.version() == version && build.state() == pb::BuildLogEntry::STATE_REGISTERED;
  }
  return false;
}

// Orders the descending `versions` by input, newest first, and moves those to the end whose input
// is in `retained_inputs` or is that of a higher version. A registration_change_count identifies an
// input.
void SortByInput(const pb::IndexRecord& index, std::set<uint64_t> retained_inputs,
                 std::vector<uint64_t>& versions) {
  std::map<uint64_t, std::pair<bool, uint64_t>> ranks;
  for (const uint64_t version : versions) {
    const uint64_t input = index.versions().at(version).registration_change_count();
    ranks[version] = {retained_inputs.insert(input).second, input};
  }
  std::ranges::stable_sort(versions, std::greater<>(),
                           [&](uint64_t version) { return ranks.at(version); });
}

void ExpireDeletedTags(pb::IndexRecord& index) {
  std::vector<std::pair<uint64_t, std::string>> old_tags;
  for (const auto& [name, tag] : index.unpublished_tags()) {
    if (tag.last_served_version() == 0 &&
        index.last_reserved_version() >
            tag.last_reserved_version() + kDeletedTagRetentionBuildCount) {
      old_tags.emplace_back(tag.last_reserved_version(), name);
    }
  }
  std::ranges::sort(old_tags, std::greater<>());
  for (const auto& [version, name] : old_tags | std::views::drop(kRetainedDeletedTagCount)) {
    index.mutable_unpublished_tags()->erase(name);
  }
}

}  // namespace

void ExpireVersions(pb::IndexRecord& index, uint32_t stored_version_count) {
  ExpireDeletedTags(index);
  const std::set<uint64_t> protected_versions = ListProtectedVersions(index);
  std::set<uint64_t> retained_inputs;
  // By model tag and IsUnservedCorrection. Those must neither expire at once nor displace a build.
  std::map<std::pair<std::string, bool>, std::vector<uint64_t>> version_groups;
  for (const auto& [version, record] : index.versions()) {
    if (protected_versions.contains(version)) {
      retained_inputs.insert(record.registration_change_count());
    } else {
      version_groups[{record.summary().model_tag(), IsUnservedCorrection(index, version)}]
          .push_back(version);
    }
  }
  // A correction is unloaded between its registration and its publication.
  const size_t kept_count = std::max(stored_version_count, 1U);
  for (auto& [group, versions] : version_groups) {
    std::ranges::sort(versions, std::greater<>());
    if (!group.second) SortByInput(index, retained_inputs, versions);
    for (const uint64_t version : versions | std::views::drop(kept_count)) {
      if (!IsLatestUnpublishedBuild(index, version)) index.mutable_versions()->erase(version);
    }
  }
}

}  // namespace flashvec
